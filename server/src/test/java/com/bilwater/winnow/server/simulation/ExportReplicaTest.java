package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.TaskWork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults of the holders of a result whose export takes a minute. */
class ExportReplicaTest extends ScriptedScenario {
  @BeforeEach
  void startExport() {
    startCluster(5, 1, LARGE_DISK_BYTES);
    cluster.attemptDelayMillis = attempt -> isPartWrite(attempt) ? 60_000 : 0;
    submitJob(new JobShape(1, 4, 4, 10, false, 8), 300_000, 1);
    job.spec = job.spec.toBuilder().output("s3://bucket/result.csv").build();
    waitUntil(
        "a part is written",
        () -> getStartedAttempts().stream().anyMatch(ExportReplicaTest::isPartWrite));
  }

  private static boolean isPartWrite(Attempt attempt) {
    return attempt.work() instanceof TaskWork.WriteObject write
        && write.operation() instanceof ObjectOperation.WritePart;
  }

  @Test
  void rollingReinstallKeepsTheResult() {
    reinstallWorkers();

    assertThat(job.essentialBlocks).allMatch(block -> block.lostReplicaCount >= 3);
    assertLoggedReplicasIntact();
    assertJobSucceeds();
  }

  @Test
  void replacesAndLogsTheReplicasOfADestroyedWorker() {
    SimulatedBlock block = job.essentialBlocks.iterator().next();
    faults.destroyWorker(getHolders(block).getFirst());
    loop.advanceTime(5000);

    assertLoggedReplicasIntact();
  }

  @Test
  void checkFindsAndRepairsACorruptReplica() {
    SimulatedBlock block = job.essentialBlocks.iterator().next();
    block.corruptReplica(getHolders(block).getFirst().disk);

    ReplicaCheck check = runCheck();
    assertThat(check.damagedReplicaCount()).isEqualTo(1);
    assertThat(check.underReplicatedJobIds()).isEmpty();
    assertThat(getHolders(block)).hasSize(3);
    assertLoggedReplicasIntact();
  }

  private void assertLoggedReplicasIntact() {
    loop.advanceTime(2000);
    assertThat(getEntry().getState()).isEqualTo(JobState.EXPORTING);
    for (ResultManifest.Replicas replicas :
        cluster.catalog.getResult(job.id).decodeManifest().blocks()) {
      assertThat(replicas.workerIds().stream().map(cluster::getWorker))
          .hasSizeGreaterThanOrEqualTo(3)
          .isSubsetOf(getHolders(job.blocks.get(replicas.block().blockId())));
    }
  }
}
