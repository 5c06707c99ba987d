package com.bilwater.winnow.cli.job;

import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that control a submission and are not part of the job. */
final class SubmissionOptions {
  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "A retry with the same id attaches to the same jobs. Default: random.")
  private @Nullable String requestId;

  private final String randomId = UUID.randomUUID().toString();

  @Option(names = "--upload", description = "Upload the input even if the workers can read it.")
  private boolean uploadForced;

  String getRequestId() {
    return Objects.requireNonNullElse(requestId, randomId);
  }

  boolean hasRequestId() {
    return requestId != null;
  }

  boolean isUploadForced() {
    return uploadForced;
  }
}
