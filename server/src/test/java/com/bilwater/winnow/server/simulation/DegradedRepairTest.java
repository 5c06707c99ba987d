package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A result loses a holder while the only other machine has a slow disk. */
class DegradedRepairTest extends ScriptedScenario {
  @BeforeEach
  void destroyHolder() {
    startCluster(4, 1, LARGE_DISK_BYTES);
    loop.advanceTime(5_000);
    WorkerFault.SLOW_DISK.injectInto(cluster.getWorker("worker-1").health);
    loop.advanceTime(20_000);
    submitJob(new JobShape(1, 3, 3, 100, false, 8), 1_000_000, 1);
    waitForAcceptance();
    waitUntil("the result is published", () -> getEntry().getResult() != null);
    faults.destroyWorker(cluster.getWorker("worker-0"));
    loop.advanceTime(120_000);
    assertThat(cluster.coordinator.leader.getFleet().listWorkers())
        .extracting(node -> node.state())
        .containsExactly("DOWN", "DEGRADED", "UP", "UP");
  }

  @Test
  @ExpectedToFail("The leader copies no replica to a degraded machine")
  void restoresThreeReplicas() {
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(3);
  }

  @Test
  void addsTheThirdReplicaAfterTheDiskRecovers() {
    cluster.getWorker("worker-1").health.removeFaults();
    assertJobSucceeds();

    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }
}
