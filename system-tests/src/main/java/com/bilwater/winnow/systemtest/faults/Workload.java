package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.cli.node.Directories;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.core.system.PageCache;
import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.DatasetWriter;
import com.bilwater.winnow.generator.NightJob;
import com.bilwater.winnow.generator.NightSpec;
import com.bilwater.winnow.generator.PartSelection;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.listing.Seal;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import com.bilwater.winnow.stores.source.RangeChecksum;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The generated jobs that the harness runs. */
enum Workload {
  /** The standard night of 40 jobs. */
  NIGHT,
  /** Skewed and degenerate inputs; at scale 1 the hub has 50M edges and 4M ids are sparse. */
  SHAPES,
  /** The jobs of {@link OptionCatalog}; at scale 1 a graph has 40M edges. */
  OPTIONS;

  private static final long MIN_EVICTED_BYTES = 16 << 20;
  private static final String INPUT_VERSION = "1";

  static final String WORKER_SCHEME = "worker://";

  /** Writes the inputs of the jobs whose names match {@code namePattern}. */
  List<JobSpec> writeJobs(long seed, double scale, Pattern namePattern, Path inputDirectory)
      throws IOException {
    if (this == OPTIONS) {
      return new OptionCatalog(seed, scale, inputDirectory)
          .writeInputs().stream().filter(job -> namePattern.matcher(job.name()).find()).toList();
    }
    List<NightJob> jobs =
        this == SHAPES
            ? new ShapeCatalog(seed, scale).createJobs()
            : new NightSpec(seed, scale, NightSpec.Preset.STANDARD, NightSpec.IdMix.MIXED)
                .createJobs();
    return writeInputs(
        jobs.stream().filter(job -> namePattern.matcher(job.name()).find()).toList(),
        inputDirectory);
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
   * and the mode {@code copies} let a job skip a worker that is down.
   */
  static List<JobSpec> convertToWorkerParts(List<JobSpec> jobs) throws IOException {
    List<JobSpec> specs = new ArrayList<>();
    for (JobSpec job : jobs) {
      specs.add(
          job.inputOptions().equals(InputOptions.DEFAULTS)
              ? replaceInput(job, WORKER_SCHEME + job.input())
                  .inputOptions(job.inputOptions().toBuilder().workerParts("copies").build())
                  .minRecords(countRows(getInputFile(job)))
                  .build()
              : job);
    }
    return specs;
  }

  /**
   * Like {@link #convertToWorkerParts}, but the jobs compare the copies on different hosts, and a
   * seal lets them skip a worker. It writes the sealed exports into {@code directory}.
   */
  static List<JobSpec> convertToSealedParts(List<JobSpec> jobs, Path directory) throws IOException {
    List<JobSpec> specs = new ArrayList<>();
    for (JobSpec job : jobs) {
      if (!job.inputOptions().equals(InputOptions.DEFAULTS)) {
        specs.add(job);
        continue;
      }
      Path export = Files.createDirectories(directory.resolve(job.name()));
      Path part = Files.createLink(export.resolve("part-0.csv"), getInputFile(job));
      InputStores stores = InputStores.createUnrestricted(Map.of());
      List<InputFile> parts = stores.listSealedFiles(export + "/");
      Files.writeString(
          export.resolve(SuccessMarker.NAME),
          Seal.formatSeal(
              new SealHeader(INPUT_VERSION, 0, 1, 1, Files.size(part)),
              export + "/",
              parts,
              new int[] {RangeChecksum.computeChecksum(stores, parts.getFirst())}));
      specs.add(
          replaceInput(job, WORKER_SCHEME + export)
              .inputVersion(INPUT_VERSION)
              .minRecords(countRows(part))
              .build());
    }
    return specs;
  }

  static long countRows(Path csvFile) throws IOException {
    try (Stream<String> lines = Files.lines(csvFile)) {
      return lines.skip(1).count();
    }
  }

  static boolean hasWorkerParts(JobSpec job) {
    return job.input().startsWith(WORKER_SCHEME);
  }

  static Path getInputFile(JobSpec job) {
    return Path.of(job.input().substring(hasWorkerParts(job) ? WORKER_SCHEME.length() : 0));
  }

  /** Returns {@code job} with new hard links as its inputs, for {@link #deleteInput}. */
  static JobSpec linkInput(JobSpec job, Path directory) throws IOException {
    JobSpecBuilder builder = job.toBuilder();
    if (!DistinctParts.hasParts(job)) {
      Path source = getInputFile(job);
      Path link =
          directory.resolve(job.name() + (Files.isDirectory(source) ? "-table" : "-input.csv"));
      linkTree(source, link);
      builder = replaceInput(job, (hasWorkerParts(job) ? WORKER_SCHEME : "") + link);
    }
    for (Map.Entry<String, String> sideInput : job.getSideInputs().entrySet()) {
      Path link = directory.resolve(job.name() + "-input-" + sideInput.getKey() + ".csv");
      linkTree(Path.of(sideInput.getValue()), link);
      builder.sideInput(sideInput.getKey(), link.toString());
    }
    return builder.build();
  }

  private static void linkTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path link = target.resolve(source.relativize(path));
        if (Files.isDirectory(path)) {
          Files.createDirectories(link);
        } else if (Files.size(Files.createLink(link, path)) >= MIN_EVICTED_BYTES) {
          // A large worker uses direct I/O only for text that is not in the page cache.
          PageCache.evictRange(link, 0, 0);
        }
      }
    }
  }

  /** Deletes the links of a job from {@link #linkInput}. */
  static void deleteInput(JobSpec job) throws IOException {
    if (!DistinctParts.hasParts(job)) {
      Directories.deleteTree(getInputFile(job));
    }
    for (String location : job.getSideInputs().values()) {
      Files.delete(Path.of(location));
    }
  }

  static JobSpecBuilder replaceInput(JobSpec job, String input) {
    JsonObject fields = ApiJson.GSON.toJsonTree(job).getAsJsonObject();
    fields.addProperty("input", input);
    return ApiJson.GSON.fromJson(fields, JobSpec.class).toBuilder();
  }
}
