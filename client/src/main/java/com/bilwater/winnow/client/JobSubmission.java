package com.bilwater.winnow.client;

import com.bilwater.winnow.client.http.RetrySchedule;
import com.bilwater.winnow.client.upload.OfferLister;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.BatchSubmission;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One submission of one job, from the listing of its local files until it leaves LOADING. */
final class JobSubmission {
  /** Waits briefly for a change of a job. */
  @FunctionalInterface
  interface StatusPoll {
    JobStatus pollJob(JobStatus previous) throws InterruptedException;
  }

  private final WinnowClient client;
  private final OfferLister offers;

  /** The first request, which has the first offer. */
  private final SubmitRequest request;

  /** Lists the local files, which blocks while their file system does not respond. */
  JobSubmission(
      WinnowClient client,
      String requestId,
      @Nullable String batchRunId,
      JobSpec spec,
      boolean forceUpload)
      throws InterruptedException {
    this.client = client;
    offers = new OfferLister(spec, forceUpload);
    UploadOffer offer = offers.findOffer();
    SubmitRequest plainRequest =
        new SubmitRequest(
            requestId,
            spec,
            offer,
            batchRunId,
            UUID.randomUUID().toString(),
            SubmissionEvidence.hasWithheldFiles(spec, offer));
    JobStatus replacedJob =
        JobReplacement.REPLACED_JOB.isBound() ? JobReplacement.REPLACED_JOB.get() : null;
    request =
        replacedJob == null || !replacedJob.requestId().equals(requestId)
            ? plainRequest
            : SubmissionEvidence.addDiscardedResult(
                client, replacedJob, plainRequest.withReplacedJob(replacedJob.id()));
  }

  SubmitRequest getRequest() {
    return request;
  }

  JobStatus sendRequest() throws InterruptedException {
    try {
      return client.sendSubmission(request);
    } catch (WinnowException failure) {
      return handleRefusal(addRequestId(failure, request.requestId()));
    }
  }

  /** A submission without a reply may have been committed, so its error names the way to it. */
  static WinnowException addRequestId(WinnowException failure, String requestId) {
    return failure.getCode() != ErrorCode.CLUSTER_UNAVAILABLE
        ? failure
        : new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "%s. If a coordinator received the submission, it may still run; repeat it with the request id '%s'"
                .formatted(failure.getReason().message(), requestId),
            failure);
  }

  /** Like {@link #sendRequest}, after the request was sent as a part of a batch. */
  JobStatus handleOutcome(BatchSubmission.Outcome outcome) throws InterruptedException {
    Reason error = outcome.error();
    if (error == null) {
      return client.recordSubmission(Objects.requireNonNull(outcome.job()));
    }
    return error.code() == ErrorCode.CLUSTER_UNAVAILABLE
        ? sendRequest()
        : handleRefusal(new WinnowException(error));
  }

  /**
   * An input may only be gone, or a job that starts from its own result may have overwritten it.
   */
  private JobStatus handleRefusal(WinnowException refusal) throws InterruptedException {
    JobStatus job =
        refusal.getCode() == ErrorCode.INPUT_CHANGED && request.replacedJobId() == null
            ? client.findJob(request.requestId())
            : null;
    if (job == null || job.state() == JobState.LOADING) {
      throw refusal;
    }
    // The cluster does not compare such a side input, so it must have no other file.
    List<String> overwrittenNames =
        SubmissionEvidence.listOverwrittenSideInputs(client, job, request.job());
    List<String> absentNames = SubmissionEvidence.listAbsentInputs(request);
    if (overwrittenNames.isEmpty() && absentNames.isEmpty()) {
      throw refusal;
    }
    UploadOffer offer = SubmissionEvidence.addRemainingFiles(request, absentNames);
    return client.sendSubmission(
        request.withUpload(offer).withEvidence(job.id(), overwrittenNames, absentNames));
  }

  /** Offers and uploads the input as required, and returns the first status after LOADING. */
  JobStatus waitForAcceptance(JobStatus firstStatus, StatusPoll poll, Consumer<JobStatus> listener)
      throws InterruptedException {
    JobStatus status = firstStatus;
    UploadOffer offer = request.upload();
    listener.accept(status);
    // An offer after which the job still waits has no files, or a marker that another batch
    // consumed.
    UploadOffer waitingOffer = status.isWaitingForInput() ? offer : null;
    RetrySchedule schedule = new RetrySchedule();
    while (status.state() == JobState.LOADING) {
      if (offer != null && offer.failure() != null && !offer.equals(waitingOffer)) {
        // The job is loading another listing.
        throw new WinnowException(offer.failure());
      }
      // The workers may have found the marker first, and the side files may have changed before it.
      boolean offerFromWait =
          request.job().waitForInputSeconds() != null
              && offer != null
              && (offer.files().isEmpty() || offer.equals(waitingOffer));
      if (status.isWaitingForInput() || (offerFromWait && isUploadRequired(status))) {
        // A load that has returned the job to its wait would do so again for the same files.
        waitingOffer = status.isWaitingForInput() ? offer : waitingOffer;
        offer = offers.findOffer();
        if (offer != null && !offer.equals(waitingOffer)) {
          boolean waiting = client.sendSubmission(request.withUpload(offer)).isWaitingForInput();
          waitingOffer =
              waiting || (offer.files().isEmpty() && offer.failure() == null) ? offer : null;
        }
      }
      if (offer != null && isUploadRequired(status)) {
        try {
          if (client.uploadListedChunks(status.id(), offers, schedule.getTimeoutMillis())) {
            schedule = new RetrySchedule();
          }
        } catch (IOException e) {
          schedule.awaitRetry(
              e, client.getCoordinators().getRetryTimeout(), "The upload of job " + status.id());
        } catch (WinnowException e) {
          if (e.getCode() != ErrorCode.INPUT_CHANGED && e.getCode() != ErrorCode.INPUT_UNREADABLE) {
            throw e;
          }
          UploadOffer renewed = offers.renewOffer(offer, e.getReason());
          // Another client may have finished the upload. The catalog refuses only a LOADING job.
          if (client.getJob(status.id()).state() == JobState.LOADING) {
            status = client.sendSubmission(request.withUpload(renewed));
          }
          // A change of a sealed export returns the job to its wait instead.
          offer = status.isWaitingForInput() ? offer : renewed;
        }
      }
      status = status.state() == JobState.LOADING ? poll.pollJob(status) : status;
      listener.accept(status);
    }
    return status;
  }

  static boolean isUploadRequired(JobStatus status) {
    return status.progress() != null && status.progress().uploadRequired();
  }
}
