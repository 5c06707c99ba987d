package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.QuarantinePurge;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.repair.ReplicaAudit;
import com.bilwater.winnow.server.policy.Timeouts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A result that an earlier release has published without checksums. */
class ResultMigrationTest {
  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c", "d");
  private final long jobId = publishWithoutChecksums();

  private long publishWithoutChecksums() {
    JobLease lease = cluster.getLease(cluster.submitJob(""));
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
    ResultManifest manifest =
        CoordinatorFixtures.createPublication(lease, "a", "b", "c").manifest();
    ResultManifest.Replicas replicas = manifest.blocks().getFirst();
    replicas
        .workerIds()
        .forEach(workerId -> getStore(workerId).blocksByJobId.put(lease.jobId(), replicas.block()));
    var table =
        new ResultManifest.Table(
            "result", List.of(), List.of(new BlockSlice(9, 0, 5, List.of())), 5, "", 0, List.of());
    var stored =
        new ResultManifest.Replicas(
            replicas.block().withChecksum(BlockInfo.UNKNOWN_CHECKSUM), replicas.workerIds());
    cluster.commitRecord(
        new CatalogRecord.ApplyDriverRequest(
            new CatalogMessage.PublishResult(
                lease,
                new ResultManifest(List.of(table), List.of(stored), manifest.metrics(), 100),
                JobCounters.ZERO)));
    return lease.jobId();
  }

  @Test
  void logsTheChecksumsAndThenReplacesTheForeignFiles() {
    List.of("a", "b").forEach(workerId -> getStore(workerId).storeForeignFile(jobId));
    cluster.advanceTime(3_000);

    assertMigrated();
    assertThat(List.of("a", "b"))
        .allMatch(workerId -> getStore(workerId).quarantinedByJobId.containsKey(jobId));
  }

  @Test
  void newLeaderRepeatsAMigrationThatWasNotLogged() throws IOException {
    cluster.appendListener =
        record -> cluster.logUnavailable |= record instanceof CatalogRecord.StartRepair;
    cluster.advanceTime(1_500);
    assertThat(cluster.catalog.getJob(jobId).driver().host()).isNotNull();
    assertThat(cluster.catalog.getResult(jobId).needsMigration()).isTrue();

    cluster.appendListener = _ -> {};
    cluster.logUnavailable = false;
    cluster.failOver();
    cluster.advanceTime(3_000);
    assertMigrated();
  }

  @Test
  void changesNoFileAndDrainsNoHolderUntilAHolderReproducesTheDigest() {
    List.of("a", "b").forEach(workerId -> getStore(workerId).storeForeignFile(jobId));
    cluster.workers.get("c").state = LeaderHarness.ProcessState.KILLED;
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    cluster.leader.getAudit().startCheck();
    cluster.advanceTime(2 * Timeouts.RESTART_MILLIS);

    assertThatThrownBy(() -> cluster.catalog.requireTableAvailable(jobId, null))
        .hasFieldOrPropertyWithValue("code", ErrorCode.RESULT_LOST)
        .hasMessageContaining("do not reproduce the digest");
    assertThat(cluster.leader.getAudit().getProgress().lostJobIds()).hasSize(1);
    assertThat(cluster.getWorkerStates().getFirst()).isEqualTo("DRAINING");
    assertThat(List.of("a", "b", "c", "d"))
        .filteredOn(workerId -> getStore(workerId).blocksByJobId.containsKey(jobId))
        .containsExactly("a", "b", "c");

    cluster.startWorker("c");
    cluster.advanceTime(5_000);
    assertMigrated();
    assertThat(cluster.getWorkerStates().getFirst()).isEqualTo("DRAINED");
  }

