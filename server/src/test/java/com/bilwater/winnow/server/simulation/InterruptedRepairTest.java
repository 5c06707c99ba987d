package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listed holder gets a new copy of a block, and restarts before the copy's fsync. */
class InterruptedRepairTest extends ScriptedScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void syncsTheCopyAfterTheHolderRestarts(boolean replacesLeader) {
    startCluster(3, 1, LARGE_DISK_BYTES);
    submitJob(new JobShape(1, 3, 3, 100, false, 8), 100_000, 1);
    waitForAcceptance();
    assertJobSucceeds();
    SimulatedWorker holder = cluster.getWorker("worker-0");
    holder.killProcess();
    holder.disk.restoreSnapshot(List.of());
    cluster.restartWorker(holder);
    waitUntil(
        "a copy waits for its fsync",
        () -> !holder.disk.listBlocks(replica -> replica.complete && !replica.durable).isEmpty());

    SimulatedWorker restartedHolder = cluster.getWorker("worker-0");
    restartedHolder.killProcess();
    if (replacesLeader) {
      faults.replaceLeader(1_000);
    }
    cluster.restartWorker(restartedHolder);
    loop.advanceTime(300_000);
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(3);
    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }
}
