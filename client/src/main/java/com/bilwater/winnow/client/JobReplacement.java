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
 * input has changed. The cluster keeps an accepted job or a result under that id until the
 * replacement is accepted, and a replaced result until it expires. A job with {@code RESULT_LOST}
 * stays, because a worker may return with its replicas.
 */
public final class JobReplacement {
  /**
   * A call of {@link WinnowClient#submitJob} or {@link WinnowClient#submitBatchJob}, on this
   * thread.
   */
  @FunctionalInterface
  public interface Submitter {
    JobStatus submitJob() throws InterruptedException;
  }

  /** The job that a {@link JobSubmission} of this thread replaces. */
  static final ScopedValue<JobStatus> REPLACED_JOB = ScopedValue.newInstance();

  private final Consumer<String> noticeListener;

  /** {@code noticeListener} receives a line for each replaced job. */
  public JobReplacement(WinnowClient client, Consumer<String> noticeListener) {
    this.noticeListener = noticeListener;
  }

  /** {@code earlierJob} is the {@link WinnowClient#findJob} of the submitter's request id. */
  public JobStatus submitJob(@Nullable JobStatus earlierJob, Submitter submitter)
      throws InterruptedException {
    if (earlierJob == null) {
      return submitter.submitJob();
    }
    Reason failure = findFailure(earlierJob);
    String cause =
        failure == null ? "whose input has changed" : "which ended with " + failure.code();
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
        // With other options, the cluster compares the input when it is asked for the replacement.
        cause = e.getCode() == ErrorCode.REQUEST_ID_CONFLICT ? "if its input has changed" : cause;
        if (e.getCode() != ErrorCode.INPUT_CHANGED
            && e.getCode() != ErrorCode.REQUEST_ID_CONFLICT) {
          throw e;
        }
      }
    }
    noticeListener.accept(
        "Replacing job %s (%s), %s".formatted(earlierJob.id(), earlierJob.name(), cause));
    JobStatus status = ScopedValue.where(REPLACED_JOB, earlierJob).call(submitter::submitJob);
    if (status.requestId().isEmpty()) {
      noticeListener.accept(
          "Job %s is not replaced, because job %s was not accepted"
              .formatted(earlierJob.id(), status.id()));
    } else if (earlierJob.result() != null) {
      noticeListener.accept(
          "'winnow result %s' still downloads its result".formatted(earlierJob.id()));
    }
    return status;
  }

  /** Returns why {@code job} is replaced whatever its input is, or null. */
  public static @Nullable Reason findFailure(JobStatus job) {
    return job.state() == JobState.SUCCEEDED ? null : job.reason();
  }
}
