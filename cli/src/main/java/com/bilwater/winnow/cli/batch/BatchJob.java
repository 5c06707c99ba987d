package com.bilwater.winnow.cli.batch;

import com.bilwater.winnow.cli.console.Failures;
import com.bilwater.winnow.cli.job.ProgressReporter;
import com.bilwater.winnow.cli.options.SubmissionOptions;
import com.bilwater.winnow.cli.output.BatchOutput;
import com.bilwater.winnow.cli.output.JobOutcome;
import com.bilwater.winnow.client.JobReplacement;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One job of {@code winnow batch}, from its submission until its result is downloaded. */
final class BatchJob {
  private final JobSpec spec;
  private final @Nullable JobStatus earlierJob;
  private final BatchOutput destination;
  private final ProgressReporter progress;

  /** The end of the job that the batch's request has submitted, until {@link #runJob} takes it. */
  private @Nullable Future<JobStatus> batchStatus;

  private volatile @Nullable JobStatus lastStatus;

  /** {@code earlierJob} is the job that {@code --retry-failed} may replace. */
  BatchJob(
      JobSpec spec,
      @Nullable JobStatus earlierJob,
      BatchOutput destination,
      ProgressReporter progress) {
    this.spec = spec;
    this.earlierJob = earlierJob;
    this.destination = destination;
    this.progress = progress;
  }

  JobSpec getSpec() {
    return spec;
  }

  /**
   * Returns false if an input must respond, or a failed job be replaced, in a separate submission.
   */
  boolean isReady() {
    return destination.hasCheckedInputs(spec)
        && (earlierJob == null || JobReplacement.findFailure(earlierJob) == null);
  }

  void setBatchStatus(Future<JobStatus> status) {
    batchStatus = status;
  }

  void recordStatus(JobStatus status) {
    progress.accept(status);
    lastStatus = status;
  }

  JobOutcome runJob(WinnowClient client, BatchRun run, boolean forceUpload)
      throws InterruptedException {
    try {
      destination.checkInputs(spec);
      JobStatus status =
          SubmissionOptions.createReplacement(client)
              .submitJob(
                  earlierJob,
                  () ->
                      batchStatus == null
                          ? client.submitBatchJob(run, spec, forceUpload, this::recordStatus)
                          : takeBatchStatus());
      if (!status.state().isTerminal()) {
        status = client.waitForJob(status.id(), null, this::recordStatus);
      }
      if (status.state() == JobState.SUCCEEDED) {
        destination.downloadResult(client, spec, status);
      }
      return new JobOutcome(spec, status, null);
    } catch (IOException | UncheckedIOException | WinnowException e) {
      Reason error = Failures.getReason(e);
      return new JobOutcome(
          spec,
          lastStatus,
          error,
          earlierJob != null && error.code() == ErrorCode.REQUEST_ID_CONFLICT
              ? earlierJob.id()
              : null);
    }
  }

  private JobStatus takeBatchStatus() throws InterruptedException {
    Future<JobStatus> status = Objects.requireNonNull(batchStatus);
    batchStatus = null;
    try {
      return status.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