  @Test
  void checkEndsOnlyAfterTheReplicasAreRead() {
    cluster.leader.getAudit().startCheck();
    cluster.advanceTime(Leader.CHECK_INTERVAL_MILLIS);
    assertThat(cluster.catalog.getResult(jobId).needsMigration()).isFalse();
    assertThat(cluster.leader.getAudit().getProgress().pendingResultCount()).isOne();

    cluster.advanceTime(3_000);
    assertThat(cluster.leader.getAudit().getProgress().verifiedReplicaCount()).isEqualTo(3);
  }

  @Test
  void migratesFirstWhatADownloadWaitsFor() {
    List<Long> jobIds = Stream.generate(this::publishWithoutChecksums).limit(40).toList();
    cluster.commitRecord(new CatalogRecord.RequestRepair(jobIds));
    cluster.sendRequest(new CatalogMessage.GetResult(jobIds.getLast()));
    cluster.advanceTime(Leader.CHECK_INTERVAL_MILLIS);

    assertThat(cluster.catalog.getResult(jobIds.getLast()).needsMigration()).isFalse();
    assertThat(cluster.catalog.getResult(jobIds.get(38)).needsMigration()).isTrue();
  }

  @Test
  void purgesTheQuarantinesOnlyAfterACleanCheck() {
    List<QuarantinePurge> purges = new ArrayList<>();
    ReplicaAudit audit = cluster.leader.getAudit();
    getStore("a").storeForeignFile(jobId);
    cluster.advanceTime(3_000);
    assertThatThrownBy(() -> audit.purgeQuarantines(purges::add))
        .hasMessageContaining("not from this leader");
    List.of("b", "c")
        .forEach(
            workerId -> cluster.workers.get(workerId).state = LeaderHarness.ProcessState.KILLED);
    audit.startCheck();
    assertThatThrownBy(() -> audit.purgeQuarantines(purges::add))
        .hasMessageContaining("pending for 1 jobs");
    cluster.advanceTime(5_000);
    assertThatThrownBy(() -> audit.purgeQuarantines(purges::add))
        .hasMessageContaining("under-replicated jobs [1]");

    cluster.startWorker("b");
    cluster.advanceTime(5_000);
    audit.purgeQuarantines(purges::add);
    cluster.advanceTime(100);
    assertThat(purges).containsExactly(new QuarantinePurge(1, 10, List.of("c")));
  }

  @Test
  void purgesAQuarantineThatBlocksTheThirdReplica() {
    cluster.workers.get("d").state = LeaderHarness.ProcessState.KILLED;
    assertPurgeRestoresReplicas(List.of("a"));
  }

  @Test
  void purgesQuarantinesThatBlockTheSecondReplica() {
    cluster.workers.get("d").state = LeaderHarness.ProcessState.KILLED;
    assertPurgeRestoresReplicas(List.of("a", "b"));
  }

  private void assertPurgeRestoresReplicas(List<String> foreignWorkerIds) {
    for (String workerId : foreignWorkerIds) {
      getStore(workerId).capTight = true;
      getStore(workerId).storeForeignFile(jobId);
    }
    cluster.advanceTime(3_000);
    cluster.leader.getAudit().startCheck();
    cluster.advanceTime(60_000);
    assertThat(cluster.catalog.getResult(jobId).holderIds()).hasSize(3 - foreignWorkerIds.size());

    cluster.leader.getAudit().purgeQuarantines(_ -> {});
    cluster.advanceTime(60_000);
    assertMigrated();
  }

  private void assertMigrated() {
    StoredResult result = cluster.catalog.getResult(jobId);
    assertThat(result.decodeManifest().blocks().getFirst().block().checksum())
        .isEqualTo(CoordinatorFixtures.CHECKSUM);
    assertThat(result.holderIds())
        .hasSize(3)
        .allMatch(workerId -> getStore(workerId).hasIntactReplica(jobId));
    assertThat(cluster.getStatus(jobId).reason()).isNull();
  }

  private FakeBlockStore getStore(String workerId) {
    return cluster.workers.get(workerId).store;
  }
}
