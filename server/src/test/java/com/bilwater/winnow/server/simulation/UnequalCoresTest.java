package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers with equal task memory and different numbers of cores. */
class UnequalCoresTest extends ScriptedScenario {
  private static final int SPLIT_COUNT = 8;

  @Test
  void runsTasksWithManySplitsOnlyOnTheWorkerWithManyCores() {
    startCluster(4, 1, LARGE_DISK_BYTES);
    SimulatedWorker largeWorker = cluster.getWorker("worker-0");
    largeWorker.killProcess();
    cluster.restartWorker(largeWorker, SPLIT_COUNT);

    submitJob(new JobShape(2, 8, 4, 50, false, 8, SPLIT_COUNT), 100_000, 1);
    assertJobSucceeds();

    assertThat(sentMessages)
        .filteredOn(sent -> startsTaskWithSplits(sent.message()))
        .extracting(SentMessage::target)
        .isNotEmpty()
        .containsOnly(largeWorker.address);
  }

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

  private static boolean startsTaskWithSplits(Message message) {
    return message instanceof TaskMessage.RunStage update
        && update.started().stream().anyMatch(attempt -> attempt.maxThreadCount() == SPLIT_COUNT);
  }
}
