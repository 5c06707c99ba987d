package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.core.job.JobSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/jobs}, which returns the {@link JobStatus} of the new job.
 *
 * <p>The API uses JSON with snake-case names and a bearer token. An error is a {@code Reason}. Any
 * coordinator that cannot answer gives 503, or 307 to the leader. Its other requests are:
 *
 * <ul>
 *   <li>{@code GET /v1/jobs}: {@code {"jobs": [...]}}
 *   <li>{@code GET /v1/jobs/ID?until=accepted|finished&wait_millis=N}: the status, as soon as the
 *       condition holds or an upload is required, or after N ms
 *   <li>{@code GET /v1/jobs/ID/uploads}: {@code {"chunks": [...]}}, see {@link UploadChunk}
 *   <li>{@code GET /v1/jobs/ID/result?table=NAME&format=csv|parquet}: 307 to the same path on a
 *       responsive worker that holds part of the result
 *   <li>{@code POST /v1/jobs/ID/cancel}, {@code DELETE /v1/jobs/ID}, {@code GET /v1/jobs/ID/events}
 *   <li>{@code GET /v1/cluster}: the {@link ClusterStatus}
 * </ul>
 *
 * @param requestId makes retries return the same job
 * @param job absent components take their defaults
 * @param batchRunId the {@link BatchRun} whose cancellation prevents the creation of this job
 * @param submissionId equal in the retries of one submission, which skip the comparison of the
 *     input
 * @param sideInputResultJobId the job whose result the client has written over a side input; empty
 *     if the client has compared the files and found none
 * @param filesWithheld whether the client has input files that {@code upload} lacks
 * @param overwrittenSideInputs the names of the side inputs that are the result of {@code
 *     sideInputResultJobId}; empty for all
 * @param absentInputs the inputs of which the client has no part: {@link #MAIN_INPUT} and names of
 *     side inputs. The failure of {@code upload} is then no evidence about them
 * @param replacedJobId if this job has the request id, a new job replaces it: once the new job is
 *     accepted, or at once if this one has no result and is not accepted or has ended
 */
public record SubmitRequest(
    String requestId,
    JobSpec job,
    @Nullable UploadOffer upload,
    @Nullable String batchRunId,
    @Nullable String submissionId,
    @Nullable String sideInputResultJobId,
    boolean filesWithheld,
    List<String> overwrittenSideInputs,
    List<String> absentInputs,
    @Nullable String replacedJobId) {
  public static final String MAIN_INPUT = "input";

  public SubmitRequest(
      String requestId,
      JobSpec job,
      @Nullable UploadOffer upload,
      @Nullable String batchRunId,
      @Nullable String submissionId,
      boolean filesWithheld) {
    this(
        requestId,
        job,
        upload,
        batchRunId,
        submissionId,
        null,
        filesWithheld,
        List.of(),
        List.of(),
        null);
  }

  public SubmitRequest(
      String requestId, JobSpec job, @Nullable UploadOffer upload, @Nullable String batchRunId) {
    this(requestId, job, upload, batchRunId, null, false);
  }

  public SubmitRequest(String requestId, JobSpec job, @Nullable UploadOffer upload) {
    this(requestId, job, upload, null);
  }

  public SubmitRequest withUpload(@Nullable UploadOffer offer) {
    return new SubmitRequest(
        requestId,
        job,
        offer,
        batchRunId,
        submissionId,
        sideInputResultJobId,
        filesWithheld,
        overwrittenSideInputs,
        absentInputs,
        replacedJobId);
  }

  /** Adds what the client has found out about the inputs of the job {@code jobId}. */
  public SubmitRequest withEvidence(
      String jobId, List<String> overwrittenNames, List<String> absentNames) {
    return new SubmitRequest(
        requestId,
        job,
        upload,
        batchRunId,
        submissionId,
        overwrittenNames.isEmpty() ? "" : jobId,
        filesWithheld,
        overwrittenNames,
        absentNames,
        replacedJobId);
  }

  public SubmitRequest withReplacedJob(String jobId) {
    return new SubmitRequest(
        requestId,
        job,
        upload,
        batchRunId,
        submissionId,
        sideInputResultJobId,
        filesWithheld,
        overwrittenSideInputs,
        absentInputs,
        jobId);
  }

  /** Returns whether the client has found the result of {@code jobId} at a side input. */
  public boolean hasOverwritten(long jobId, String sideInputName) {
    return Long.toString(jobId).equals(sideInputResultJobId)
        && (overwrittenSideInputs.isEmpty() || overwrittenSideInputs.contains(sideInputName));
  }

  /** Returns B if {@code requestId} is {@code B/NAME} with {@code jobName}. */
  public static @Nullable String findBatchId(String requestId, String jobName) {
    String suffix = "/" + jobName;
    return requestId.endsWith(suffix)
        ? requestId.substring(0, requestId.length() - suffix.length())
        : null;
  }
}
