package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import org.junit.jupiter.api.Test;

/** Each split of a task takes heap, which a worker has in proportion to its cores. */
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

  private static boolean startsTaskWithSplits(Message message) {
    return message instanceof TaskMessage.UpdateAttempts update
        && update.started().stream().anyMatch(attempt -> attempt.maxThreadCount() == SPLIT_COUNT);
  }
}
