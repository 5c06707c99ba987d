package com.bilwater.winnow.server.coordinator.api;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobEventList;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.ManifestEntryParser;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadList;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHeap;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.leader.Leader;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.http.HttpCall;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** The requests that create, inspect and end jobs. Every answer is linearizable. */
final class JobRoutes {
  private static final int MAX_SUBMISSION_ATTEMPTS = 3;
  private static final long MAX_WAIT_MILLIS = 60_000;
  private static final Duration DRIVER_TIMEOUT = Duration.ofSeconds(3);

  private final CoordinatorService service;
  private final RpcClient<Message> workerClient;
  private final ManifestEntryParser entryParser;
  private final AttachmentCheck attachmentCheck;

  /** {@code attachment} is present if another submission has created the job. */
  private record SubmittedJob(JobStatus status, Optional<AttachmentCheck.Attachment> attachment) {}

  JobRoutes(
      CoordinatorService service,
      RpcClient<Message> workerClient,
      ManifestEntryParser entryParser) {
    this.entryParser = entryParser;
    this.service = service;
    attachmentCheck = new AttachmentCheck(service, workerClient);
    this.workerClient = workerClient;
  }

  static long getJobId(HttpCall call) {
    String text = call.getPathParameter("job");
    if (!text.matches("[0-9]{1,18}")) {
      throw new WinnowException(
          ErrorCode.JOB_NOT_FOUND,
          "Job '%s' does not exist; a job id is a decimal number".formatted(text));
    }
    return Long.parseLong(text);
  }

  void submitJob(HttpCall call) throws IOException {
    SubmittedJob job =
        JsonBodies.processBody(
            call,
            Submission.class,
            body -> body.toRequest(entryParser),
            JobRoutes::estimateBytes,
            this::commitSubmission);
    if (job.attachment().isEmpty()) {
      JsonBodies.sendValue(call, job.status());
    } else {
      // The request's heap is released by now, because a listing may be slow.
      attachmentCheck.requireSameInputs(job.attachment().get());
      long jobId = job.attachment().get().jobId();
      JsonBodies.sendValue(
          call,
          service
              .readLinearizable(
                  leader ->
                      Optional.ofNullable(leader.getCatalog().findJob(jobId))
                          .map(leader::getJobStatus))
              .orElseThrow(() -> createDeletionError(job.status().requestId())));
    }
  }

  /** Counts the options as they were parsed, which is before their validation and compression. */
  private static long estimateBytes(SubmitRequest request) {
    JobSpec job = request.job();
    return RecordCodec.encode(JobSpec.class, job).length
        + CatalogHeap.estimateBytes(
            Arrays.asList(
                request.requestId(),
                request.batchRunId(),
                request.upload(),
                job.inputOptions(),
                job.parameters()));
  }

  private SubmittedJob commitSubmission(SubmitRequest request) {
    // Logged options have passed through the codec, which replaces unpaired surrogates.
    JobSpec spec =
        RecordCodec.decode(JobSpec.class, RecordCodec.encode(JobSpec.class, request.job()));
    for (int attempt = 0; attempt < MAX_SUBMISSION_ATTEMPTS; attempt++) {
      service.commitChange((leader, onApplied) -> leader.submitJob(request, onApplied));
      // Later log entries may have deleted the job, and given its request id to another.
      Optional<SubmittedJob> submitted =
          service.callLeader(
              leader ->
                  leader
                      .getCatalog()
                      .findSubmittedJob(request.requestId(), spec)
                      .map(
                          job ->
                              new SubmittedJob(
                                  leader.getJobStatus(job),
                                  AttachmentCheck.Attachment.find(request, job))));
      if (submitted.isPresent()) {
        return submitted.get();
      }
    }
    throw createDeletionError(request.requestId());
  }

  private static WinnowException createDeletionError(String requestId) {
    return new WinnowException(
        ErrorCode.CLUSTER_UNAVAILABLE,
        "The job of request id '%s' was deleted during its submission; retry".formatted(requestId));
  }

  void listJobs(HttpCall call) throws IOException {
    long limit = call.getLongQueryParameter("limit", Integer.MAX_VALUE);
    requireValid(limit >= 0, "limit", limit, "at least 0");
    String requestId = call.getQueryParameter("request_id");
    boolean activeIncluded = call.getBooleanQueryParameter("include_active");
    JsonBodies.sendListing(
        call,
        () ->
            service.readLinearizable(
                leader -> {
                  List<JobEntry> jobs =
                      leader.getCatalog().getJobs().stream()
                          .filter(job -> requestId == null || hasRequestId(job, requestId))
                          .toList();
                  return new JobList(
                      IntStream.range(0, jobs.size())
                          .filter(
                              index ->
                                  jobs.size() - index <= limit
                                      || (activeIncluded && !jobs.get(index).isFinished()))
                          .mapToObj(index -> leader.getJobStatus(jobs.get(index)))
                          .toList());
                }),
        list -> list.jobs().size());
  }

