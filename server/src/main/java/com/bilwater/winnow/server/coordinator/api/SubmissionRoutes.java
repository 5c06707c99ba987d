package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.api.BatchSubmission;
import com.bilwater.winnow.protocol.api.BatchSubmission.Outcome;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.ManifestEntryParser;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHeap;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.http.HttpCall;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/** The requests that create jobs, or attach to those of earlier submissions. */
final class SubmissionRoutes {
  private static final int MAX_SUBMISSION_ATTEMPTS = 3;
  private static final int MAX_CONCURRENT_CHECKS = 128;

  /** One slow listing delays the reply for the other jobs of its batch by at most this. */
  private static final Duration BATCH_CHECK_TIMEOUT = Duration.ofSeconds(2);

  private final CoordinatorService service;
  private final ManifestEntryParser entryParser;
  private final AttachmentCheck attachmentCheck;

  /** {@code attachment} is present if another submission has created the job. */
  private record SubmittedJob(Outcome outcome, Optional<AttachmentCheck.Attachment> attachment) {
    static SubmittedJob createRejected(Reason reason) {
      return new SubmittedJob(new Outcome(null, reason), Optional.empty());
    }
  }

  SubmissionRoutes(
      CoordinatorService service,
      RpcClient<Message> workerClient,
      ManifestEntryParser entryParser) {
    this.service = service;
    this.entryParser = entryParser;
    attachmentCheck = new AttachmentCheck(service, workerClient);
  }

  void submitJob(HttpCall call) throws IOException {
    SubmittedJob job =
        JsonBodies.processBody(
            call,
            Submission.class,
            body -> body.toRequest(entryParser),
            SubmissionRoutes::estimateBytes,
            this::commitSubmission);
    // The request's heap is released by now, because a listing may be slow.
    Outcome outcome = checkAttachment(job, AttachmentCheck.REPLY_TIMEOUT);
    if (AttachmentCheck.RUNNING_CHECK.equals(outcome.error())) {
      call.setHeader(ApiHeaders.PENDING, "true");
    }
    if (outcome.error() != null) {
      throw new WinnowException(outcome.error());
    }
    JsonBodies.sendValue(call, Objects.requireNonNull(outcome.job()));
  }

  void submitBatch(HttpCall call) throws IOException {
    List<SubmittedJob> jobs =
        JsonBodies.processBody(
            call,
            BatchBody.class,
            body -> body.toBatch(entryParser),
            batch ->
                CatalogHeap.estimateBytes(batch.run())
                    + batch.requests().values().stream()
                        .mapToLong(SubmissionRoutes::estimateBytes)
                        .sum(),
            this::commitBatch);
    NodeRuntime runtime = NodeRuntime.getCurrent();
    long deadlineNanos = runtime.getTimeNanos() + BATCH_CHECK_TIMEOUT.toNanos();
    Function<SubmittedJob, Outcome> check =
        job -> checkAttachment(job, Duration.ofNanos(deadlineNanos - runtime.getTimeNanos()));
    List<Outcome> outcomes =
        jobs.stream().anyMatch(job -> job.attachment().isPresent())
            ? ConcurrentCalls.mapElements(jobs, MAX_CONCURRENT_CHECKS, check)
            : jobs.stream().map(SubmittedJob::outcome).toList();
    JsonBodies.sendValue(call, new BatchSubmission.Outcomes(outcomes));
  }

