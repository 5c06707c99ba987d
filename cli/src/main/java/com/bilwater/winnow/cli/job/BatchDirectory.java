package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.client.AtomicFile;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The output directory of a batch: a file per table, and {@code _MANIFEST.json} once it has ended.
 */
record BatchDirectory(Path path, ResultFormat format) {
  private static final String MANIFEST_NAME = "_MANIFEST.json";
  private static final int FORMAT_VERSION = 1;

  private record Manifest(int version, String requestId, List<Entry> jobs) {}

  private record Entry(
      @Nullable String id,
      String name,
      String type,
      String state,
      @Nullable Reason reason,
      @Nullable String file,
      @Nullable String digest) {}

  Path getResultFile(JobSpec job) {
    return path.resolve(job.name() + "." + format.name().toLowerCase(Locale.ROOT));
  }

  /**
   * Deletes an earlier run's manifest and results, so that none survives even a killed batch. A
   * result that is a job's side input, such as last night's centers, is kept until the batch ends.
   */
  void prepareDirectory(List<JobSpec> jobs) throws IOException {
    Files.createDirectories(path);
    Set<Path> files = new HashSet<>();
    for (JobSpec job : jobs) {
      for (Path file : listFiles(job)) {
        if (!files.add(file)) {
          throw new UsageException(
              "Two jobs would write " + file + "; rename job '" + job.name() + "'");
        }
      }
    }
    List<Path> existingFiles = files.stream().filter(Files::exists).toList();
    Set<Path> sideInputs = new HashSet<>();
    ResultFiles.requireSeparateFromInput(jobs, existingFiles);
    for (JobSpec job : jobs) {
      sideInputs.addAll(ResultFiles.listRealPaths(job.sideInput()));
    }
    Files.deleteIfExists(path.resolve(MANIFEST_NAME));
    for (Path file : existingFiles) {
      if (!sideInputs.contains(file.toRealPath())) {
        Files.delete(file);
      }
    }
  }

  /** Removes the files of the jobs that did not succeed, then writes the manifest atomically. */
  void writeManifest(String requestId, List<JobOutcome> outcomes) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (JobOutcome outcome : outcomes) {
      JobSpec job = outcome.spec();
      JobStatus status = outcome.status();
      JobStatus.Result result = status == null || outcome.error() != null ? null : status.result();
      if (result == null) {
        removeFiles(job);
      }
      entries.add(
          new Entry(
              status == null ? null : status.id(),
              job.name(),
              job.type(),
              outcome.getState(),
              outcome.getReason(),
              result == null ? null : String.valueOf(getResultFile(job).getFileName()),
              result == null ? null : result.digest()));
    }
    AtomicFile.writeString(
        path.resolve(MANIFEST_NAME),
        OutputOptions.formatJson(new Manifest(FORMAT_VERSION, requestId, entries)) + "\n");
  }

  private void removeFiles(JobSpec job) throws IOException {
    Path resultFile = getResultFile(job);
    if (Files.exists(resultFile)) {
      // Only a side input is still here, and it may be the user's only copy.
      Files.move(resultFile, Path.of(resultFile + ".previous"), StandardCopyOption.ATOMIC_MOVE);
    }
    for (Path file : listFiles(job)) {
      Files.deleteIfExists(file);
    }
  }

  private List<Path> listFiles(JobSpec job) {
    return List.of(
        getResultFile(job), ResultFiles.getTableFile(getResultFile(job), JobOptions.UNMATCHED));
  }
}
