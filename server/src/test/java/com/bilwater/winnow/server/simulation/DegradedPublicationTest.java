package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A result on three machines that are up, of which one has a slow disk. */
class DegradedPublicationTest extends ScriptedScenario {
  @BeforeEach
  void publishResult() {
    startCluster(3, 1, LARGE_DISK_BYTES);
    loop.advanceTime(5_000);
    WorkerFault.SLOW_DISK.injectInto(cluster.getWorker("worker-1").health);
    loop.advanceTime(20_000);
    assertThat(cluster.coordinator.leader.getFleet().listWorkers())
        .extracting(node -> node.state())
        .containsExactly("UP", "DEGRADED", "UP");
    submitJob(new JobShape(1, 3, 3, 100, false, 8), 1_000_000, 1);
    waitForAcceptance();
    waitUntil("the job has finished", () -> getEntry().isFinished());
    assertThat(getEntry().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  @ExpectedToFail("A driver requires no replica on a degraded machine")
  void publishesThreeReplicas() {
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(3);
  }

  @Test
  void addsTheThirdReplicaAfterTheDiskRecovers() {
    cluster.getWorker("worker-1").health.removeFaults();
    assertJobSucceeds();

    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }
}
