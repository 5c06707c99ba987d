package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A small job on a cluster in which most pairs of workers have no connection. */
class LargeClusterTest extends ScriptedScenario {
  private static final int MACHINE_COUNT = 100;
  private static final int MAP_TASK_COUNT = 4;

  @BeforeEach
  void runJob() {
    startCluster(MACHINE_COUNT, 1, LARGE_DISK_BYTES);
    submitJob(new JobShape(3, MAP_TASK_COUNT, 1, 1, true, 8), 400_000, 0.1);
    assertJobSucceeds();
  }

  @Test
  void loadsWhatOneMachineStoresPerTask() {
    assertThat(getStartedAttempts())
        .filteredOn(attempt -> attempt.work() instanceof TaskWork.LoadInput)
        .hasSize(15);
  }

  @Test
  void returnsMapTasksToTheWorkersThatHaveConnectedToTheirInput() {
    assertThat(
            sentMessages.stream()
                .filter(
                    sent ->
                        sent.message() instanceof TaskMessage.RunStage update
                            && update.started().stream()
                                .anyMatch(attempt -> attempt.label().contains("(map)")))
                .map(SentMessage::target)
                .distinct())
        .hasSize(MAP_TASK_COUNT);
  }
}
