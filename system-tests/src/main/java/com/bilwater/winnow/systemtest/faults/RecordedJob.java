package com.bilwater.winnow.systemtest.faults;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client of one job, which records every operation in a {@link History}. */
final class RecordedJob {
  private final WinnowClient client;
  private final RawClient rawClient;
  private final History history;
  private final JobSpec spec;
  private final String requestId = UUID.randomUUID().toString();
  private final CompletableFuture<JobStatus> batchAcceptance = new CompletableFuture<>();
  private volatile @Nullable String jobId;

  RecordedJob(WinnowClient client, RawClient rawClient, History history, JobSpec spec) {
    this.client = client;
    this.rawClient = rawClient;
    this.history = history;
    this.spec = spec;
  }

  JobSpec getSpec() {
    return spec;
  }

  String getJobId() {
    return requireNonNull(jobId);
  }

  /** Returns once the job is accepted or refused. */
  JobStatus submitJob(boolean forceUpload) throws InterruptedException {
    return recordCall(
        Operation.Type.SUBMIT,
        () -> client.submitJob(requestId, spec, forceUpload, createListener()));
  }

  /** Returns the listener of the batch that submits this job. */
  Consumer<JobStatus> createBatchListener() {
    return createListener()
        .andThen(
            status -> {
              if (status.state() != JobState.LOADING) {
                batchAcceptance.complete(status);
              }
            });
  }

  /** Returns once the batch has seen the job accepted or refused, or throws its failure. */
  JobStatus waitForBatchAcceptance(Future<JobStatus> outcome) throws Exception {
    Polling.waitUntil(
        spec.name() + " is accepted", () -> batchAcceptance.isDone() || outcome.isDone());
    return (batchAcceptance.isDone() ? batchAcceptance : outcome).get();
  }

  /** Submits the job as a client that dies in the middle of its first chunk. */
  void abandonUpload() throws InterruptedException {
    Consumer<JobStatus> abortAtUpload =
        status -> {
          if (status.progress() != null && status.progress().uploadRequired()) {
            throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, "The client was stopped");
          }
        };
    tryCall(
        Operation.Type.SUBMIT,
        () -> client.submitJob(requestId, spec, true, createListener().andThen(abortAtUpload)));
    tryCall(Operation.Type.SUBMIT, () -> rawClient.abortUpload(getJobId()));
  }

  JobStatus waitForJob(Duration timeout) throws InterruptedException {
    return recordCall(
        Operation.Type.STATUS, () -> client.waitForJob(getJobId(), timeout, createListener()));
  }

  /** Downloads the result with the retries of the real client, and returns its digest. */
  String downloadResult(JobStatus status, Path outputFile) throws InterruptedException {
    return recordCall(
        Operation.Type.DOWNLOAD,
        () -> {
          client.downloadResult(status, outputFile);
          return ExpectedResults.computeDigest(outputFile);
        });
  }

  /** Downloads the tables after the primary one to {@code results}. */
  void downloadExtraTables(JobStatus status, ExpectedResults results)
      throws IOException, InterruptedException {
    for (JobStatus.Table table : requireNonNull(status.result()).tables()) {
      if (!table.name().equals(ResultTable.PRIMARY_NAME)) {
        client.downloadTable(status, table.name(), results.getTableFile(spec.name(), table.name()));
      }
    }
  }

  /**
   * Waits for a job of an earlier release. Its progress is not recorded, because it may restart.
   */
  JobStatus attachJob(String inheritedJobId, Duration timeout) throws InterruptedException {
    var _ = client.waitForJob(inheritedJobId, timeout, _ -> {});
    jobId = inheritedJobId;
    return waitForJob(Duration.ZERO);
  }

  /** Reads the result and the status once each, in whatever state the job is. */
  void probeJob() throws InterruptedException {
    if (jobId != null) {
      tryCall(Operation.Type.DOWNLOAD, () -> rawClient.downloadDigest(getJobId()));
      tryCall(Operation.Type.STATUS, () -> rawClient.getStatus(getJobId()));
    }
  }

  void deleteJob() throws InterruptedException {
    tryCall(
        Operation.Type.DELETE,
        () -> {
          client.deleteJob(getJobId());
          return true;
        });
  }

  /** Each status of a polling loop was requested after the previous one had been received. */
  private Consumer<JobStatus> createListener() {
    AtomicLong startMicros = new AtomicLong(history.getTimeMicros());
    return status -> {
      recordOutcome(Operation.Type.STATUS, startMicros.get(), status);
      jobId = status.id();
      startMicros.set(history.getTimeMicros());
    };
  }

  private interface Call<T> {
    T sendRequest() throws IOException, InterruptedException;
  }

  private <T> T recordCall(Operation.Type type, Call<T> call) throws InterruptedException {
    long startMicros = history.getTimeMicros();
    try {
      T outcome = call.sendRequest();
      recordOutcome(type, startMicros, outcome);
      return outcome;
    } catch (IOException | WinnowException e) {
      WinnowException failure =
          e instanceof WinnowException rejection
              ? rejection
              : new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, e.toString(), e);
      recordOutcome(type, startMicros, failure.getReason());
      throw failure;
    }
  }

  /** Records a call whose failure is left to the checker. */
  private void tryCall(Operation.Type type, Call<?> call) throws InterruptedException {
    try {
      recordCall(type, call);
    } catch (WinnowException recorded) {
      return;
    }
  }

  private void recordOutcome(Operation.Type type, long startMicros, Object outcome) {
    history.recordOperation(type, requestId, spec.name(), startMicros, outcome);
  }
}
