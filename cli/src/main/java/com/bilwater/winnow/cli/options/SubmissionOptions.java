package com.bilwater.winnow.cli.options;

import com.bilwater.winnow.cli.console.TextTable;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.client.JobReplacement;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that control a submission and are not part of the job. */
public final class SubmissionOptions {
  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description =
          "A retry with the same id attaches to the same jobs, unless their input has changed."
              + " Default: random.")
  private @Nullable String requestId;

  private final String randomId = UUID.randomUUID().toString();

  @Option(names = "--upload", description = "Upload the input even if the workers can read it.")
  private boolean uploadForced;

  @Option(
      names = "--retry-failed",
      description =
          "With the same --request-id: replace the jobs that did not succeed or whose input has"
              + " changed, and keep the others.")
  private boolean failedRetried;

  public void validateOptions() {
    if (failedRetried && requestId == null) {
      throw new UsageException(
          "--retry-failed requires the --request-id of the earlier submission");
    }
  }

  /** Returns the jobs that {@code --retry-failed} may replace. */
  public Map<String, JobStatus> listEarlierJobsByRequestId(WinnowClient client)
      throws InterruptedException {
    return failedRetried
        ? client.listJobs(getRequestId()).stream()
            .filter(job -> !job.requestId().isEmpty())
            .collect(Collectors.toMap(JobStatus::requestId, job -> job))
        : Map.of();
  }

  public static JobReplacement createReplacement(WinnowClient client) {
    return new JobReplacement(
        client, notice -> System.err.println(TextTable.escapeControlCharacters(notice)));
  }

  /** Submits a job that belongs to no batch. */
  public JobStatus submitJob(WinnowClient client, JobSpec spec, Consumer<JobStatus> listener)
      throws InterruptedException {
    return createReplacement(client)
        .submitJob(
            listEarlierJobsByRequestId(client).get(getRequestId()),
            () -> client.submitJob(getRequestId(), spec, uploadForced, listener));
  }

  public String getRequestId() {
    return Objects.requireNonNullElse(requestId, randomId);
  }

  public boolean isFailedRetried() {
    return failedRetried;
  }

  public boolean isUploadForced() {
    return uploadForced;
  }
}
