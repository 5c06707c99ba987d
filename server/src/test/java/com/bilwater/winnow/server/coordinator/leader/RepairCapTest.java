package com.bilwater.winnow.server.coordinator.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.StoppedWorker;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairCapTest {
  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c");
  private final FakeBlockStore neighborStore = new FakeBlockStore();

  @ParameterizedTest
  @ValueSource(longs = {9, 10})
  void avoidsTheMachineOfAStoppedWorkerWithoutARecordCount(long maxStoredRecords) {
    JobLease lease = publishResult(maxStoredRecords);
    cluster.workers.get("a").state = LeaderHarness.ProcessState.KILLED;
    cluster.advanceTime(2_000);
    assertEquals(List.of("b", "c"), cluster.catalog.getResult(lease.jobId()).holderIds());

    cluster.advanceTime(120_000);
    assertFalse(neighborStore.hasIntactReplica(lease.jobId()));

    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.REMOVED));
    cluster.advanceTime(120_000);
    assertEquals(List.of("b", "c", "d"), cluster.catalog.getResult(lease.jobId()).holderIds());
  }

  @ParameterizedTest
  @ValueSource(longs = {9, 10})
  void chargesAStoppedWorkerAtLeastTheWholeResult(long maxStoredRecords) {
    long incarnation = cluster.catalog.getWorkers().findWorker("a").getProcess().incarnation();
    long jobId = publishResult(maxStoredRecords, new StoppedWorker("a", incarnation, 0)).jobId();
    cluster.workers.get("a").state = LeaderHarness.ProcessState.KILLED;
    cluster.advanceTime(120_000);

    assertEquals(maxStoredRecords == 10, neighborStore.hasIntactReplica(jobId));
  }

  @ParameterizedTest
  @ValueSource(longs = {9, 10})
  void chargesAMachineForItsUnreadableFile(long maxStoredRecords) {
    long jobId = publishResult(maxStoredRecords).jobId();
    FakeBlockStore store = cluster.workers.get("a").store;
    store.unreadableByJobId.put(jobId, store.blocksByJobId.remove(jobId));
    cluster.startWorker("b");
    cluster.advanceTime(120_000);
    assertEquals(
        maxStoredRecords == 10 ? 3 : 2, cluster.catalog.getResult(jobId).holderIds().size());

    store.unreadableByJobId.clear();
    cluster.advanceTime(120_000);
    assertEquals(3, cluster.catalog.getResult(jobId).holderIds().size());
  }

  @ParameterizedTest
  @ValueSource(longs = {15, 16})
  void chargesAMachineForTheUncollectedInputOfItsStoppedWorker(long recordCount) {
    long incarnation = cluster.catalog.getWorkers().findWorker("a").getProcess().incarnation();
    long jobId = publishResult(20, new StoppedWorker("a", incarnation, recordCount)).jobId();
    cluster.workers.get("a").state = LeaderHarness.ProcessState.KILLED;
    cluster.advanceTime(120_000);

    assertEquals(
        recordCount == 15 ? List.of("b", "c", "d") : List.of("b", "c"),
        cluster.catalog.getResult(jobId).holderIds());
  }

  /** Adds worker "d" to the machine of "a", and publishes a result of 5 records. */
  private JobLease publishResult(long maxStoredRecords, StoppedWorker... stoppedWorkers) {
    var neighbor = CoordinatorFixtures.createRegistration("d", 100, "d:1", "a");
    cluster.workers.put("d", new LeaderHarness.FakeWorker(neighbor.worker(), neighborStore));
    cluster.sendAcknowledged(neighbor);
    JobLease lease = cluster.getLease(cluster.submitJob(""));
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
    cluster.sendAcknowledged(
        new CatalogMessage.RecordStoppedWorkers(lease, List.of(stoppedWorkers)));
    ResultManifest manifest =
        CoordinatorFixtures.createPublication(lease, "a", "b", "c").manifest();
    assertEquals(5, manifest.blocks().getFirst().block().recordCount());
    cluster.sendAcknowledged(
        new CatalogMessage.PublishResult(
            lease,
            new ResultManifest(
                manifest.tables(), manifest.blocks(), manifest.metrics(), maxStoredRecords),
            JobCounters.ZERO));
    return lease;
  }
}
