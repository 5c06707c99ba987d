package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.formats.source.S3ObjectWriter;
import com.bilwater.winnow.formats.source.S3OutputStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The S3 prefix of a batch. The workers write the results. The client writes {@code _MANIFEST.json}
 * with its own credentials, and the batch also runs without any.
 */
final class BatchPrefix implements BatchOutput {
  private final String prefix;
  private final ResultFormat format;
  private final S3ObjectWriter manifestWriter;

  /** Whether the client has shown its access by deleting an earlier manifest. */
  private boolean manifestWritable;

  BatchPrefix(String location, ResultFormat format, Map<String, String> environment) {
    prefix = location.endsWith("/") ? location : location + "/";
    this.format = format;
    ObjectOutputOption.requireValidOutput(prefix + MANIFEST_NAME);
    manifestWriter =
        new S3OutputStore(List.of(prefix), environment)
            .openObject(prefix + MANIFEST_NAME, () -> {});
  }

  @Override
  public List<JobSpec> assignOutputs(List<JobSpec> jobs) {
    ResultFiles.requireDistinctLocations(jobs, this::getLocation);
    return jobs.stream().map(job -> ObjectOutputOption.setOutput(job, getLocation(job))).toList();
  }

  private String getLocation(JobSpec job) {
    return Objects.requireNonNullElse(
        job.output(), prefix + BatchOutput.formatFileName(job, format));
  }

  @Override
  public void startBatch(List<JobSpec> jobs) {
    try {
      manifestWriter.deleteObject();
      manifestWritable = true;
    } catch (WinnowException e) {
      if (isManifestVisible()) {
        throw new WinnowException(
            e.getCode(),
            "%s%s of an earlier batch would stay beside the new results; delete it, allow s3:DeleteObject, or choose another --output: %s"
                .formatted(prefix, MANIFEST_NAME, e.getMessage()),
            e);
      }
      System.err.printf(
          "warning: %s%s is not written, because this client has no access: %s%n",
          prefix, MANIFEST_NAME, e.getMessage());
    }
  }

  private boolean isManifestVisible() {
    try {
      return manifestWriter.findObject().isPresent();
    } catch (WinnowException _) {
      return false;
    }
  }

  @Override
  public @Nullable Path findDownloadFile(JobSpec job) {
    return null;
  }

  @Override
  public void finishBatch(String requestId, List<JobOutcome> outcomes) {
    if (manifestWritable) {
      manifestWriter.putObject(
          "application/json",
          BatchOutput.formatManifest(requestId, outcomes, this::formatRelativeLocation));
    }
  }

  private String formatRelativeLocation(JobSpec job) {
    String location = getLocation(job);
    return location.startsWith(prefix) ? location.substring(prefix.length()) : location;
  }
}
