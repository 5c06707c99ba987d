package com.bilwater.winnow.cli.job;

import java.util.UUID;
import picocli.CommandLine.Option;

/** The options that control a submission and are not part of the job. */
final class SubmissionOptions {
  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "A retry with the same id attaches to the same jobs. Default: random.")
  private String requestId = UUID.randomUUID().toString();

  @Option(names = "--upload", description = "Upload the input even if the workers can read it.")
  private boolean uploadForced;

  String getRequestId() {
    return requestId;
  }

  boolean isUploadForced() {
    return uploadForced;
  }
}
