package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.client.AtomicFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.result.ResultFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The output directory of a batch: a file per table, and {@code _MANIFEST.json} once it has ended.
 */
record BatchDirectory(Path path, ResultFormat format) implements BatchOutput {
  private static final String PREVIOUS_NAME = "_previous";

  Path getResultFile(JobSpec job) {
    return path.resolve(BatchOutput.formatFileName(job, format));
  }

  @Override
  public @Nullable Path findDownloadFile(JobSpec job) {
    return job.output() == null ? getResultFile(job) : null;
  }

  /** Throws if two jobs would write one file, or if a job would replace an input. */
  @Override
  public List<JobSpec> assignOutputs(List<JobSpec> jobs) throws IOException {
    ResultFiles.requireDistinctLocations(
        jobs, job -> Objects.requireNonNullElse(job.output(), getResultFile(job).toString()));
    ResultFiles.requireSeparateFromInput(
        jobs, jobs.stream().flatMap(job -> listFiles(job).stream()).toList());
    return jobs;
  }

  /**
   * Moves an earlier run's manifest and results to {@code _previous}, so that even after a killed
   * batch none is lost or passes for a new one. A result that is a job's side input, such as last
   * night's centers, stays until the batch ends.
   */
  @Override
  public void startBatch(List<JobSpec> jobs) throws IOException {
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
  private void deleteEarlierResults(List<JobOutcome> outcomes) throws IOException {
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
  @Override
  public void finishBatch(String requestId, List<JobOutcome> outcomes) throws IOException {
    for (JobOutcome outcome : outcomes) {
      if (outcome.findDeliveredResult() == null) {
        removeFiles(outcome.spec());
      }
    }
    AtomicFile.writeString(
        path.resolve(MANIFEST_NAME),
        BatchOutput.formatManifest(
            requestId,
            outcomes,
            job ->
                Objects.requireNonNullElse(job.output(), BatchOutput.formatFileName(job, format))));
    deleteEarlierResults(outcomes);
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
    return ResultFiles.listLocations(job, getResultFile(job).toString()).stream()
        .map(Path::of)
        .toList();
  }
}
