package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers with equal task memory and different numbers of cores. */
class UnequalCoresTest extends ScriptedScenario {
  @Test
  void plansFewerSplitsAfterTheLossOfTheWorkerWithManyCores() {
    startCluster(4, 1, LARGE_DISK_BYTES);
    SyntheticAlgorithm algorithm = new SyntheticAlgorithm(1);
    algorithm.usesAllSlots = true;
    cluster.algorithms = new AlgorithmRegistry(List.of(algorithm));
    cluster.getWorker("worker-0").killProcess();
    cluster.restartWorker(cluster.getWorker("worker-0"), 64);
    loop.advanceTime(1000);
    delayTasks(_ -> true, 500);
    submitJob(new JobShape(3, 6, 2, 50, false, 20_000), 1_000_000, 1);
    waitForAcceptance();
    waitUntil("a round is committed", () -> getEntry().execution().rounds().size() == 1);

    cluster.getWorker("worker-0").killProcess();
    waitUntil("the job ends", () -> getEntry().isFinished());

    cluster.restartWorker(cluster.getWorker("worker-0"));
    assertJobSucceeds();
    assertThat(getEntry().events()).extracting(JobEvent::type).containsOnlyOnce("REPLANNED");
  }
}
