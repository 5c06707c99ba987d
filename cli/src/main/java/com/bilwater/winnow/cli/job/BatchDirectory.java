package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.Algorithms;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.client.AtomicFile;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Parameter;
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
  private static final String PREVIOUS_NAME = "_previous";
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

  /** Throws if two jobs would write one file, or if a job would replace an input. */
  void validateFiles(List<JobSpec> jobs) throws IOException {
    Set<Path> files = new HashSet<>();
    for (JobSpec job : jobs) {
      for (Path file : listFiles(job)) {
        if (!files.add(file)) {
          throw new UsageException(
              "Two jobs would write " + file + "; rename job '" + job.name() + "'");
        }
      }
    }
    ResultFiles.requireSeparateFromInput(jobs, List.copyOf(files));
  }

  /**
   * Moves an earlier run's manifest and results to {@code _previous}, so that even after a killed
   * batch none is lost or passes for a new one. A result that is a job's side input, such as last
   * night's centers, stays until the batch ends.
   */
  void moveEarlierResults(List<JobSpec> jobs) throws IOException {
    Files.createDirectories(path);
    Set<Path> sideInputs = new HashSet<>();
    List<Path> files = new ArrayList<>(List.of(path.resolve(MANIFEST_NAME)));
    for (JobSpec job : jobs) {
      sideInputs.addAll(ResultFiles.listRealPaths(job.sideInput()));
      files.addAll(listFiles(job));
    }
    for (Path file : files) {
      if (Files.isRegularFile(file) && !sideInputs.contains(file.toRealPath())) {
        Files.createDirectories(path.resolve(PREVIOUS_NAME));
        Files.move(file, getPreviousFile(file), StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  /** Deletes the earlier results of the jobs whose end the client has seen. */
  void deleteEarlierResults(List<JobOutcome> outcomes) throws IOException {
    if (!Files.isDirectory(path.resolve(PREVIOUS_NAME))) {
      return;
    }
    Set<Path> sideInputs = new HashSet<>();
    List<Path> files = new ArrayList<>();
    for (JobOutcome outcome : outcomes) {
      sideInputs.addAll(ResultFiles.listRealPaths(outcome.spec().sideInput()));
      if (outcome.error() == null) {
        files.addAll(listFiles(outcome.spec()));
      }
    }
    if (outcomes.stream().allMatch(outcome -> outcome.error() == null)) {
      files.add(path.resolve(MANIFEST_NAME));
    }
    for (Path file : files) {
      Path previousFile = getPreviousFile(file);
      if (Files.exists(previousFile) && !sideInputs.contains(previousFile.toRealPath())) {
        Files.delete(previousFile);
      }
    }
    // This removes the directory only if it is empty.
    var _ = path.resolve(PREVIOUS_NAME).toFile().delete();
  }

  private Path getPreviousFile(Path file) {
    return path.resolve(PREVIOUS_NAME).resolve(path.relativize(file));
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
    List<Path> files = new ArrayList<>(List.of(getResultFile(job)));
    // An earlier run may have had any table of the job's type.
    for (Parameter parameter :
        Algorithms.createRegistry().getAlgorithm(job.type()).getParameters()) {
      if (parameter.tableName() != null) {
        files.add(ResultFiles.getTableFile(getResultFile(job), parameter.tableName()));
      }
    }
    return files;
  }
}
