package com.bilwater.winnow.server.coordinator.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.leader.LeaderHarness.ProcessState;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c");

  @Test
  void declaresAKilledWorkerDownAtOnceAndAPausedOneAfterTheTimeout() {
    cluster.workers.get("a").state = ProcessState.KILLED;
    cluster.workers.get("b").state = ProcessState.PAUSED;
    long version = cluster.catalog.getWorkers().getVersion();
    cluster.advanceTime(1_000);
    var reply =
        (MembershipMessage.HeartbeatReply)
            cluster.sendRequest(
                CoordinatorFixtures.createHeartbeat(
                    cluster.workers.get("c").info, version, List.of()));
    assertEquals(
        List.of("a DOWN"),
        reply.view().changedWorkers().stream()
            .map(worker -> worker.id() + " " + worker.state())
            .toList());
    assertEquals(List.of("b"), reply.view().suspectWorkerIds());
    assertEquals(List.of("c"), reply.view().idleWorkerIds());
    assertEquals(List.of("b:1", "a:1"), reply.suspectAddresses());
    cluster.advanceTime(LeaderHarness.SETTINGS.initialSettings().workerTimeoutMillis());
    assertEquals(List.of("DOWN", "DOWN", "UP"), cluster.getWorkerStates());
  }

  @Test
  void registrationReturnsTheLeasesOfJobsWhoseDriverWasReplaced() {
    long jobId = cluster.submitJob("");
    cluster.advanceTime(200);
    var registration = CoordinatorFixtures.createRegistration("d", 99, "d:1");
    assertEquals(new MembershipMessage.Registered(List.of()), cluster.sendRequest(registration));

    cluster.getDriverHost(jobId).state = ProcessState.KILLED;
    cluster.advanceTime(1_000);

    assertEquals(2, cluster.getLease(jobId).epoch());
    assertEquals(
        new MembershipMessage.Registered(List.of(cluster.getLease(jobId))),
        cluster.sendRequest(CoordinatorFixtures.createRegistration("e", 100, "e:1")));
  }

  @Test
  void addressOfADownWorkerIsNotSuspectOnceAnotherWorkerHasIt() {
    cluster.workers.get("a").state = ProcessState.KILLED;
    cluster.advanceTime(1_000);
    assertEquals(List.of("a:1"), cluster.catalog.getWorkers().getDownAddresses());

    cluster.sendAcknowledged(CoordinatorFixtures.createRegistration("replacement", 99, "a:1"));

    assertEquals(List.of(), cluster.catalog.getWorkers().getDownAddresses());
  }

  @Test
  void largeFleetSendsFewerHeartbeatsExceptFromHostsOfDrivers() {
    LeaderHarness fleet =
        new LeaderHarness(
            IntStream.range(0, 2_000).mapToObj(index -> "worker-" + index).toArray(String[]::new));
    long jobId = fleet.submitJob("");
    LeaderHarness.FakeWorker host = fleet.getDriverHost(jobId);

    LeaderHarness.FakeWorker other =
        fleet.workers.values().stream().filter(worker -> !worker.equals(host)).findAny().get();

    assertEquals(1_000, requestIntervalMillis(fleet, host, host.leases));
    assertEquals(1_000, requestIntervalMillis(fleet, host, List.of()));
    assertEquals(4_000, requestIntervalMillis(fleet, other, List.of()));
  }

  private static int requestIntervalMillis(
      LeaderHarness fleet, LeaderHarness.FakeWorker worker, Collection<JobLease> leases) {
    var reply = fleet.sendRequest(CoordinatorFixtures.createHeartbeat(worker.info, null, leases));
    return ((MembershipMessage.HeartbeatReply) reply).intervalMillis();
  }

  @Test
  void spreadsDriversOverHostNames() {
    LeaderHarness sharedHosts = new LeaderHarness();
    IntStream.range(0, 32)
        .forEach(index -> sharedHosts.startWorker("worker-" + index, index / 4 + ":" + index));
    sharedHosts.advanceTime(100);

    long hostCount =
        IntStream.range(0, 8)
            .mapToObj(
                _ ->
                    sharedHosts
                        .getDriverHost(sharedHosts.submitJob(""))
                        .info
                        .address()
                        .split(":", 2)[0])
            .distinct()
            .count();

    assertEquals(8, hostCount);
  }

  @Test
  void extendsTheTimeoutUpToALimitWhileWorkersKeepJoining() {
    cluster.workers.get("a").state = ProcessState.PAUSED;
    for (int index = 0; index < 12; index++) {
      assertEquals("UP", cluster.getWorkerStates().getFirst());
      cluster.startWorker("new-" + index);
      cluster.advanceTime(5_100);
    }
    assertEquals("DOWN", cluster.getWorkerStates().getFirst());
  }

  @Test
  void newLeaderOfALargeFleetDeclaresALostWorkerDownAfterTheTimeout() throws IOException {
    LeaderHarness fleet =
        new LeaderHarness(
            IntStream.range(0, 1_000).mapToObj(Integer::toString).toArray(String[]::new));
    fleet.workers.get("0").state = ProcessState.PAUSED;
    fleet.failOver();
    fleet.advanceTime(LeaderHarness.SETTINGS.initialSettings().workerTimeoutMillis() + 1_000);
    assertEquals(List.of("0:1"), fleet.catalog.getWorkers().getDownAddresses());
  }

  @Test
  void failoverAndLeaderPauseAppendNoRecord() throws IOException {
    cluster.submitJob("");
    cluster.advanceTime(1_000);
    cluster.records.clear();
    cluster.timeMillis += 20_000;
    cluster.advanceTime(1_000);
    cluster.timeMillis += 20_000;
    cluster.failOver();
    cluster.advanceTime(20_000);
    assertEquals(List.of(), cluster.records);
    assertEquals(1, cluster.assignments.size());
  }

  @Test
  void restartMovesDriversAndRejectsTheOldProcess() {
    long jobId = cluster.submitJob("");
    WorkerInfo oldProcess = cluster.getDriverHost(jobId).info;
    cluster.startWorker(oldProcess.id());
    cluster.advanceTime(100);
    assertEquals(2, cluster.getLease(jobId).epoch());
    assertEquals(
        ErrorCode.STALE_EPOCH,
        cluster.sendRejected(CoordinatorFixtures.createHeartbeat(oldProcess, null, List.of())));
  }

  @Test
  void workerThatSendsHeartbeatsButAcceptsNoRequestsHostsNoDriver() {
    long jobId = cluster.submitJob("");
    cluster.advanceTime(100);
    LeaderHarness.FakeWorker host = cluster.getDriverHost(jobId);
    host.unreachable = true;
    cluster.advanceTime(LeaderHarness.SETTINGS.initialSettings().workerTimeoutMillis());
    assertEquals(2, cluster.getLease(jobId).epoch());
    IntStream.range(0, 3)
        .forEach(_ -> assertNotEquals(host, cluster.getDriverHost(cluster.submitJob(""))));

    host.unreachable = false;
    cluster.advanceTime(2_000);
    assertEquals(host, cluster.getDriverHost(cluster.submitJob("")));
  }

  @Test
  void rejectsAnotherMajorVersionAndADuplicateId() {
    var duplicate = CoordinatorFixtures.createRegistration("a", 99, "other:1");
    assertEquals(ErrorCode.CLUSTER_UNAVAILABLE, cluster.sendRejected(duplicate));
    assertEquals(
        ErrorCode.INCOMPATIBLE_VERSION,
        cluster.sendRejected(
            new MembershipMessage.RegisterWorker(
                duplicate.worker(), "999.0.0", 1, 1, "", 0, 0, 0)));
  }

  @Test
  void admitsAWorkerThatRestartsOnAnotherPortButNoClone() {
    var original = cluster.catalog.getWorkers().findWorker("a").registration();
    var moved = CoordinatorFixtures.createRegistration("a", 99, "a:2");
    var clone =
        new MembershipMessage.RegisterWorker(
            moved.worker(), moved.version(), 1, 1, original.dataDirectory(), 0, 0, 0);
    assertEquals(ErrorCode.CLUSTER_UNAVAILABLE, cluster.sendRejected(clone));

    cluster.workers.get("a").state = ProcessState.KILLED;
    cluster.sendAcknowledged(clone);
  }

  @Test
  void clonesWithOneAddressDoNotKeepReplacingEachOther() {
    var original = cluster.catalog.getWorkers().findWorker("a").registration();
    cluster.startWorker("a");

    assertEquals(ErrorCode.CLUSTER_UNAVAILABLE, cluster.sendRejected(original));
  }

  @Test
  void drainEndsOnlyAfterResultsMoveAndEarlierJobsFinish() {
    long resultId = cluster.runJob("a", "b", "c");
    long runningId = cluster.submitJob("");
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    cluster.startWorker("a");
    cluster.advanceTime(200);
    assertEquals(1, cluster.leader.getFleet().countUnderReplicatedBlocks());
    assertEquals(List.of("b", "c"), cluster.catalog.getResult(resultId).holderIds());
    assertEquals(List.of("DRAINING", "UP", "UP"), cluster.getWorkerStates());
    IntStream.range(0, 4)
        .forEach(_ -> assertNotEquals("a", cluster.getDriverHost(cluster.submitJob("")).info.id()));
    cluster.commitRecord(new CatalogRecord.EndJob(runningId, new Reason(ErrorCode.CANCELLED, "")));
    assertEquals(List.of("DRAINED", "UP", "UP"), cluster.getWorkerStates());

    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.REMOVED));
    assertEquals(
        WorkerInfo.State.REMOVED, cluster.catalog.getWorkers().findWorker("a").getInfo().state());
    var removal =
        (MembershipMessage.Removed)
            cluster.sendRequest(cluster.catalog.getWorkers().findWorker("a").registration());
    assertEquals(ErrorCode.CLUSTER_UNAVAILABLE, removal.reason().code());
    assertEquals(List.of("UP", "UP"), cluster.getWorkerStates());
    assertEquals(0, cluster.leader.getFleet().countUnderReplicatedBlocks());
    cluster.startWorker("a");
    assertEquals(List.of("UP", "UP", "UP"), cluster.getWorkerStates());
  }

  @Test
  void refusesAJobIfNoWorkerAcceptsRequests() {
    cluster.workers.values().forEach(worker -> worker.unreachable = true);
    long jobId = cluster.submitJob("");
    cluster.advanceTime(100_000);
    assertEquals(
        "a worker that accepts requests from the leading coordinator",
        cluster.getStatus(jobId).progress().waitingFor());
    cluster.advanceTime(100_000);
    assertEquals(ErrorCode.INSUFFICIENT_WORKERS, cluster.getStatus(jobId).reason().code());
  }

  @ParameterizedTest
  @ValueSource(longs = {7_000, 70_000})
  void refusesAJobWithoutWorkersDespiteRepeatedFailovers(long termMillis) throws IOException {
    LeaderHarness emptyCluster = new LeaderHarness();
    long jobId = emptyCluster.submitJob("");

    for (long elapsedMillis = 0; elapsedMillis < 280_000; elapsedMillis += termMillis) {
      emptyCluster.advanceTime(termMillis);
      emptyCluster.failOver();
    }

    assertEquals(JobState.REFUSED, emptyCluster.getStatus(jobId).state());
    assertEquals(ErrorCode.INSUFFICIENT_WORKERS, emptyCluster.getStatus(jobId).reason().code());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesTheTimeoutOfUnreachableWorkersUntilOneAnswers(boolean answering)
      throws IOException {
    LeaderHarness isolatedCluster = new LeaderHarness("a");
    isolatedCluster.workers.get("a").unreachable = true;
    long jobId = isolatedCluster.submitJob("");

    for (int term = 0; term < 5; term++) {
      isolatedCluster.workers.get("a").unreachable = true;
      isolatedCluster.advanceTime(57_000);
      isolatedCluster.failOver();
      isolatedCluster.workers.get("a").unreachable = !answering;
      isolatedCluster.advanceTime(3_000);
    }

    assertEquals(
        answering ? JobState.LOADING : JobState.REFUSED, isolatedCluster.getStatus(jobId).state());
    if (!answering) {
      assertEquals(
          ErrorCode.INSUFFICIENT_WORKERS, isolatedCluster.getStatus(jobId).reason().code());
    }
  }

  @Test
  void refusesAJobWithoutReachableWorkersDespiteShortTerms() throws IOException {
    LeaderHarness isolatedCluster = new LeaderHarness("a", "b");
    isolatedCluster.workers.values().forEach(worker -> worker.unreachable = true);
    long jobId = isolatedCluster.submitJob("");

    // The harness fails a probe at once, where a real one takes 5 s.
    for (int term = 0; term < 300; term++) {
      isolatedCluster.advanceTime(1_000);
      isolatedCluster.failOver();
    }

    assertEquals(JobState.REFUSED, isolatedCluster.getStatus(jobId).state());
  }

  @Test
  void startsDriversWithTheMinimumWorkerTimeout() {
    LeaderHarness harness = new LeaderHarness("a");
    harness.commitRecord(
        new CatalogRecord.ConfigureCluster(new SettingsOverrides(null, null, null, 1L)));
    assertEquals(1, harness.catalog.getSettings().workerTimeoutMillis());

    long jobId = harness.submitJob("");
    harness.advanceTime(130_000);

    assertEquals(JobState.LOADING, harness.getStatus(jobId).state());
    assertEquals(1, harness.assignments.size());
  }

  @Test
  void forgetsAnAbsenceOfWorkersThatEndedBeforeAFailover() throws IOException {
    LeaderHarness lateCluster = new LeaderHarness();
    long jobId = lateCluster.submitJob("");
    lateCluster.advanceTime(100_000);
    lateCluster.startWorker("a");
    lateCluster.advanceTime(1_000);
    lateCluster.workers.remove("a");
    lateCluster.commitRecord(
        new CatalogRecord.MarkWorkerDown(lateCluster.catalog.getJob(jobId).driver().host()));

    lateCluster.failOver();
    lateCluster.advanceTime(100_000);

    assertEquals(JobState.LOADING, lateCluster.getStatus(jobId).state());
  }

  @Test
  void refusesAJobIfNoWorkerComesUp() {
    LeaderHarness emptyCluster = new LeaderHarness();
    long jobId = emptyCluster.submitJob("");
    emptyCluster.advanceTime(100_000);
    assertEquals("a worker that is up", emptyCluster.getStatus(jobId).progress().waitingFor());
    emptyCluster.advanceTime(30_000);
    assertEquals(ErrorCode.INSUFFICIENT_WORKERS, emptyCluster.getStatus(jobId).reason().code());
  }
}
