package com.bilwater.winnow.client;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Submits a job in place of an earlier one with its request id, if that one did not succeed or its
 * input has changed. A replaced job keeps its result until it expires. A job with {@code
 * RESULT_LOST} stays, because a worker may return with its replicas.
 */
public final class JobReplacement {
  /** A call of {@link WinnowClient#submitJob} or {@link WinnowClient#submitBatchJob}. */
  @FunctionalInterface
  public interface Submitter {
    JobStatus submitJob() throws InterruptedException;
  }

  private final WinnowClient client;
  private final Consumer<String> noticeListener;

  /** {@code noticeListener} receives a line for each replaced job. */
  public JobReplacement(WinnowClient client, Consumer<String> noticeListener) {
    this.client = client;
    this.noticeListener = noticeListener;
  }

  /** {@code earlierJob} is the {@link WinnowClient#findJob} of the submitter's request id. */
  public JobStatus submitJob(@Nullable JobStatus earlierJob, Submitter submitter)
      throws InterruptedException {
    if (earlierJob == null) {
      return submitter.submitJob();
    }
    Reason failure = findFailure(earlierJob);
    if (failure == null) {
      try {
        JobStatus status = submitter.submitJob();
        Reason reason = status.reason();
        // An offer of other files ends a job that is still uploading.
        if (!status.id().equals(earlierJob.id())
            || reason == null
            || reason.code() != ErrorCode.INPUT_CHANGED) {
          return status;
        }
      } catch (WinnowException e) {
        if (e.getCode() != ErrorCode.INPUT_CHANGED) {
          throw e;
        }
      }
    }
    noticeListener.accept(
        "Replacing job %s (%s), %s"
            .formatted(
                earlierJob.id(),
                earlierJob.name(),
                failure == null
                    ? "whose input has changed"
                    : "which ended with " + failure.code()));
    freeRequestId(earlierJob);
    return submitter.submitJob();
  }

  /** Returns why {@code job} is replaced whatever its input is, or null. */
  public static @Nullable Reason findFailure(JobStatus job) {
    return job.state() == JobState.SUCCEEDED ? null : job.reason();
  }

  private void freeRequestId(JobStatus earlierJob) throws InterruptedException {
    try {
      JobStatus job = earlierJob;
      if (!job.state().isTerminal()) {
        // An export cannot be cancelled, and must not overtake the new job's.
        job = client.waitForJob(client.cancelJob(job.id()).id(), null, _ -> {});
      }
      if (job.result() == null) {
        client.deleteJob(job.id());
      } else {
        client.detachJob(job.id());
        noticeListener.accept("'winnow result %s' still downloads its result".formatted(job.id()));
      }
    } catch (WinnowException e) {
      // An expiry or another client's deletion frees the request id too.
      if (e.getCode() != ErrorCode.JOB_NOT_FOUND) {
        throw e;
      }
    }
  }
}
