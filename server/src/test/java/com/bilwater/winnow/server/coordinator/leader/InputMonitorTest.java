package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.SuccessMarker;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskMessage.WorkerMarker;
import com.bilwater.winnow.protocol.message.TaskMessage.WorkerMarker.Content;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class InputMonitorTest {
  private static final long WAIT_TIMEOUT_MILLIS = 120_000;
  private static final UploadOffer FILES =
      new UploadOffer(List.of(new InputFile("/input/part.csv", 4, "1")), List.of(), false);

  private final LeaderHarness harness = new LeaderHarness("a", "b", "c");

  private long submitJob(String input, @Nullable UploadOffer offer) {
    JobSpec spec =
        JobSpec.builder("test", input)
            .waitForInput(Duration.ofMinutes(1))
            .timeout(Duration.ofSeconds(20))
            .build();
    harness.leader.submitJob(
        new SubmitRequest(input, spec, offer), reason -> assertThat(reason).isNull());
    harness.advanceTime(200);
    return harness.catalog.findJobByRequestId(input).id();
  }

  private void createMarker(String... workerIds) {
    Stream.of(workerIds).forEach(id -> harness.workers.get(id).markerFailure = null);
    harness.advanceTime(3_500);
  }

  @Test
  void waitsThroughAFailoverWithoutADriverAndThenStartsItsTimeout() throws IOException {
    long jobId = submitJob("/input", null);
    long otherJobId = harness.submitJob("");
    harness.advanceTime(30_000);
    harness.failOver();
    harness.advanceTime(200);

    assertThat(harness.assignments).extracting(job -> job.lease().jobId()).containsOnly(otherJobId);
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();
    assertThat(harness.getStatus(jobId).progress().waitingFor()).isEqualTo("/input/_SUCCESS");

    createMarker("b");
    assertThat(harness.getDriverHost(jobId).leases).contains(harness.getLease(jobId));
    assertThat(harness.getStatus(jobId).inputWaitSeconds()).isBetween(30.0, 34.0);
    harness.advanceTime(15_000);
    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.LOADING);
    harness.advanceTime(6_000);
    assertThat(harness.getStatus(jobId).reason().code()).isEqualTo(ErrorCode.JOB_TIMEOUT);
  }

  @Test
  void waitingJobDelaysNoDrain() {
    long jobId = submitJob("/input", null);
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    harness.advanceTime(200);

    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();
    assertThat(harness.getWorkerStates()).containsExactly("DRAINED", "UP", "UP");
  }

  @Test
  void drainedWorkerStaysDrainedWhenAWaitingJobStarts() {
    long jobId = submitJob("/input", null);
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));

    createMarker("b");

    assertThat(harness.getDriverHost(jobId).leases).contains(harness.getLease(jobId));
    assertThat(harness.getWorkerStates()).containsExactly("DRAINED", "UP", "UP");
  }

  @Test
  void refusesTheJobAtItsDeadline() {
    long jobId = submitJob("/input", null);
    harness.advanceTime(59_750);
    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.LOADING);
    // One check per worker for its last probe, and 4 to reach the deadline and end the job.
    harness.advanceTime((4 + harness.workers.size()) * Leader.CHECK_INTERVAL_MILLIS);

    JobStatus job = harness.getStatus(jobId);
    assertThat(job.state()).isEqualTo(JobState.REFUSED);
    assertThat(job.reason().code()).isEqualTo(ErrorCode.INPUT_INCOMPLETE);
    assertThat(job.reason().message()).contains("60 s", "/input/_SUCCESS", "--wait-for-input");
  }

  @Test
  void triesOtherWorkersBeforeItRefusesAReadyInput() {
    harness.workers.get("b").unreachable = true;
    harness.workers.get("a").markerFailure = null;
    JobSpec spec = JobSpec.builder("test", "/input").waitForInput(Duration.ZERO).build();
    // Each job starts with another worker.
    for (String requestId : List.of("first", "second", "third")) {
      harness.leader.submitJob(new SubmitRequest(requestId, spec, null), _ -> {});
    }
    harness.advanceTime(1_000);

    assertThat(harness.catalog.getJobs())
        .hasSize(3)
        .noneMatch(job -> job.isFinished() || job.isWaitingForInput());
  }

  @ParameterizedTest
  @CsvSource({"11000, 3600, true", "50000, 0, true", "50000, 0, false"})
  void usesTheReplyOfASlowMarkerCheck(long delayMillis, long waitSeconds, boolean markerExists) {
    harness.workers.values().forEach(worker -> worker.markerDelayMillis = delayMillis);
    if (markerExists) {
      createMarker("a", "b", "c");
    }
    JobSpec spec =
        JobSpec.builder("test", "s3://bucket/*.csv")
            .waitForInput(Duration.ofSeconds(waitSeconds))
            .build();
    harness.leader.submitJob(
        new SubmitRequest("id", spec, null), reason -> assertThat(reason).isNull());
    harness.advanceTimeWithReplies(delayMillis - 400);
    assertThat(harness.catalog.findJobByRequestId("id").isWaitingForInput()).isTrue();

    harness.advanceTimeWithReplies(25_000);
    assertThat(harness.assignments).hasSize(markerExists ? 1 : 0);
    assertThat(harness.catalog.findJobByRequestId("id").getState())
        .isEqualTo(markerExists ? JobState.LOADING : JobState.REFUSED);
  }

  @Test
  void probesOtherWorkersWhileAMarkerCheckHangs() {
    harness.workers.get("a").markerDelayMillis = Long.MAX_VALUE;
    submitJob("/input", null);
    harness.advanceTimeWithReplies(4_000);
    createMarker("b", "c");
    assertThat(harness.assignments).isEmpty();

    harness.advanceTimeWithReplies(7_000);
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void requiresTheMarkerOfPartsOnEveryWorker() {
    long jobId = submitJob("worker:///input", null);
    createMarker("a", "c");
    assertThat(harness.getStatus(jobId).progress().waitingFor()).contains("b lacks it");

    createMarker("b");
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void acceptsASiblingMarkerOnlyIfSomeWorkerHasTheFile() {
    long jobId = submitJob("worker:///input", null);
    harness
        .workers
        .values()
        .forEach(
            worker ->
                worker.markerReply = new WorkerMarker(Content.NO_PATH, 0, WAIT_TIMEOUT_MILLIS));
    createMarker("a", "b", "c");
    assertThat(harness.getStatus(jobId).progress().waitingFor()).contains("lacks that path");

    harness.workers.get("c").markerReply = new WorkerMarker(Content.FILE, 0, WAIT_TIMEOUT_MILLIS);
    harness.advanceTime(3_500);
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void waitsAgainIfTheListingMissesTheMarker() {
    long jobId = submitJob("/input", null);
    createMarker("a", "b", "c");
    Reason absence = SuccessMarker.createNotReady("/input/_SUCCESS").getReason();
    harness.workers.values().forEach(worker -> worker.markerFailure = absence);

    harness.sendAcknowledged(
        new CatalogMessage.FailJob(harness.getLease(jobId), absence, JobCounters.ZERO));
    harness.advanceTime(5_000);
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();

    createMarker("a");
    assertThat(harness.assignments).extracting(job -> job.lease().epoch()).containsExactly(1, 2);
  }

  @Test
  void forcedUploadWaitsForTheFilesOfTheClient() {
    long jobId = submitJob("/input", new UploadOffer(List.of(), List.of(), true));
    createMarker("a", "b", "c");
    assertThat(harness.getStatus(jobId).progress().waitingFor()).endsWith("at the client");

    assertThat(submitJob("/input", FILES)).isEqualTo(jobId);
    assertThat(harness.assignments).extracting(JobAssignment::upload).containsExactly(FILES);
  }

  @Test
  void refusesAForbiddenLocationUnlessAClientCanUploadIt() {
    Reason refusal = new Reason(ErrorCode.INPUT_NOT_ALLOWED, "outside the input roots");
    harness.workers.values().forEach(worker -> worker.markerFailure = refusal);
    long objectJobId = submitJob("s3://bucket/input", null);
    long fileJobId = submitJob("/input", null);
    harness.advanceTime(10_000);

    assertThat(harness.getStatus(objectJobId).reason()).isEqualTo(refusal);
    assertThat(harness.getStatus(fileJobId).isWaitingForInput()).isTrue();
  }

  @Test
  void estimatesFromThePreviousWaitAndMarksALateExport() {
    long firstJobId = submitJob("/first", null);
    harness.advanceTime(10_000);
    createMarker("a", "b", "c");
    JobLease lease = harness.getLease(firstJobId);
    harness.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
    harness.sendAcknowledged(CoordinatorFixtures.createPublication(lease, "a", "b", "c"));
    JobStatus first = harness.getStatus(firstJobId);
    long totalMillis = first.getEndMillis() - first.submittedAtMillis();

    long jobId = submitJob("/second", new UploadOffer(List.of(), List.of(), true));
    JobStatus second = harness.getStatus(jobId);
    assertThat(second.estimatedFinishMillis()).isEqualTo(second.submittedAtMillis() + totalMillis);
    assertThat(second.late()).isFalse();
    harness.advanceTime(30_000);
    assertThat(harness.getStatus(jobId).late()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"FILE, NO_PATH", "PARTS, NO_PARTS", "FILE, EMPTY_FILE", "PARTS, EMPTY_PARTS"})
  void ignoresTheOldMarkerOfAWorkerWithoutParts(Content finished, Content unfinished) {
    long dayMillis = Duration.ofDays(1).toMillis();
    long jobId = submitJob("worker:///input", null);
    harness
        .workers
        .values()
        .forEach(
            worker ->
                worker.markerReply = new WorkerMarker(finished, dayMillis, WAIT_TIMEOUT_MILLIS));
    harness.workers.get("c").markerReply = new WorkerMarker(unfinished, 0, WAIT_TIMEOUT_MILLIS);
    createMarker("a", "b", "c");
    assertThat(harness.assignments).isEmpty();
    assertThat(harness.getStatus(jobId).progress().waitingFor()).contains("c has no parts");

    harness.workers.get("c").markerReply =
        new WorkerMarker(unfinished, dayMillis - 600_000, WAIT_TIMEOUT_MILLIS);
    harness.advanceTime(3_500);
    assertThat(harness.assignments).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"EMPTY_FILE", "EMPTY_PARTS"})
  void acceptsOnlyARecentMarkerIfAllPartsAreEmpty(Content content) {
    harness.wallClockOffsetMillis = Duration.ofDays(1).toMillis();
    long jobId = submitJob("worker:///input", null);
    harness
        .workers
        .values()
        .forEach(worker -> worker.markerReply = new WorkerMarker(content, 0, WAIT_TIMEOUT_MILLIS));
    createMarker("a", "b", "c");
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();

    var marker =
        new WorkerMarker(content, harness.wallClockOffsetMillis - 600_000, WAIT_TIMEOUT_MILLIS);
    harness.workers.values().forEach(worker -> worker.markerReply = marker);
    harness.advanceTime(5_000);
    assertThat(harness.assignments).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0", "300", "600", "900"})
  void waitsForADownWorkerWithoutStartingTheJobsTimeout(long killDelayMillis) {
    long jobId = submitJob("worker:///input", null);
    createMarker("a", "b");
    harness.advanceTime(killDelayMillis);
    harness.workers.get("c").state = LeaderHarness.ProcessState.KILLED;
    harness.advanceTime(40_000);
    assertThat(harness.assignments).isEmpty();
    assertThat(harness.getStatus(jobId).progress().waitingFor()).contains("c is down");

    harness.startWorker("c");
    harness.advanceTime(3_500);
    assertThat(harness.assignments).isEmpty();
    createMarker("c");
    assertThat(harness.assignments).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"100, 3600", "0, 5"})
  void leavesADownWorkerToTheListingWithMinRecordsOrAfterTheDeadline(
      long minRecords, long waitSeconds) {
    harness.workers.get("c").state = LeaderHarness.ProcessState.KILLED;
    JobSpec spec =
        JobSpec.builder("test", "worker:///input")
            .minRecords(minRecords)
            .waitForInput(Duration.ofSeconds(waitSeconds))
            .build();
    harness.leader.submitJob(
        new SubmitRequest("id", spec, null), reason -> assertThat(reason).isNull());
    createMarker("a", "b");
    harness.advanceTime(3_500);

    assertThat(harness.getWorkerStates()).containsExactly("UP", "UP", "DOWN");
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void findsThePartsOfADrainedWorker() {
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("c"), WorkerEntry.Mode.DRAINING));
    long jobId = submitJobWithOnlyHolder("c");
    createMarker("a", "b");
    assertThat(harness.getWorkerStates()).containsExactly("UP", "UP", "DRAINED");
    assertThat(harness.getStatus(jobId).progress().waitingFor()).contains("c lacks it");

    createMarker("c");
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void probesTheOnlyHolderAgainAfterItDidNotAnswer() {
    harness.workers.get("c").unreachable = true;
    long jobId = submitJobWithOnlyHolder("c");
    createMarker("a", "b", "c");
    harness.advanceTime(25_000);
    assertThat(harness.getStatus(jobId).progress().waitingFor()).contains("has no parts");

    harness.workers.get("c").unreachable = false;
    harness.advanceTime(15_000);
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void waitsBeyondTheDeadlineForTheOnlyHolder() {
    harness.workers.get("c").state = LeaderHarness.ProcessState.KILLED;
    long jobId = submitJobWithOnlyHolder("c");
    createMarker("a", "b");
    harness.advanceTime(70_000);
    if (!harness.getWorkerStates().equals(List.of("UP", "UP", "DOWN"))) {
      throw new IllegalStateException("Unexpected worker states " + harness.getWorkerStates());
    }
    assertThat(harness.getStatus(jobId).reason()).isNull();

    harness.startWorker("c");
    harness.workers.get("c").markerReply = new WorkerMarker(Content.PARTS, 0, WAIT_TIMEOUT_MILLIS);
    createMarker("c");
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void namesADownWorkerIfNoOtherHasParts() {
    harness.workers.get("c").state = LeaderHarness.ProcessState.KILLED;
    long jobId = submitJobWithOnlyHolder("c");
    createMarker("a", "b");
    harness.advanceTime(200_000);

    Reason reason = harness.getStatus(jobId).reason();
    assertThat(reason.code()).isEqualTo(ErrorCode.INPUT_INCOMPLETE);
    assertThat(reason.message()).contains("has no parts").containsOnlyOnce("c is down");
  }

  @Test
  void usesTheSlowReplyOfTheOnlyHolder() {
    harness.workers.get("c").markerDelayMillis = 11_000;
    harness.workers.values().forEach(worker -> worker.markerFailure = null);
    submitJobWithOnlyHolder("c");
    harness.advanceTimeWithReplies(18_000);

    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void awaitsThePendingProbeOfAReturnedJobAtTheDeadline() {
    long jobId = submitJob("s3://bucket/*.csv", null);
    createMarker("a", "b", "c");
    Reason absence = SuccessMarker.createNotReady("s3://bucket/_SUCCESS").getReason();
    harness.workers.values().forEach(worker -> worker.markerFailure = absence);
    harness.sendAcknowledged(
        new CatalogMessage.FailJob(harness.getLease(jobId), absence, JobCounters.ZERO));
    harness.advanceTime(50_000);
    if (!harness.getStatus(jobId).isWaitingForInput()) {
      throw new IllegalStateException("The job did not return to its wait for input");
    }

    harness.workers.values().forEach(worker -> worker.markerDelayMillis = 8_000);
    createMarker("a", "b", "c");
    harness.advanceTimeWithReplies(10_000);

    assertThat(harness.getStatus(jobId).reason()).isNull();
    assertThat(harness.assignments).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void releasesAReturnedJobOnlyOnceAfterTheDeadline(boolean failover) throws IOException {
    long jobId = submitJobWithoutTimeout("/input");
    createMarker("a", "b", "c");
    harness.advanceTime(10_000);
    returnJob(jobId);
    assertThat(harness.assignments).hasSize(2);
    if (failover) {
      harness.failOver();
      harness.advanceTime(400);
    }

    returnJob(jobId);
    assertThat(harness.assignments).hasSize(2);
    assertThat(harness.getStatus(jobId).reason().code()).isEqualTo(ErrorCode.INPUT_INCOMPLETE);
  }

  @Test
  void limitsTheWaitOfAReturnedJobForADownWorker() {
    harness
        .workers
        .values()
        .forEach(
            worker -> worker.markerReply = new WorkerMarker(Content.PARTS, 0, WAIT_TIMEOUT_MILLIS));
    long jobId = submitJobWithoutTimeout("worker:///input");
    createMarker("a", "b", "c");
    var host = harness.getDriverHost(jobId);
    harness.workers.get(host.equals(harness.workers.get("a")) ? "b" : "a").state =
        LeaderHarness.ProcessState.KILLED;
    returnJob(jobId);
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();

    harness.advanceTime(10_000);
    assertThat(harness.getStatus(jobId).reason().message()).contains("is down");
    assertThat(harness.assignments).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void returnedJobAwaitsADownWorkerForOneTimeoutBeyondTheDeadline(boolean restart) {
    long jobId = startListing(Content.EMPTY_PARTS, 0);
    String workerId = listIdleWorkerIds(jobId).getFirst();
    harness.workers.get(workerId).state = LeaderHarness.ProcessState.KILLED;
    returnJob(jobId);
    harness.advanceTime(WAIT_TIMEOUT_MILLIS);
    assertThat(harness.getWorkerStates()).containsOnlyOnce("DOWN");
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();

    if (restart) {
      harness.startWorker(workerId);
      createMarker(workerId);
    } else {
      harness.advanceTime(10_000);
      assertThat(harness.getStatus(jobId).reason().message()).contains(workerId + " is down");
    }
    assertThat(harness.assignments).hasSize(restart ? 2 : 1);
  }

  @Test
  void listsAgainWithMinRecordsAfterTheDeadlineWhileAWorkerStaysDown() {
    long jobId = returnJobAfterDeadlineWithDownWorker();

    // Only a new listing can count a part that was exported again on another worker.
    assertThat(harness.assignments).hasSize(2);
    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.LOADING);
  }

  @Test
  @ExpectedToFail(
      value = "The second listing has its own wait-timeout for the same down worker",
      withExceptions = AssertionError.class)
  void refusesWithMinRecordsWithinOneTimeoutOfTheDeadline() {
    long jobId = returnJobAfterDeadlineWithDownWorker();
    harness.advanceTime(WAIT_TIMEOUT_MILLIS - 50_000);

    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.REFUSED);
  }

  /** The listing returns the job 50 s after its deadline. */
  private long returnJobAfterDeadlineWithDownWorker() {
    long jobId = startListing(Content.PARTS, 10);
    String workerId = listIdleWorkerIds(jobId).getFirst();
    harness.workers.get(workerId).state = LeaderHarness.ProcessState.KILLED;
    harness.advanceTime(60_000);
    returnJob(jobId);
    requireReturnedJob(jobId);
    if (!harness.getWorkerStates().contains("DOWN")) {
      throw new IllegalStateException("Worker " + workerId + " is not DOWN");
    }
    return jobId;
  }

  /** Throws no {@link AssertionError}, which {@link ExpectedToFail} would accept. */
  private void requireReturnedJob(long jobId) {
    if (harness.catalog.findJob(jobId).events().stream()
        .noneMatch(event -> event.type().equals(ErrorCode.INPUT_NOT_READY.name()))) {
      throw new IllegalStateException("The listing did not return the job");
    }
  }

  private long startListing(Content content, long minRecords) {
    var marker = new WorkerMarker(content, 0, WAIT_TIMEOUT_MILLIS);
    harness.workers.values().forEach(worker -> worker.markerReply = marker);
    JobSpec spec =
        JobSpec.builder("test", "worker:///input")
            .minRecords(minRecords)
            .waitForInput(Duration.ofSeconds(10))
            .build();
    harness.leader.submitJob(
        new SubmitRequest("id", spec, null), reason -> assertThat(reason).isNull());
    createMarker("a", "b", "c");
    return harness.catalog.findJobByRequestId("id").id();
  }

  private List<String> listIdleWorkerIds(long jobId) {
    var host = harness.getDriverHost(jobId);
    return Stream.of("a", "b", "c").filter(id -> !host.equals(harness.workers.get(id))).toList();
  }

  @ParameterizedTest
  @CsvSource({"/input, true", "worker:///input, true", "/input, false"})
  void waitsBeyondTheDeadlineWhileAllWorkersAreDown(String input, boolean restart) {
    harness.workers.values().forEach(worker -> worker.state = LeaderHarness.ProcessState.KILLED);
    long jobId = submitJob(input, null);
    harness.advanceTime(350_000);
    assertThat(harness.getWorkerStates()).containsOnly("DOWN");
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();

    if (restart) {
      Stream.of("a", "b", "c").forEach(harness::startWorker);
    }
    createMarker("a", "b", "c");
    harness.advanceTime(10_000);
    assertThat(harness.assignments).hasSize(restart ? 1 : 0);
    assertThat(harness.getStatus(jobId).state())
        .isEqualTo(restart ? JobState.LOADING : JobState.REFUSED);
  }

  @Test
  void overlapsTheSlowProbesAfterTheDeadline() {
    Stream.of("d", "e", "f", "g", "h").forEach(harness::startWorker);
    harness.advanceTime(2_000);
    assertThat(harness.getWorkerStates()).hasSize(8).containsOnly("UP");
    harness.workers.values().forEach(worker -> worker.markerDelayMillis = 15_000);
    long jobId = submitJobWithoutTimeout("s3://bucket/*.csv");
    harness.advanceTimeWithReplies(45_000);

    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.REFUSED);
  }

  @Test
  @ExpectedToFail(
      value = "A second slow listing follows the one that ran across the deadline",
      withExceptions = AssertionError.class)
  void refusesWithinOneCheckOfTheDeadlineDespiteSlowListings() {
    long jobId = submitJobWithoutTimeout("s3://bucket/*.csv");
    createMarker("a", "b", "c");
    harness.advanceTime(60_000);
    returnJob(jobId);
    requireReturnedJob(jobId);
    harness.advanceTime(30_000);

    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.REFUSED);
  }

  private long submitJobWithoutTimeout(String input) {
    JobSpec spec = JobSpec.builder("test", input).waitForInput(Duration.ofSeconds(10)).build();
    harness.leader.submitJob(
        new SubmitRequest(input, spec, null), reason -> assertThat(reason).isNull());
    harness.advanceTime(200);
    return harness.catalog.findJobByRequestId(input).id();
  }

  private void returnJob(long jobId) {
    Reason absence = SuccessMarker.createNotReady("/input/_SUCCESS").getReason();
    harness.sendAcknowledged(
        new CatalogMessage.FailJob(harness.getLease(jobId), absence, JobCounters.ZERO));
    harness.advanceTime(3_500);
  }

  private long submitJobWithOnlyHolder(String holderId) {
    harness.workers.forEach(
        (id, worker) ->
            worker.markerReply =
                new WorkerMarker(
                    id.equals(holderId) ? Content.PARTS : Content.NO_PARTS,
                    0,
                    WAIT_TIMEOUT_MILLIS));
    return submitJob("worker:///input", null);
  }

  @Test
  void waitsWhileNoWorkerHasParts() {
    long jobId = submitJob("worker:///input", null);
    harness
        .workers
        .values()
        .forEach(
            worker ->
                worker.markerReply = new WorkerMarker(Content.NO_PARTS, 0, WAIT_TIMEOUT_MILLIS));
    createMarker("a", "b", "c");
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();

    harness.workers.get("c").markerReply = new WorkerMarker(Content.PARTS, 0, WAIT_TIMEOUT_MILLIS);
    harness.advanceTime(3_500);
    assertThat(harness.assignments).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1#7, 0", "1#8, 1"})
  void leavesSideFilesToTheWorkersOnlyIfAllSeeThem(String lastVersion, int offeredCount) {
    harness.workers.forEach(
        (id, worker) ->
            worker.listedFiles =
                List.of(new InputFile("/centers", 4, id.equals("c") ? lastVersion : "1#7")));
    offerSideFiles(List.of(new InputFile("/centers", 4, "1")), 7);
    createMarker("a", "b", "c");

    assertThat(harness.assignments.getLast().upload().sideFiles()).hasSize(offeredCount);
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void givesTheClientTimeForSideFilesThatAppearWithTheMarker(int fileCount) {
    offerSideFiles(List.of(), 0);
    createMarker("a", "b", "c");
    assertThat(harness.assignments).isEmpty();

    offerSideFiles(Collections.nCopies(fileCount, new InputFile("/centers", 4, "1")), fileCount);
    harness.advanceTime(3_500);
    assertThat(harness.assignments.getLast().upload().sideFiles()).hasSize(fileCount);
  }

  private void offerSideFiles(List<InputFile> sideFiles, long changeTimeSum) {
    JobSpec spec =
        JobSpec.builder("test", "/input")
            .sideInput("/centers")
            .waitForInput(Duration.ofMinutes(1))
            .build();
    UploadOffer offer = new UploadOffer(List.of(), sideFiles, false, null, 0L, changeTimeSum, null);
    harness.leader.submitJob(
        new SubmitRequest("id", spec, offer), reason -> assertThat(reason).isNull());
    harness.advanceTime(200);
  }

  @Test
  void replacesTheSideFilesOfTheWaitAfterTheWorkersEndedIt() {
    long jobId =
        submitJob(
            "/input",
            new UploadOffer(List.of(), List.of(new InputFile("/centers", 4, "1")), false));
    createMarker("a", "b", "c");
    assertThat(harness.assignments).hasSize(1);

    List<InputFile> sideFiles = List.of(new InputFile("/centers", 4, "2"));
    submitJob("/input", new UploadOffer(FILES.files(), sideFiles, false));
    harness.advanceTime(3_500);

    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.LOADING);
    assertThat(harness.assignments.getLast().upload().sideFiles()).isEqualTo(sideFiles);
  }
}
