package com.bilwater.winnow.client;

import com.bilwater.winnow.client.http.CoordinatorConnection.Request;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.BatchSubmission;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Implements {@link WinnowClient#submitBatch}, with one thread per job and one for the poll. */
final class BatchSubmitter {
  /** One unresponsive file system delays the other jobs by at most this. */
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(3);

  /** Keeps the request within the API's limits on bytes, JSON values and the log entry. */
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  /** The coordinator parses a job's options into a tree, which takes more heap than an offer. */
  private static final int OPTION_BYTE_WEIGHT = 8;

  /** The coordinator may take this long to parse a large request and to compare earlier inputs. */
  private static final int REPLY_WAIT_MILLIS = 3000;

  /** Bounds the connections that separately submitted jobs hold open on the leading coordinator. */
  private static final int MAX_SEPARATE_JOBS = 128;

  /** The reply to the batch's request. It has no outcome for a job that the request lacked. */
  private record Reply(Map<JobSubmission, BatchSubmission.Outcome> outcomes, BatchPoll poll) {}

  private final WinnowClient client;
  private final BatchRun run;
  private final boolean forceUpload;
  private final BiConsumer<JobSpec, JobStatus> listener;
  private final CompletableFuture<Reply> reply = new CompletableFuture<>();
  private final Semaphore separatePermits = new Semaphore(MAX_SEPARATE_JOBS, true);

  BatchSubmitter(
      WinnowClient client,
      BatchRun run,
      boolean forceUpload,
      BiConsumer<JobSpec, JobStatus> listener) {
    this.client = client;
    this.run = run;
    this.forceUpload = forceUpload;
    this.listener = listener;
  }

  List<Future<JobStatus>> submitJobs(List<JobSpec> jobs) throws InterruptedException {
    ThreadFactory threads = Thread.ofPlatform().daemon().name("winnow-batch-", 0).factory();
    ExecutorService executor = Executors.newFixedThreadPool(BatchSubmission.MAX_JOB_COUNT, threads);
    int listedCount = Math.min(jobs.size(), BatchSubmission.MAX_JOB_COUNT);
    CountDownLatch listingEnds = new CountDownLatch(listedCount);
    Map<Integer, JobSubmission> submissionsByIndex = new ConcurrentSkipListMap<>();
    List<Future<JobStatus>> futures = new ArrayList<>();
    for (JobSpec job : jobs) {
      int index = futures.size();
      futures.add(
          executor.submit(
              () -> {
                JobSubmission submission;
                try {
                  String requestId = run.batchId() + "/" + job.name();
                  submission = new JobSubmission(client, requestId, run.runId(), job, forceUpload);
                  if (index < listedCount && !reply.isDone()) {
                    submissionsByIndex.put(index, submission);
                  }
                } finally {
                  listingEnds.countDown();
                }
                return runJob(job, submission, reply.get());
              }));
    }
    try {
      var _ = listingEnds.await(LISTING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      Reply received = sendBatch(jobs, selectWithinLimits(submissionsByIndex.values()));
      threads.newThread(received.poll()::runPoll).start();
      reply.complete(received);
      executor.shutdown();
      return futures;
    } finally {
      if (!reply.isDone()) {
        executor.shutdownNow();
      }
    }
  }

  private List<JobSubmission> selectWithinLimits(Collection<JobSubmission> submissions) {
    List<JobSubmission> selected = new ArrayList<>();
    long freeBytes = MAX_REQUEST_BYTES - OPTION_BYTE_WEIGHT * countJsonBytes(run);
    for (JobSubmission submission : submissions) {
      SubmitRequest request = submission.getRequest();
      long byteCount =
          OPTION_BYTE_WEIGHT * countJsonBytes(request.withUpload(null))
              + (request.upload() == null ? 0 : countJsonBytes(request.upload()));
      if (byteCount <= freeBytes) {
        freeBytes -= byteCount;
        selected.add(submission);
      }
    }
    return selected;
  }

  private static long countJsonBytes(Object value) {
    return ApiJson.GSON.toJson(value).getBytes(StandardCharsets.UTF_8).length;
  }

  private Reply sendBatch(List<JobSpec> jobs, List<JobSubmission> submissions)
      throws InterruptedException {
    BatchSubmission body =
        new BatchSubmission(
            run.batchId(),
            run.runId(),
            submissions.stream().map(JobSubmission::getRequest).toList(),
            Stream.concat(run.jobNames().stream(), jobs.stream().map(JobSpec::name))
                .distinct()
                .toList());
    List<BatchSubmission.Outcome> outcomes;
    try {
      outcomes =
          client
              .getCoordinators()
              .requestJson(
                  new Request("POST", "/v1/batches/submit", body, REPLY_WAIT_MILLIS),
                  BatchSubmission.Outcomes.class)
              .outcomes();
    } catch (WinnowException failure) {
      throw JobSubmission.addRequestId(failure, run.batchId());
    }
    Map<JobSubmission, BatchSubmission.Outcome> outcomesBySubmission = new HashMap<>();
    Set<String> jobIds = new HashSet<>();
    Set<String> polledIds = new LinkedHashSet<>();
    for (int index = 0; index < submissions.size(); index++) {
      outcomesBySubmission.put(submissions.get(index), outcomes.get(index));
      JobStatus job = outcomes.get(index).job();
      if (job != null && !jobIds.add(job.id())) {
        // The poll delivers each status once, so a job that is listed twice polls separately.
        polledIds.remove(job.id());
      } else if (job != null && !job.state().isTerminal()) {
        polledIds.add(job.id());
      }
    }
    return new Reply(outcomesBySubmission, new BatchPoll(client.getCoordinators(), polledIds));
  }

  private JobStatus runJob(JobSpec job, JobSubmission submission, Reply batch)
      throws InterruptedException {
    BatchSubmission.Outcome outcome = batch.outcomes().get(submission);
    if (outcome != null && outcome.job() != null) {
      return followJob(job, submission, submission.handleOutcome(outcome), batch.poll());
    }
    separatePermits.acquire();
    try {
      JobStatus status =
          outcome == null ? submission.sendRequest() : submission.handleOutcome(outcome);
      return followJob(job, submission, status, new BatchPoll(client.getCoordinators(), List.of()));
    } finally {
      separatePermits.release();
    }
  }

  private JobStatus followJob(
      JobSpec job, JobSubmission submission, JobStatus firstStatus, BatchPoll poll)
      throws InterruptedException {
    try {
      JobStatus status =
          submission.waitForAcceptance(
              firstStatus,
              previous -> pollJob(previous, "accepted", poll),
              next -> listener.accept(job, next));
      while (!status.state().isTerminal()) {
        status = pollJob(status, "finished", poll);
        listener.accept(job, status);
      }
      return status;
    } finally {
      poll.removeJob(firstStatus.id());
    }
  }

  private JobStatus pollJob(JobStatus previous, String condition, BatchPoll poll)
      throws InterruptedException {
    JobStatus status = poll.takeStatus(previous.id());
    if (status == null) {
      return client.pollJob(previous, condition);
    }
    client.warmUpDownload(status);
    return WinnowClient.requireIdentity(status, new JobIdentity(previous));
  }
}
