package com.bilwater.winnow.cli.output;

import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Where a batch puts its results, and {@code _MANIFEST.json} once it has ended. */
public sealed interface BatchOutput extends Closeable permits BatchDirectory, BatchPrefix {
  /** Throws if the batch must not replace the output that an earlier manifest describes. */
  @FunctionalInterface
  interface ManifestCheck {
    void checkManifest(OutputManifest manifest) throws InterruptedException;
  }

  /** Returns the jobs to submit. */
  List<JobSpec> getJobs();

  /** Keeps an earlier run's output from passing for this one's, unless {@code check} throws. */
  void startBatch(ManifestCheck check) throws IOException, InterruptedException;

  /** Returns false if {@link #checkInputs} must still wait for an input of {@code job}. */
  default boolean hasCheckedInputs(JobSpec job) {
    return true;
  }

  /** Throws before the submission of {@code job} if it would read an output. Thread-safe. */
  default void checkInputs(JobSpec job) throws IOException {}

  /** Downloads the result of a succeeded job, unless the workers have written it. Thread-safe. */
  default void downloadResult(WinnowClient client, JobSpec job, JobStatus status)
      throws IOException, InterruptedException {}

  /** Writes the manifest, and returns the outcomes that it states. */
  List<JobOutcome> finishBatch(String requestId, List<JobOutcome> outcomes) throws IOException;

  @Override
  default void close() throws IOException {}

  static String formatFileName(JobSpec job, ResultFormat format) {
    return job.name() + "." + format.name().toLowerCase(Locale.ROOT);
  }

  /** Returns the file names that a job of this name can have, with any type and format. */
  static List<String> listPossibleFileNames(JobSpec job) {
    return Stream.of(ResultFormat.values())
        .flatMap(
            format -> ResultFiles.listLocationsOfAllTypes(formatFileName(job, format)).stream())
        .toList();
  }
}
