package com.bilwater.winnow.server.coordinator.api;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.BatchSubmission;
import com.bilwater.winnow.protocol.api.JobEventList;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.JobWait;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadList;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.leader.Leader;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.http.HttpCall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** The requests that inspect and end jobs. Every answer is linearizable. */
final class JobRoutes {
  private static final long MAX_WAIT_MILLIS = 60_000;
  private static final Duration DRIVER_TIMEOUT = Duration.ofSeconds(3);

  private final CoordinatorService service;
  private final RpcClient<Message> workerClient;

  JobRoutes(CoordinatorService service, RpcClient<Message> workerClient) {
    this.service = service;
    this.workerClient = workerClient;
  }

  static long getJobId(HttpCall call) {
    return parseJobId(call.getPathParameter("job"));
  }

  private static long parseJobId(String text) {
    if (!text.matches("[0-9]{1,18}")) {
      throw new WinnowException(
          ErrorCode.JOB_NOT_FOUND,
          "Job '%s' does not exist; a job id is a decimal number".formatted(text));
    }
    return Long.parseLong(text);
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

  void waitForJobs(HttpCall call) throws IOException {
    JobWait wait = JsonBodies.readBody(call, JobWait.class);
    List<String> texts = Objects.requireNonNullElse(wait.jobIds(), List.of());
    requireValid(
        !texts.isEmpty() && texts.size() <= BatchSubmission.MAX_JOB_COUNT,
        "The length of job_ids",
        texts.size(),
        "from 1 to " + BatchSubmission.MAX_JOB_COUNT);
    requireValid(wait.waitMillis() >= 0, "wait_millis", wait.waitMillis(), "at least 0");
    List<Long> jobIds = texts.stream().map(text -> parseJobId(String.valueOf(text))).toList();
    if (wait.waitMillis() > 0) {
      service.waitUntil(
          leader -> jobIds.stream().anyMatch(jobId -> isWaitOver(leader, jobId, false)),
          Duration.ofMillis(Math.min(wait.waitMillis(), MAX_WAIT_MILLIS)));
    }
    JsonBodies.sendListing(
        call,
        () -> service.readLinearizable(leader -> listStatuses(leader, jobIds, wait.waitMillis())),
        statuses -> statuses.jobs().size());
  }

  private static JobWait.Statuses listStatuses(Leader leader, List<Long> jobIds, long waitMillis) {
    List<Long> readyIds =
        jobIds.stream().filter(jobId -> isWaitOver(leader, jobId, false)).toList();
    List<JobStatus> jobs = new ArrayList<>();
    List<String> absentIds = new ArrayList<>();
    for (long jobId : waitMillis == 0 || readyIds.isEmpty() ? jobIds : readyIds) {
      JobEntry job = leader.getCatalog().findJob(jobId);
      if (job == null) {
        absentIds.add(Long.toString(jobId));
      } else {
        jobs.add(leader.getJobStatus(job));
      }
    }
    return new JobWait.Statuses(jobs, absentIds);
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

  void explainJob(HttpCall call) throws IOException {
    long jobId = getJobId(call);
    JsonBodies.sendValue(
        call,
        service.readLinearizable(
            leader -> {
              JobEntry job = leader.getCatalog().getJob(jobId);
              return job.explainTime(leader.getJobStatus(job).getEndMillis());
            }));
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
