package com.bilwater.winnow.server.coordinator.repair;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.leader.FakeBlockStore;
import com.bilwater.winnow.server.coordinator.leader.Leader;
import com.bilwater.winnow.server.coordinator.leader.LeaderHarness;
import com.bilwater.winnow.server.coordinator.leader.LeaderHarness.ProcessState;
import com.bilwater.winnow.server.policy.Timeouts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultRepairTest {
  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c", "d");
  private final long jobId = cluster.runJob("a", "b", "c");

  @Test
  void countsNoReplicaOfARestartedHolderUntilItIsRestored() {
    long otherId = cluster.runJob("b", "c", "d");
    getStore("a").blocksByJobId.clear();
    cluster.startWorker("a");
    assertEquals(1, countUnderReplicatedBlocks());

    cluster.advanceTime(100);
    assertEquals(0, countUnderReplicatedBlocks());
    assertReplicaCount(3);
    assertEquals(1, cluster.getLease(otherId).epoch());
  }

  @Test
  void verifiesTheRemainingReplicasWhenAHolderDrains() {
    getStore("b").corruptJobIds.add(jobId);
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    assertEquals("DRAINING", cluster.getWorkerStates().getFirst());

    cluster.advanceTime(100);
    assertEquals("DRAINED", cluster.getWorkerStates().getFirst());
    assertEquals(List.of("b", "c", "d"), cluster.catalog.getResult(jobId).holderIds());
    assertEquals(List.of("a", "b", "c", "d"), listIntactHolders());
  }

  @Test
  void deletesTheSurplusReplicaOfAWorkerThatReturns() {
    killWorkers("a");
    cluster.startWorker("a");
    cluster.advanceTime(2_000);

    assertEquals(List.of("b", "c", "d"), listIntactHolders());
    assertReplicaCount(3);
  }

  @Test
  void keepsTheReturningReplicaIfTheListedOnesAreCorrupt() {
    killWorkers("a");
    List.of("b", "c", "d").forEach(workerId -> getStore(workerId).corruptJobIds.add(jobId));
    cluster.startWorker("a");
    cluster.advanceTime(2_000);

    assertReplicaCount(3);
    assertNull(cluster.getStatus(jobId).reason());
  }

  @Test
  void findsAReplicaOutsideTheManifestBeforeReportingALoss() {
    killWorkers("a", "b", "c");
    assertEquals(List.of("a", "b", "c"), cluster.catalog.getResult(jobId).holderIds());

    getStore("d").blocksByJobId.putAll(getStore("a").blocksByJobId);
    cluster.advanceTime(2_000);

    assertEquals(List.of("d"), cluster.catalog.getResult(jobId).holderIds());
    assertNull(cluster.getStatus(jobId).reason());
  }

  @Test
  void findsAReplicaOutsideTheManifestIfAllHoldersAreRemoved() throws IOException {
    List<Reason> losses = recordLosses();
    killWorkers("a", "b", "c");
    getStore("d").blocksByJobId.putAll(getStore("a").blocksByJobId);
    cluster.commitRecord(
        new CatalogRecord.SetWorkerMode(List.of("a", "b", "c"), WorkerEntry.Mode.REMOVED));
    // The new leader repeats the repair before the first heartbeat of d.
    cluster.failOver();
    cluster.advanceTime(2_000);

    assertEquals(List.of(), losses);
    assertEquals(List.of("d"), cluster.catalog.getResult(jobId).holderIds());
  }

  @Test
  void findsAReplicaOutsideTheManifestIfEveryHolderLacksIt() {
    List<Reason> losses = recordLosses();
    getStore("d").blocksByJobId.putAll(getStore("a").blocksByJobId);
    List.of("a", "b", "c").forEach(workerId -> getStore(workerId).blocksByJobId.clear());
    cluster.startWorker("a");
    cluster.advanceTime(2_000);

    assertEquals(List.of(), losses);
    assertReplicaCount(3);
  }

  @Test
  void reportsAResultAsLostAtOnceIfEveryHolderLacksIt() {
    List.of("a", "b", "c").forEach(workerId -> getStore(workerId).blocksByJobId.clear());
    cluster.startWorker("a");
    cluster.advanceTime(100);

    assertEquals(JobState.SUCCEEDED, cluster.getStatus(jobId).state());
    assertEquals(ErrorCode.RESULT_LOST, cluster.getStatus(jobId).reason().code());
    assertEquals(1, countUnderReplicatedBlocks());
  }

  @Test
  void reportsNoLossAfterOneReadErrorOnEveryHolder() {
    List<String> holderIds = List.of("a", "b", "c");
    holderIds.forEach(workerId -> getStore(workerId).failingJobIds.add(jobId));
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    cluster.advanceTime(10_000);
    assertEquals(List.of(), listIntactHolders());
    assertNull(cluster.getStatus(jobId).reason());

    holderIds.forEach(workerId -> getStore(workerId).restoreUnreadableBlocks());
    cluster.advanceTime(Timeouts.RESTART_MILLIS);
    assertNull(cluster.getStatus(jobId).reason());
    assertEquals(List.of("b", "c", "d"), cluster.catalog.getResult(jobId).holderIds());
  }

  @Test
  void newLeaderNamesTheHoldersThatCannotReadALostBlock() throws IOException {
    List.of("a", "b", "c").forEach(workerId -> getStore(workerId).failingJobIds.add(jobId));
    cluster.leader.getAudit().startCheck();
    cluster.advanceTime(2 * Timeouts.RESTART_MILLIS);
    String expectedMessage = cluster.getStatus(jobId).reason().message();
    assertTrue(expectedMessage.contains("[a, b, c]"), expectedMessage);

    cluster.failOver();
    cluster.advanceTime(2 * Timeouts.RESTART_MILLIS);
    assertEquals(expectedMessage, cluster.getStatus(jobId).reason().message());
  }

  @Test
  void newLeaderDoesNotCallTheFilesOfStoppedHoldersAbsent() throws IOException {
    List.of("a", "b", "c").forEach(workerId -> getStore(workerId).failingJobIds.add(jobId));
    cluster.leader.getAudit().startCheck();
    cluster.advanceTime(2 * Timeouts.RESTART_MILLIS);
    killWorkers("a", "b", "c");

    cluster.failOver();
    cluster.advanceTime(2 * Timeouts.RESTART_MILLIS);

    String message = cluster.getStatus(jobId).reason().message();
    assertFalse(message.contains("absent or corrupt"), message);
    assertTrue(message.contains("restore any workers that are down"), message);

    getStore("a").restoreUnreadableBlocks();
    cluster.startWorker("a");
    cluster.advanceTime(2 * Timeouts.RESTART_MILLIS);
    assertNull(cluster.getStatus(jobId).reason());
  }

  @Test
  void namesTheUnreadableHoldersOfAReportedLossWhenTheyReturn() throws IOException {
    List.of("a", "b", "c").forEach(workerId -> getStore(workerId).failingJobIds.add(jobId));
    cluster.leader.getAudit().startCheck();
    cluster.advanceTime(2 * Timeouts.RESTART_MILLIS);
    killWorkers("a", "b", "c");
    cluster.failOver();
    cluster.advanceTime(2 * Timeouts.RESTART_MILLIS);
    assertTrue(cluster.getStatus(jobId).reason().message().startsWith("No worker that answers"));

    cluster.failOver();
    List.of("a", "b", "c").forEach(cluster::startWorker);
    cluster.advanceTime(Timeouts.RESTART_MILLIS / 2);

    String message = cluster.getStatus(jobId).reason().message();
    assertTrue(message.contains("[a, b, c]"), message);
  }

  @Test
  void drainsAWorkerOnlyAfterItsUnreadableLastReplicaIsCopied() {
    getStore("a").failingJobIds.add(jobId);
    List.of("b", "c").forEach(workerId -> getStore(workerId).blocksByJobId.clear());
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    cluster.advanceTime(2 * Timeouts.RESTART_MILLIS);
    assertEquals(ErrorCode.RESULT_LOST, cluster.getStatus(jobId).reason().code());
    assertEquals("DRAINING", cluster.getWorkerStates().getFirst());

    getStore("a").restoreUnreadableBlocks();
    cluster.advanceTime(2 * Timeouts.RESTART_MILLIS);
    assertEquals("DRAINED", cluster.getWorkerStates().getFirst());
    assertEquals(List.of("b", "c", "d"), cluster.catalog.getResult(jobId).holderIds());
  }

  @Test
  void refusesTheDownloadOfALostTableOnly() {
    JobLease lease = cluster.getLease(cluster.submitJob(""));
    CatalogMessage.PublishResult template =
        CoordinatorFixtures.createPublication(lease, "a", "b", "c");
    ResultManifest manifest = template.manifest();
    var table =
        new ResultManifest.Table(
            "lost", List.of(), List.of(new BlockSlice(9, 0, 5, List.of())), 5, "", 0, List.of());
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
    cluster.sendAcknowledged(
        new CatalogMessage.PublishResult(
            lease,
            new ResultManifest(
                List.of(manifest.tables().getFirst(), table),
                manifest.blocks(),
                manifest.metrics(),
                100),
            template.counters()));
    List.of("a", "b", "c").forEach(workerId -> getStore(workerId).blocksByJobId.clear());
    cluster.startWorker("a");
    cluster.advanceTime(100);

    assertDoesNotThrow(() -> cluster.catalog.requireTableAvailable(lease.jobId(), "result"));
    assertEquals(
        ErrorCode.RESULT_LOST,
        assertThrows(
                WinnowException.class,
                () -> cluster.catalog.requireTableAvailable(lease.jobId(), "lost"))
            .getCode());
  }

  @Test
  void resultsWithoutALiveHolderDelayNoOtherRepairAndRecoverWithOne() {
    cluster.startWorker("e");
    IntStream.range(0, 100).forEach(_ -> cluster.runJob("a", "b", "c"));
    long repairableId = cluster.runJob("a", "b", "d");
    killWorkers("a", "b", "c");
    assertEquals(List.of("d", "e"), cluster.catalog.getResult(repairableId).holderIds());
    assertNull(cluster.getStatus(jobId).reason());

    cluster.advanceTime(Timeouts.RESTART_MILLIS);
    assertEquals(ErrorCode.RESULT_LOST, cluster.getStatus(jobId).reason().code());
    assertEquals(List.of(9L), cluster.findRetirement(jobId).retainedBlockIds().decodeIds());

    cluster.startWorker("c");
    cluster.advanceTime(2_000);
    assertNull(cluster.getStatus(jobId).reason());
    assertEquals(0, countUnderReplicatedBlocks());
  }

  @Test
  void drainsAWorkerOnlyAfterItsUnlistedLastReplicaIsCopied() {
    killWorkers("a", "b", "d");
    assertEquals(List.of("c"), cluster.catalog.getResult(jobId).holderIds());
    killWorkers("c");
    List.of("a", "e", "f").forEach(cluster::startWorker);
    cluster.workers.get("a").unreachable = true;
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    cluster.advanceTime(2_000);
    assertEquals("DRAINING", cluster.getWorkerStates().getFirst());

    cluster.workers.get("a").unreachable = false;
    cluster.advanceTime(5_000);
    assertEquals("DRAINED", cluster.getWorkerStates().getFirst());
    assertEquals(List.of("e", "f"), cluster.catalog.getResult(jobId).holderIds());
  }

  @Test
  void lostResultDoesNotBlockTheDrainOfAnotherWorker() {
    killWorkers("a", "b", "c");
    cluster.advanceTime(10 * Timeouts.RESTART_MILLIS);
    assertEquals(ErrorCode.RESULT_LOST, cluster.getStatus(jobId).reason().code());

    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("d"), WorkerEntry.Mode.DRAINING));
    cluster.advanceTime(2_000);
    assertEquals("DRAINED", cluster.getWorkerStates().getLast());
  }

  @Test
  void newLeaderRepeatsAnUnfinishedRepair() throws IOException {
    getStore("a").blocksByJobId.clear();
    cluster.commitRecord(new CatalogRecord.StartRepair(new JobLease(jobId, 2)));
    cluster.failOver();
    assertEquals(1, countUnderReplicatedBlocks());

    cluster.advanceTime(100);
    assertEquals(3, cluster.getLease(jobId).epoch());
    assertReplicaCount(3);
  }

  @Test
  void repairsAResultWhoseHolderRestartedJustBeforePublication() {
    JobLease lease = cluster.getLease(cluster.submitJob(""));
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
    cluster.startWorker("d");
    cluster.sendAcknowledged(CoordinatorFixtures.createPublication(lease, "b", "c", "d"));
    getStore("d").blocksByJobId.clear();
    cluster.advanceTime(100);

    assertEquals(
        3,
        cluster.workers.values().stream()
            .filter(worker -> worker.store.hasIntactReplica(lease.jobId()))
            .count());
  }

  @Test
  void repairsAResultWhoseDriverMissedAWorkerThatJoinedJustBeforeAcceptance() {
    JobLease lease = cluster.getLease(cluster.submitJob(""));
    cluster.startWorker("d");
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
    cluster.sendAcknowledged(CoordinatorFixtures.createPublication(lease, "b", "c"));
    cluster.advanceTime(100);

    assertEquals(3, cluster.catalog.getResult(lease.jobId()).minReplicaCount());
  }

  @Test
  void repeatsARepairWhoseNewHolderRestartedJustBeforeItsCommit() {
    JobLease lease = new JobLease(jobId, 2);
    cluster.commitRecord(new CatalogRecord.StartRepair(lease));
    cluster.startWorker("d");
    ResultManifest manifest =
        CoordinatorFixtures.createPublication(lease, "b", "c", "d").manifest();
    getStore("a").blocksByJobId.clear();
    cluster.commitRecord(new CatalogRecord.FinishRepair(lease, manifest.blocks(), null, true));
    assertEquals(List.of("b", "c", "d"), cluster.catalog.getResult(jobId).holderIds());
    assertEquals(List.of("b", "c"), listIntactHolders());

    cluster.advanceTime(100);
    assertReplicaCount(3);
  }

  @Test
  void repeatsARepairThatFoundNoTarget() {
    cluster.workers.get("d").unreachable = true;
    killWorkers("a");
    assertEquals(1, countUnderReplicatedBlocks());

    cluster.workers.get("d").unreachable = false;
    cluster.advanceTime(5_000);
    assertEquals(List.of("b", "c", "d"), cluster.catalog.getResult(jobId).holderIds());
  }

  @Test
  void activeJobsThrottleRepairsExceptThoseOfALastReplica() {
    List<Long> ordinaryIds =
        IntStream.range(0, 6).mapToObj(_ -> cluster.runJob("a", "c", "d")).toList();
    cluster.submitJob("");
    cluster.commitRecord(new CatalogRecord.RequestRepair(ordinaryIds));
    cluster.advanceTime(Leader.CHECK_INTERVAL_MILLIS);
    assertEquals(4, ordinaryIds.stream().filter(id -> cluster.getLease(id).epoch() > 1).count());

    List<Long> urgentIds = IntStream.range(0, 6).mapToObj(_ -> cluster.runJob("a")).toList();
    cluster.commitRecord(new CatalogRecord.RequestRepair(urgentIds));
    cluster.advanceTime(Leader.CHECK_INTERVAL_MILLIS);
    assertEquals(6, urgentIds.stream().filter(id -> cluster.getLease(id).epoch() > 1).count());
    assertEquals(1, cluster.getLease(ordinaryIds.getLast()).epoch());
  }

  @Test
  void checkRepairsCorruptReplicasAndListsLostResults() {
    long lostId = cluster.runJob("b", "c", "d");
    getStore("a").corruptJobIds.add(jobId);
    List.of("b", "c", "d").forEach(workerId -> getStore(workerId).corruptJobIds.add(lostId));
    ReplicaCheck started = cluster.leader.getAudit().startCheck();
    assertEquals(2, started.pendingResultCount());

    cluster.advanceTime(100);
    assertEquals(
        new ReplicaCheck(started.id(), 2, 0, 2, 4, List.of(), List.of(Long.toString(lostId))),
        cluster.leader.getAudit().getProgress());
    assertReplicaCount(3);
  }

  @Test
  void checkRepeatsARepairThatBeganBeforeIt() {
    ReplicaAudit audit = cluster.leader.getAudit();
    cluster.appendListener =
        record -> {
          if (record instanceof CatalogRecord.FinishRepair) {
            cluster.appendListener = _ -> {};
            getStore("a").blocksByJobId.clear();
            audit.startCheck();
          }
        };
    audit.startCheck();
    cluster.advanceTime(Leader.CHECK_INTERVAL_MILLIS);
    assertEquals(List.of("b", "c"), listIntactHolders());
    assertEquals(1, audit.getProgress().pendingResultCount());

    cluster.advanceTime(100);
    assertEquals(0, audit.getProgress().pendingResultCount());
    assertReplicaCount(3);
  }

  @Test
  void repeatedChecksStarveNoRepair() {
    List<Long> laterIds =
        IntStream.range(0, 12).mapToObj(_ -> cluster.runJob("b", "c", "d")).toList();
    cluster.submitJob("");
    cluster.leader.getAudit().startCheck();
    cluster.commitRecord(new CatalogRecord.RequestRepair(List.of(laterIds.getLast())));
    cluster.advanceTime(Leader.CHECK_INTERVAL_MILLIS);
    assertEquals(2, cluster.getLease(laterIds.getLast()).epoch());

    for (int checkCount = 0; checkCount < 4; checkCount++) {
      cluster.leader.getAudit().startCheck();
      cluster.advanceTime(Leader.CHECK_INTERVAL_MILLIS);
    }
    assertEquals(0, laterIds.stream().filter(id -> cluster.getLease(id).epoch() == 1).count());
  }

  @Test
  void drainWaitsForALaterJobThatStoredABlockOnTheWorker() {
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("d"), WorkerEntry.Mode.DRAINING));
    long laterId = cluster.submitJob("");
    cluster.advanceTime(100);
    assertEquals("DRAINED", cluster.getWorkerStates().getLast());

    getStore("d").blocksByJobId.put(laterId, getStore("a").blocksByJobId.get(jobId));
    cluster.advanceTime(100);
    assertEquals("DRAINING", cluster.getWorkerStates().getLast());
  }

  @Test
  void checkReplacesAForeignFile() {
    getStore("a").storeForeignFile(jobId);
    cluster.leader.getAudit().startCheck();
    cluster.advanceTime(100);

    assertReplicaCount(3);
    assertQuarantined("a");
  }

  @Test
  void checkWaitsForTheRepairOfAHolderThatHasRestartedSinceItWasRead() {
    cluster.leader.getAudit().startCheck();
    cluster.advanceTime(100);
    getStore("a").blocksByJobId.clear();
    cluster.startWorker("a");
    assertEquals(1, cluster.leader.getAudit().getProgress().pendingResultCount());

    cluster.advanceTime(2_000);
    assertEquals(0, cluster.leader.getAudit().getProgress().pendingResultCount());
    assertReplicaCount(3);
  }

  @Test
  void countsNoForeignFileOfARestartedHolder() {
    getStore("a").storeForeignFile(jobId);
    cluster.startWorker("a");
    cluster.advanceTime(100);

    assertReplicaCount(3);
    assertQuarantined("a");
  }

  @Test
  void copiesNoForeignFileBesideTheLastReplica() {
    getStore("a").storeForeignFile(jobId);
    killWorkers("b");

    assertEquals(List.of("a", "b", "c", "d"), listIntactHolders());
    assertEquals(List.of("a", "c", "d"), cluster.catalog.getResult(jobId).holderIds());
    assertQuarantined("a");
  }

  @Test
  void drainReplacesTheRemainingFileIfItIsForeign() {
    getStore("a").storeForeignFile(jobId);
    cluster.commitRecord(
        new CatalogRecord.SetWorkerMode(List.of("b", "c"), WorkerEntry.Mode.DRAINING));
    cluster.advanceTime(60_000);

    assertEquals(List.of("UP", "DRAINED", "DRAINED", "UP"), cluster.getWorkerStates());
    assertEquals(List.of("a", "b", "c", "d"), listIntactHolders());
    assertEquals(List.of("a", "d"), cluster.catalog.getResult(jobId).holderIds());
    assertQuarantined("a");
  }

  @Test
  void drainCopiesTheOnlyReplicaThatIsNotForeign() {
    List.of("a", "b").forEach(workerId -> getStore(workerId).storeForeignFile(jobId));
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("c"), WorkerEntry.Mode.DRAINING));
    cluster.advanceTime(60_000);

    assertEquals(List.of("UP", "UP", "DRAINED", "UP"), cluster.getWorkerStates());
    assertEquals(List.of("a", "b", "c", "d"), listIntactHolders());
    assertQuarantined("a", "b");
  }

  @Test
  void copiesAHealthyReplicaWithoutWaitingForADrainingHolder() {
    // The first read removes this entry.
    getStore("c").failingJobIds.add(jobId);
    cluster.workers.get("b").state = ProcessState.KILLED;
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("c"), WorkerEntry.Mode.DRAINING));
    cluster.advanceTime(60_000);

    assertTrue(getStore("d").hasIntactReplica(jobId));
    assertTrue(getStore("c").failingJobIds.contains(jobId), "The draining holder was read");
  }

  @Test
  void keepsAReturningReplicaThatDiffersFromAllListedOnes() {
    killWorkers("a");
    List.of("b", "c", "d").forEach(workerId -> getStore(workerId).storeForeignFile(jobId));
    cluster.startWorker("a");
    cluster.advanceTime(60_000);

    assertReplicaCount(3);
    assertQuarantined("b", "c", "d");
  }

  @Test
  void copiesNoForeignReplicaWhileAllOtherHoldersAreDown() {
    getStore("a").storeForeignFile(jobId);
    killWorkers("b", "c");
    cluster.advanceTime(Timeouts.RESTART_MILLIS);
    assertTrue(getStore("d").blocksByJobId.isEmpty());
    assertEquals(ErrorCode.RESULT_LOST, cluster.getStatus(jobId).reason().code());

    cluster.startWorker("b");
    cluster.advanceTime(2_000);
    assertNull(cluster.getStatus(jobId).reason());
    assertQuarantined("a");
  }

  /** Returns a list that receives the loss of every later repair that reports one. */
  private List<Reason> recordLosses() {
    List<Reason> losses = new ArrayList<>();
    cluster.appendListener =
        record -> {
          if (record instanceof CatalogRecord.FinishRepair repair && repair.loss() != null) {
            losses.add(repair.loss());
          }
        };
    return losses;
  }

  private void assertQuarantined(String... expectedWorkerIds) {
    assertEquals(
        List.of(expectedWorkerIds),
        cluster.workers.keySet().stream()
            .filter(workerId -> getStore(workerId).quarantinedByJobId.containsKey(jobId))
            .toList());
  }

  private void killWorkers(String... workerIds) {
    for (String workerId : workerIds) {
      cluster.workers.get(workerId).state = ProcessState.KILLED;
    }
    cluster.advanceTime(2_000);
  }

  private FakeBlockStore getStore(String workerId) {
    return cluster.workers.get(workerId).store;
  }

  private long countUnderReplicatedBlocks() {
    return cluster.leader.getFleet().countUnderReplicatedBlocks();
  }

  private List<String> listIntactHolders() {
    return cluster.workers.keySet().stream()
        .filter(workerId -> getStore(workerId).hasIntactReplica(jobId))
        .toList();
  }

  private void assertReplicaCount(int expectedCount) {
    assertEquals(expectedCount, listIntactHolders().size());
    assertEquals(listIntactHolders(), cluster.catalog.getResult(jobId).holderIds());
  }
}