  private static boolean hasRequestId(JobEntry job, String requestId) {
    return requestId.equals(job.submission().requestId())
        || requestId.equals(job.submission().findBatchId());
  }

  void getStatus(HttpCall call) throws IOException {
    long jobId = getJobId(call);
    String until = Objects.requireNonNullElse(call.getQueryParameter("until"), "finished");
    long waitMillis = call.getLongQueryParameter("wait_millis", 0);
    requireValid(
        until.equals("accepted") || until.equals("finished"),
        "until",
        "'" + until + "'",
        "accepted or finished");
    requireValid(waitMillis >= 0, "wait_millis", waitMillis, "at least 0");
    if (waitMillis > 0) {
      service.waitUntil(
          leader -> isWaitOver(leader, jobId, until.equals("accepted")),
          Duration.ofMillis(Math.min(waitMillis, MAX_WAIT_MILLIS)));
    }
    sendStatus(call, jobId);
  }

  private static boolean isWaitOver(Leader leader, long jobId, boolean untilAccepted) {
    JobEntry job = leader.getCatalog().findJob(jobId);
    if (job == null || job.isFinished()) {
      return true;
    }
    if (job.getState() != JobState.LOADING) {
      return untilAccepted;
    }
    JobStatus.Progress progress = leader.getJobStatus(job).progress();
    return progress != null && progress.uploadRequired();
  }

  private void sendStatus(HttpCall call, long jobId) throws IOException {
    JsonBodies.sendValue(
        call,
        service.readLinearizable(leader -> leader.getJobStatus(leader.getCatalog().getJob(jobId))));
  }

  private JobEntry readJob(HttpCall call) {
    long jobId = getJobId(call);
    return service.readLinearizable(leader -> leader.getCatalog().getJob(jobId));
  }

  void listEvents(HttpCall call) throws IOException {
    JsonBodies.sendValue(call, new JobEventList(readJob(call).events()));
  }

  void listUploads(HttpCall call) throws IOException {
    JsonBodies.sendValue(call, new UploadList(fetchPendingChunks(readJob(call))));
  }

  /**
   * Returns no chunks while no driver answers; the client asks again, and a successor has new ones.
   */
  private List<UploadChunk> fetchPendingChunks(JobEntry job) {
    Optional<WorkerEntry> host =
        service.callLeader(
            leader ->
                Optional.ofNullable(job.driver().host())
                    .map(leader.getCatalog().getWorkers()::findLiveWorker));
    if (host.isEmpty() || job.getState() != JobState.LOADING) {
      return List.of();
    }
    try {
      Message reply =
          workerClient.call(
              host.get().getInfo().address(),
              new DriverMessage.ListUploads(job.getLease(), true),
              DRIVER_TIMEOUT);
      return reply instanceof DriverMessage.PendingUploads pending ? pending.chunks() : List.of();
    } catch (TransportException _) {
      return List.of();
    }
  }

  void cancelJob(HttpCall call) throws IOException {
    long jobId = readJob(call).id();
    service.commitRecord(
        new CatalogRecord.EndJob(
            jobId, new Reason(ErrorCode.CANCELLED, "A client cancelled the job")));
    sendStatus(call, jobId);
  }

  void deleteJob(HttpCall call) throws IOException {
    service.commitRecord(
        new CatalogRecord.DeleteJobs(List.of(readFinishedJob(call, "deleting").id())));
    call.sendText(204, "");
  }

  void detachJob(HttpCall call) throws IOException {
    service.commitRecord(new CatalogRecord.DetachJob(readFinishedJob(call, "detaching").id()));
    call.sendText(204, "");
  }

  private JobEntry readFinishedJob(HttpCall call, String action) {
    JobEntry job = readJob(call);
    if (!job.isFinished()) {
      throw new WinnowException(
          ErrorCode.JOB_NOT_FINISHED,
          "Job %d is %s; %s for it before %s it"
              .formatted(
                  job.id(),
                  job.getState(),
                  job.getState() == JobState.EXPORTING ? "wait" : "cancel it or wait",
                  action));
    }
    return job;
  }
}
