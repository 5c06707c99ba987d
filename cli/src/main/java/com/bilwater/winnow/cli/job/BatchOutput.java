package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Where a batch puts its results, and {@code _MANIFEST.json} once it has ended. */
sealed interface BatchOutput permits BatchDirectory, BatchPrefix {
  String MANIFEST_NAME = "_MANIFEST.json";

  /** Returns the jobs to submit, or throws if their results cannot all be written. */
  List<JobSpec> assignOutputs(List<JobSpec> jobs) throws IOException;

  /** Keeps an earlier run's output from passing for this one's. */
  void startBatch(List<JobSpec> jobs) throws IOException;

  /** Returns the file that the client downloads, or null if the workers write the result. */
  @Nullable Path findDownloadFile(JobSpec job);

  void finishBatch(String requestId, List<JobOutcome> outcomes) throws IOException;

  static String formatFileName(JobSpec job, ResultFormat format) {
    return job.name() + "." + format.name().toLowerCase(Locale.ROOT);
  }

  /** Returns the manifest, in which {@code fileNamer} names the result of each succeeded job. */
  static String formatManifest(
      String requestId, List<JobOutcome> outcomes, Function<JobSpec, String> fileNamer) {
    record Entry(
        @Nullable String id,
        String name,
        String type,
        String state,
        @Nullable Reason reason,
        @Nullable String file,
        @Nullable String digest) {}
    record Manifest(int version, String requestId, List<Entry> jobs) {}

    List<Entry> entries = new ArrayList<>();
    for (JobOutcome outcome : outcomes) {
      JobSpec job = outcome.spec();
      JobStatus status = outcome.status();
      JobStatus.Result result = outcome.findDeliveredResult();
      entries.add(
          new Entry(
              status == null ? null : status.id(),
              job.name(),
              job.type(),
              outcome.getState(),
              outcome.getReason(),
              result == null ? null : fileNamer.apply(job),
              result == null ? null : result.digest()));
    }
    return OutputOptions.formatJson(new Manifest(1, requestId, entries)) + "\n";
  }
}