  private Outcome checkAttachment(SubmittedJob job, Duration timeout) {
    AttachmentCheck.Attachment attachment = job.attachment().orElse(null);
    if (attachment == null) {
      return job.outcome();
    }
    Optional<Reason> refusal = attachmentCheck.waitForRefusal(attachment, timeout);
    if (refusal.isPresent()) {
      return new Outcome(null, refusal.get());
    }
    return service.readLinearizable(
        leader -> {
          JobEntry entry = leader.getCatalog().findJob(attachment.jobId());
          return entry == null
              ? new Outcome(
                  null, describeDeletion(Objects.requireNonNull(job.outcome().job()).requestId()))
              : new Outcome(leader.getJobStatus(entry), null);
        });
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

  /**
   * Returns the job that {@code request} would replace with other options, if that has not failed
   * and only a listing can show that its input has changed.
   */
  private Optional<JobEntry> findJobWithSameInputs(SubmitRequest request) {
    if (request.replacedJobId() == null) {
      return Optional.empty();
    }
    return service
        .callLeader(
            leader ->
                Optional.ofNullable(leader.getCatalog().findJobByRequestId(request.requestId()))
                    .filter(_ -> leader.getCatalog().findRepeatedJob(request) == null))
        .filter(
            job ->
                job.isFinished()
                    ? job.getState() == JobState.SUCCEEDED
                    : job.getState() != JobState.LOADING)
        .filter(job -> hasOnlyOtherOptions(job.submission().spec(), request.job()));
  }

  private static boolean hasOnlyOtherOptions(JobSpec earlier, JobSpec spec) {
    return !earlier.equals(spec)
        && earlier.listInputLocations().equals(spec.listInputLocations())
        && Objects.equals(earlier.inputVersion(), spec.inputVersion())
        && Objects.equals(earlier.inputOptions().snapshot(), spec.inputOptions().snapshot());
  }

  /** Returns why {@code job} may not be replaced with other options. */
  private Optional<Reason> requireChangedInput(SubmitRequest request, JobEntry job) {
    Reason refusal =
        AttachmentCheck.Attachment.find(request, job)
            .flatMap(
                attachment ->
                    attachmentCheck.waitForRefusal(attachment, AttachmentCheck.REPLY_TIMEOUT))
            .orElse(null);
    return switch (refusal == null ? null : refusal.code()) {
      case INPUT_CHANGED -> Optional.empty();
      case CLUSTER_UNAVAILABLE -> Optional.ofNullable(refusal);
      case null, default ->
          service.callLeader(
              leader ->
                  Optional.ofNullable(
                      leader
                          .getCatalog()
                          .findRejection(
                              new SubmitRequest(request.requestId(), request.job(), null))));
    };
  }

  private SubmittedJob commitSubmission(SubmitRequest request) {
    Optional<Reason> conflict =
        findJobWithSameInputs(request).flatMap(job -> requireChangedInput(request, job));
    if (conflict.isPresent()) {
      return SubmittedJob.createRejected(conflict.get());
    }
    for (int attempt = 0; attempt < MAX_SUBMISSION_ATTEMPTS; attempt++) {
      service.commitChange((leader, onApplied) -> leader.submitJob(request, onApplied));
      Optional<SubmittedJob> submitted = findSubmittedJob(request);
      if (submitted.isPresent()) {
        return submitted.get();
      }
    }
    return SubmittedJob.createRejected(describeDeletion(request.requestId()));
  }

  /** Returns the jobs in the order of the body. */
  private List<SubmittedJob> commitBatch(BatchBody.Batch batch) {
    Map<Integer, SubmittedJob> jobs = new ConcurrentSkipListMap<>();
    batch.errors().forEach((index, error) -> jobs.put(index, SubmittedJob.createRejected(error)));
    Reason unlisted =
        new Reason(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "This replacement needs a listing first; submit it to /v1/jobs");
    SortedMap<Integer, SubmitRequest> requests = new TreeMap<>(batch.requests());
    batch
        .requests()
        .forEach(
            (index, request) -> {
              if (findJobWithSameInputs(request).isPresent()) {
                requests.remove(index);
                jobs.put(index, SubmittedJob.createRejected(unlisted));
              }
            });
    List<Integer> indexes = List.copyOf(requests.keySet());
    service.commitChange(
        (leader, onApplied) ->
            leader.submitBatch(
                batch.run(),
                List.copyOf(requests.values()),
                (index, error) -> jobs.put(indexes.get(index), SubmittedJob.createRejected(error)),
                onApplied));
    batch
        .requests()
        .forEach((index, request) -> jobs.computeIfAbsent(index, _ -> describeBatchJob(request)));
    return List.copyOf(jobs.values());
  }

  private SubmittedJob describeBatchJob(SubmitRequest request) {
    return findSubmittedJob(request)
        .orElseGet(
            () ->
                SubmittedJob.createRejected(
                    service.callLeader(
                        leader ->
                            Objects.requireNonNullElseGet(
                                leader.getCatalog().findRejection(request),
                                () -> describeDeletion(request.requestId())))));
  }

  /** Later log entries may have deleted the job, and given its request id to another. */
  private Optional<SubmittedJob> findSubmittedJob(SubmitRequest request) {
    // Logged options have passed through the codec, which replaces unpaired surrogates.
    SubmitRequest logged =
        RecordCodec.decode(
            SubmitRequest.class, RecordCodec.encode(SubmitRequest.class, request.withUpload(null)));
    return service.callLeader(
        leader ->
            leader
                .getCatalog()
                .findSubmittedJob(logged)
                .map(
                    job ->
                        new SubmittedJob(
                            new Outcome(leader.getJobStatus(job), null),
                            AttachmentCheck.Attachment.find(request, job))));
  }

  private static Reason describeDeletion(String requestId) {
    return new Reason(
        ErrorCode.CLUSTER_UNAVAILABLE,
        "The job of request id '%s' was deleted during its submission; retry".formatted(requestId));
  }
}
