package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.TaskWork;
import org.junit.jupiter.api.Test;

/** Faults of the holders of a result whose export takes a minute or more. */
class ExportReplicaTest extends ScriptedScenario {
  private void startExport(int machineCount, long partMillis) {
    startCluster(machineCount, 1, LARGE_DISK_BYTES);
    cluster.attemptDelayMillis = attempt -> isPartWrite(attempt) ? partMillis : 0;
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
    startExport(5, 60_000);
    reinstallWorkers();

    assertThat(job.essentialBlocks).allMatch(block -> block.lostReplicaCount >= 3);
    assertLoggedReplicasIntact();
    assertJobSucceeds();
  }

  @Test
  void replacesAndLogsTheReplicasOfADestroyedWorker() {
    startExport(5, 60_000);
    SimulatedBlock block = job.essentialBlocks.iterator().next();
    faults.destroyWorker(getHolders(block).getFirst());
    loop.advanceTime(5000);

    assertLoggedReplicasIntact();
  }

  @Test
  void checkFindsAndRepairsACorruptReplica() {
    startExport(5, 60_000);
    SimulatedBlock block = job.essentialBlocks.iterator().next();
    block.corruptReplica(getHolders(block).getFirst().disk);

    ReplicaCheck check = runCheck();
    assertThat(check.damagedReplicaCount()).isEqualTo(1);
    assertThat(check.underReplicatedJobIds()).isEmpty();
    assertThat(getHolders(block)).hasSize(3);
    assertLoggedReplicasIntact();
  }

  @Test
  void checkListsAResultWithTwoReplicasWhileOneOfThreeMachinesIsDown() {
    startExport(3, 600_000);
    cluster.getWorkers().stream()
        .filter(worker -> !worker.equals(getDriverHost()))
        .findFirst()
        .orElseThrow()
        .killProcess();
    loop.advanceTime(5000);

    assertThat(runCheck().underReplicatedJobIds()).containsExactly("1");
    assertThat(getEntry().getState()).isEqualTo(JobState.EXPORTING);
    assertThat(cluster.coordinator.leader.getFleet().countUnderReplicatedBlocks()).isPositive();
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
