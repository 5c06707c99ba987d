package com.bilwater.winnow.server.coordinator.leader;

import static com.bilwater.winnow.server.coordinator.CoordinatorFixtures.createAcceptance;
import static com.bilwater.winnow.server.coordinator.CoordinatorFixtures.createCommit;
import static com.bilwater.winnow.server.coordinator.CoordinatorFixtures.createPublication;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobExplanation;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogFormat;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.jobs.DriverSupervisor;
import com.bilwater.winnow.server.coordinator.jobs.JobExpiry;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobLifeCycleTest {
  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c", "d");

  @Test
  void viewCountsSubmittedJobsBeforeTheNextCheck() {
    for (int expectedCount = 1; expectedCount <= 3; expectedCount++) {
      cluster.submitJob("");
      var reply =
          (MembershipMessage.HeartbeatReply)
              cluster.sendRequest(
                  CoordinatorFixtures.createHeartbeat(
                      cluster.workers.get("a").info, 0L, List.of()));

      assertEquals(expectedCount, reply.view().activeJobCount());
    }
  }

  @Test
  void rejectsAnOfferThatExceedsTheHeapOfAWorker() {
    LeaderHarness cluster = new LeaderHarness("a", "b");
    var spec =
        ApiJson.GSON
            .fromJson(CoordinatorFixtures.createSubmissionJson("id", ""), SubmitRequest.class)
            .job();
    var offer =
        new UploadOffer(
            Collections.nCopies(20_000, new InputFile("x".repeat(100), 1, "1")), List.of(), false);

    var rejection =
        assertThrows(
            WinnowException.class,
            () -> cluster.leader.submitJob(new SubmitRequest("id", spec, offer), _ -> {}));
    assertEquals(ErrorCode.INPUT_LIMIT_EXCEEDED, rejection.getCode());
  }

  @Test
  void largeOffersWaitForAHostWithoutDelayingOtherJobs() {
    LeaderHarness cluster = new LeaderHarness("a", "b");
    var spec = cluster.catalog.getJob(cluster.submitJob("")).submission().spec();
    var offer =
        new UploadOffer(
            Collections.nCopies(9_000, new InputFile("x".repeat(100), 1, "1")), List.of(), false);
    for (String requestId : List.of("first", "second", "third")) {
      cluster.leader.submitJob(new SubmitRequest(requestId, spec, offer), _ -> {});
    }
    cluster.advanceTime(100);
    long smallJobId = cluster.submitJob("");
    cluster.advanceTime(100);
    long thirdJobId = cluster.catalog.findJobByRequestId("third").id();
    assertEquals(1, cluster.getLease(smallJobId).epoch());
    assertEquals(0, cluster.getLease(thirdJobId).epoch());

    cluster.sendAcknowledged(
        CoordinatorFixtures.createAcceptance(
            cluster.catalog.findJobByRequestId("first").getLease()));
    cluster.advanceTime(100);

    assertEquals(1, cluster.getLease(thirdJobId).epoch());
  }

  @Test
  void acknowledgesADamageReportOnlyAfterItCommits() {
    LeaderHarness cluster = new LeaderHarness("a", "b", "c");
    long jobId = cluster.runJob("a", "b", "c");
    var report =
        new MembershipMessage.Heartbeat(
            "a",
            cluster.workers.get("a").info.incarnation(),
            null,
            true,
            false,
            new MembershipMessage.WorkerUsage(0, 0, 1, 1, 1, 0, "", 0),
            List.of(),
            List.of(jobId),
            List.of(),
            HealthReport.EMPTY);

    cluster.logUnavailable = true;
    assertEquals(new MembershipMessage.NotLeader(null), cluster.sendRequest(report));
    cluster.logUnavailable = false;
    assertInstanceOf(MembershipMessage.HeartbeatReply.class, cluster.sendRequest(report));
    assertTrue(cluster.catalog.getJob(jobId).driver().repairRequested());
  }

  @Test
  void appliesABatchAtomically() {
    long jobId = cluster.submitJob("");
    JobLease lease = cluster.getLease(jobId);
    Message batch =
        new CatalogMessage.CommitBatch(
            lease, List.of(createAcceptance(lease), createCommit(lease, 1)));
    assertEquals(ErrorCode.INTERNAL_ERROR, cluster.sendRejected(batch));
    assertEquals(JobState.LOADING, cluster.getStatus(jobId).state());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesOverlappingBatchesOnceInEitherOrder(boolean prefixFirst) {
    long jobId = cluster.submitJob("");
    JobLease lease = cluster.getLease(jobId);
    List<CatalogMessage.DriverRequest> requests =
        List.of(
            createAcceptance(lease),
            createCommit(lease, 0),
            createCommit(lease, 1),
            createPublication(lease, "a", "b", "c"));
    Message prefix = new CatalogMessage.CommitBatch(lease, requests.subList(0, 2));
    Message batch = new CatalogMessage.CommitBatch(lease, requests);
    if (prefixFirst) {
      cluster.sendAcknowledged(prefix);
    }
    cluster.sendAcknowledged(batch);
    cluster.sendAcknowledged(batch);
    assertEquals(ErrorCode.STALE_EPOCH, cluster.sendRejected(prefix));
    assertEventsOfTwoRoundJob(jobId);
  }

  private void assertEventsOfTwoRoundJob(long jobId) {
    assertEquals(
        List.of(
            "SUBMITTED",
            "DRIVER_ASSIGNED",
            "ACCEPTED",
            "ROUND_COMMITTED",
            "ROUND_COMMITTED",
            "SUCCEEDED"),
        cluster.catalog.getJob(jobId).events().stream().map(JobEvent::type).toList());
  }

  @Test
  void appliesRepeatedDriverRequestsOnce() {
    long jobId = cluster.submitJob("");
    JobLease lease = cluster.assignments.getFirst().lease();
    assertEquals(new JobLease(jobId, 1), lease);
    assertEquals(7, cluster.assignments.getFirst().algorithmVersion());
    assertEquals(ErrorCode.INTERNAL_ERROR, cluster.sendRejected(createPublication(lease, "a")));
    for (Message request :
        List.of(
            createAcceptance(lease),
            createCommit(lease, 0),
            createCommit(lease, 1),
            createPublication(lease, "a", "b", "c"))) {
      assertNull(cluster.getStatus(jobId).result());
      assertNull(cluster.findRetirement(jobId));
      assertEquals(ErrorCode.INTERNAL_ERROR, cluster.sendRejected(createCommit(lease, 3)));
      cluster.sendAcknowledged(request);
      cluster.sendAcknowledged(request);
    }
    assertEventsOfTwoRoundJob(jobId);
    assertEquals(1, cluster.findRetirement(jobId).lastEpoch());
    assertEquals(List.of(9L), cluster.findRetirement(jobId).retainedBlockIds().decodeIds());
    assertNull(cluster.findRetirement(jobId + 1), "a job that a later leader may have created");
    assertNull(cluster.catalog.findRetirement(new MembershipMessage.HeldJob(jobId, 1, 0)));
  }

  @Test
  void successorResumesFromTheLastCommitAndFencesThePausedDriver() {
    long jobId = cluster.submitJob("");
    JobLease staleLease = cluster.getLease(jobId);
    cluster.sendAcknowledged(createAcceptance(staleLease));
    cluster.sendAcknowledged(createCommit(staleLease, 0));
    LeaderHarness.FakeWorker host = cluster.getDriverHost(jobId);
    host.state = LeaderHarness.ProcessState.PAUSED;
    cluster.advanceTime(2_000);

    assertEquals(2, cluster.assignments.getLast().lease().epoch());
    assertEquals(2, cluster.assignments.getLast().manifests().size());
    assertEquals(ErrorCode.STALE_EPOCH, cluster.sendRejected(createCommit(staleLease, 1)));
    assertEquals(ErrorCode.STALE_EPOCH, cluster.sendRejected(createPublication(staleLease, "a")));
    host.state = LeaderHarness.ProcessState.RUNNING;
    cluster.advanceTime(100);
    assertEquals(Set.of(), host.leases);
    assertFalse(cluster.getWorkerStates().contains("DOWN"));
  }

  @Test
  void replacesADriverThatIsMissingFromHeartbeats() {
    long jobId = cluster.submitJob("");
    cluster.getDriverHost(jobId).leases.clear();
    cluster.advanceTime(1_000);
    assertEquals(2, cluster.getLease(jobId).epoch());
  }

  @Test
  void failsAJobWhoseDriversNeverStart() {
    long jobId = cluster.submitJob("");
    cluster.sendAcknowledged(createAcceptance(cluster.getLease(jobId)));
    cluster.workers.values().forEach(worker -> worker.rejectingDrivers = true);
    cluster.getDriverHost(jobId).leases.clear();
    cluster.advanceTime(100_000);
    assertEquals(JobState.FAILED, cluster.getStatus(jobId).state());
    assertEquals(ErrorCode.DRIVER_FAILED, cluster.getStatus(jobId).reason().code());
    assertTrue(cluster.getStatus(jobId).reason().message().contains("injected failure"));
  }

  @ParameterizedTest
  @CsvSource({"true, RUNNING", "false, FAILED"})
  void countsOnlyUnannouncedRestartsOfADriversHost(boolean announced, JobState expectedState) {
    long jobId = cluster.submitJob("");
    cluster.sendAcknowledged(createAcceptance(cluster.getLease(jobId)));
    for (int restartCount = 0; restartCount < DriverSupervisor.MAX_ATTEMPT_COUNT; restartCount++) {
      if (announced) {
        cluster.sendAcknowledged(new CatalogMessage.ResetAttempts(cluster.getLease(jobId)));
      }
      cluster.startWorker(cluster.getDriverHost(jobId).info.id());
      cluster.advanceTime(500);
    }
    assertEquals(expectedState, cluster.getStatus(jobId).state());
  }

  @Test
  void changeOfLimitsFencesTheCommitsOfThePreviousPlan() {
    JobLease lease = cluster.getLease(cluster.submitJob(""));
    var acceptance = (CatalogMessage.AcceptJob) createAcceptance(lease);
    cluster.sendAcknowledged(acceptance);
    cluster.sendAcknowledged(
        new CatalogMessage.ChangeLimits(lease, acceptance.manifest(), acceptance.plan(), 1, false));
    assertEquals(ErrorCode.STALE_EPOCH, cluster.sendRejected(createPublication(lease, "a")));
  }

  @Test
  void repeatedReportOfOneDriverErrorCountsOnce() {
    long jobId = cluster.submitJob("");
    Reason reason = new Reason(ErrorCode.INTERNAL_ERROR, "exception");
    for (int index = 0; index < 3; index++) {
      cluster.sendAcknowledged(
          new CatalogMessage.FailJob(cluster.getLease(jobId), reason, JobCounters.ZERO, true));
    }
    assertEquals(JobState.LOADING, cluster.getStatus(jobId).state());
  }

  @Test
  void explainsAJobThatWasCancelledWithoutADriverAsQueueing() {
    LeaderHarness cluster = new LeaderHarness();
    long jobId = cluster.submitJob("");
    cluster.advanceTime(5_000);

    cluster.commitRecord(new CatalogRecord.EndJob(jobId, new Reason(ErrorCode.CANCELLED, "")));

    assertEquals(
        List.of(JobExplanation.Activity.QUEUEING),
        cluster.catalog.getJob(jobId).explainTime(0).steps().stream()
            .map(JobExplanation.Step::activity)
            .toList());
  }

  @Test
  void cancellationEndsTheLease() {
    long jobId = cluster.submitJob("");
    JobLease lease = cluster.getLease(jobId);
    cluster.sendAcknowledged(createAcceptance(lease));
    cluster.commitRecord(new CatalogRecord.EndJob(jobId, new Reason(ErrorCode.CANCELLED, "")));
    assertEquals(ErrorCode.STALE_EPOCH, cluster.sendRejected(createPublication(lease, "a")));
    assertEquals(JobState.CANCELLED, cluster.getStatus(jobId).state());
    assertEquals(List.of(), cluster.findRetirement(jobId).retainedBlockIds().decodeIds());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'max_rounds': 0,",
        "'max_input_fraction': 0.6,",
        "'timeout_seconds': -1,",
        "'task_memory_bytes': 0,"
      })
  void refusesInvalidOptionsWithoutADriver(String members) {
    assertEquals(JobState.REFUSED, cluster.getStatus(cluster.submitJob(members)).state());
    assertEquals(List.of(), cluster.assignments);
  }

  @Test
  void givesAFreeDriverSlotToTheHighestPriority() {
    long queuedId;
    do {
      queuedId = cluster.submitJob("");
    } while (cluster.getStatus(queuedId).progress().waitingFor() == null);
    long urgentId = cluster.submitJob("'priority': 1,");
    cluster.commitRecord(new CatalogRecord.EndJob(1, new Reason(ErrorCode.CANCELLED, "")));
    cluster.advanceTime(200);
    assertEquals(urgentId, cluster.assignments.getLast().lease().jobId());
    assertEquals("a free driver slot", cluster.getStatus(queuedId).progress().waitingFor());
  }

  @Test
  void timeoutAndRetentionIgnoreClockJumpsAndSurviveFailover() throws IOException {
    long finishedId = cluster.runJob("a", "b", "c");
    long jobId = cluster.submitJob("'timeout_seconds': 100,");
    cluster.sendAcknowledged(createAcceptance(cluster.getLease(jobId)));
    cluster.wallClockOffsetMillis = Duration.ofDays(365).toMillis();
    cluster.advanceTime(90_000);
    assertEquals(JobState.RUNNING, cluster.getStatus(jobId).state());
    cluster.failOver();
    cluster.advanceTime(50_000);
    assertEquals(ErrorCode.JOB_TIMEOUT, cluster.getStatus(jobId).reason().code());
    assertNotNull(cluster.getStatus(finishedId).result());
    cluster.advanceTime(LeaderHarness.SETTINGS.initialSettings().retentionMillis());
    assertTrue(cluster.catalog.getJobs().isEmpty());
    assertEquals(List.of(), cluster.findRetirement(finishedId).retainedBlockIds().decodeIds());
    assertEquals(jobId + 1, cluster.submitJob(""));
  }

  @Test
  void deletesTheOldestJobsBeyondTheRetainedCount() {
    IntStream.range(0, 5).forEach(_ -> cluster.runJob("a", "b", "c"));
    cluster.advanceTime(30_000);
    assertEquals(5, cluster.catalog.getJobs().size());
    cluster.advanceTime(31_000);
    assertEquals(
        List.of(3L, 4L, 5L), cluster.catalog.getJobs().stream().map(JobEntry::id).toList());
  }

  @Test
  void refusedSubmissionsEvictNoResult() {
    long resultId = cluster.runJob("a", "b", "c");
    IntStream.range(0, JobExpiry.MAX_UNSUCCESSFUL_JOBS + 10)
        .forEach(_ -> cluster.submitJob("'max_rounds': 0,"));
    cluster.advanceTime(61_000);

    assertNotNull(cluster.getStatus(resultId).result());
    assertEquals(JobExpiry.MAX_UNSUCCESSFUL_JOBS + 1, cluster.catalog.getJobs().size());
  }

  @Test
  void resumesEveryAcceptedJobAfterARestartWithAllDriverSlotsInUse() throws IOException {
    List<Long> jobIds = IntStream.range(0, 64).mapToObj(_ -> cluster.submitJob("")).toList();
    jobIds.forEach(jobId -> cluster.sendAcknowledged(createAcceptance(cluster.getLease(jobId))));
    IntStream.range(0, 64).forEach(_ -> cluster.submitJob("'priority': 1,"));
    cluster.failOver();
    List.of("a", "b", "c", "d").forEach(cluster::startWorker);
    cluster.advanceTime(200);

    jobIds.forEach(
        jobId -> assertTrue(cluster.getDriverHost(jobId).leases.contains(new JobLease(jobId, 2))));
  }

  @Test
  void jobsThatWaitForDiskSpaceDoNotBlockTheJobsThatHoldIt() {
    long acceptedId = cluster.submitJob("");
    cluster.sendAcknowledged(createAcceptance(cluster.getLease(acceptedId)));
    long loadingId = cluster.submitJob("");
    cluster.sendAcknowledged(
        new CatalogMessage.ReserveDisk(cluster.getLease(loadingId), 0, 1L << 31, 0));
    IntStream.range(0, 100).forEach(_ -> cluster.submitJob("'priority': 1,"));
    cluster.getDriverHost(acceptedId).state = LeaderHarness.ProcessState.KILLED;
    cluster.getDriverHost(loadingId).state = LeaderHarness.ProcessState.KILLED;
    cluster.advanceTime(2_000);

    assertTrue(cluster.getDriverHost(acceptedId).leases.contains(new JobLease(acceptedId, 2)));
    assertEquals("a free driver slot", cluster.getStatus(loadingId).progress().waitingFor());
    assertEquals(0, cluster.catalog.getJob(loadingId).driver().diskBytes());
  }

  @Test
  void rejectsAnotherFormatVersion() {
    byte[] bytes = CatalogFormat.encodeValue(CatalogRecord.class, new CatalogRecord.AdvanceClock());
    bytes[0]++;
    assertEquals(
        ErrorCode.INCOMPATIBLE_VERSION,
        assertThrows(
                WinnowException.class, () -> CatalogFormat.decodeValue(CatalogRecord.class, bytes))
            .getCode());
  }
}
