package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.DatasetWriter;
import com.bilwater.winnow.generator.NightJob;
import com.bilwater.winnow.generator.NightSpec;
import com.bilwater.winnow.generator.PartSelection;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The generated jobs that the harness runs. */
enum Workload {
  /** The standard night of 40 jobs. */
  NIGHT,
  /** Skewed and degenerate inputs; at scale 1 the hub has 50M edges and 4M ids are sparse. */
  SHAPES;

  private static final String WORKER_SCHEME = "worker://";

  List<NightJob> createJobs(long seed, double scale) {
    return this == SHAPES
        ? new ShapeCatalog(seed, scale).createJobs()
        : new NightSpec(seed, scale, NightSpec.Preset.STANDARD, NightSpec.IdMix.MIXED).createJobs();
  }

  /** Writes each distinct dataset of {@code jobs} once. */
  static List<JobSpec> writeInputs(List<NightJob> jobs, Path inputDirectory) throws IOException {
    Files.createDirectories(inputDirectory);
    Map<Dataset, Path> files = new HashMap<>();
    List<JobSpec> specs = new ArrayList<>();
    for (NightJob job : jobs) {
      Path file = inputDirectory.resolve(job.name() + ".csv");
      if (files.putIfAbsent(job.dataset(), file) == null) {
        new DatasetWriter(PartSelection.ALL).writeDataset(job.dataset(), file, 0);
      }
      specs.add(
          JobSpec.createWithDefaults(
              job.name(),
              job.type(),
              files.getOrDefault(job.dataset(), file).toString(),
              job.seed(),
              job.centerCount() == 0
                  ? Map.of()
                  : Map.of("k", Integer.toString(job.centerCount()))));
    }
    return specs;
  }

  /**
   * Returns {@code jobs} with inputs of which every worker has a copy. The exact {@code minRecords}
   * lets a job skip a worker that is down.
   */
  static List<JobSpec> convertToWorkerParts(List<JobSpec> jobs) throws IOException {
    List<JobSpec> specs = new ArrayList<>();
    for (JobSpec job : jobs) {
      try (Stream<String> lines = Files.lines(getInputFile(job))) {
        specs.add(replaceInput(job, WORKER_SCHEME + job.input(), lines.skip(1).count()));
      }
    }
    return specs;
  }

  static boolean hasWorkerParts(JobSpec job) {
    return job.input().startsWith(WORKER_SCHEME);
  }

  static Path getInputFile(JobSpec job) {
    return Path.of(job.input().substring(hasWorkerParts(job) ? WORKER_SCHEME.length() : 0));
  }

  /** Returns {@code job} with a new hard link as its input, which the caller may delete. */
  static JobSpec linkInput(JobSpec job, Path directory) throws IOException {
    Path link = Files.createLink(directory.resolve(job.name() + "-input.csv"), getInputFile(job));
    return replaceInput(job, (hasWorkerParts(job) ? WORKER_SCHEME : "") + link, job.minRecords());
  }

  static JobSpec replaceOutput(JobSpec job, String output) {
    JsonObject fields = ApiJson.GSON.toJsonTree(job).getAsJsonObject();
    fields.addProperty("output", output);
    return ApiJson.GSON.fromJson(fields, JobSpec.class);
  }

  private static JobSpec replaceInput(JobSpec job, String input, long minRecords) {
    JsonObject fields = ApiJson.GSON.toJsonTree(job).getAsJsonObject();
    fields.addProperty("input", input);
    fields.addProperty("min_records", minRecords);
    return ApiJson.GSON.fromJson(fields, JobSpec.class);
  }
}
