package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.simulation.SimulatedInput.Location;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tasks before the first round, on 200 workers at an input fraction of 0.1. */
class LoadStagesTest extends ScriptedScenario {
  private void runJob(Location location, long rowCount, int partCount) {
    startCluster(new SimulatedCluster.Topology(200, 1, 4, 1, LARGE_DISK_BYTES));
    job =
        cluster.submitJob(
            new JobShape(1, 16, 4, 10, false, 8),
            new SimulatedInput(cluster, location, rowCount, partCount, 16),
            0.1,
            0);
    assertJobSucceeds();
  }

  @ParameterizedTest
  @CsvSource({
    "SHARED, 1000000, 1, false",
    "SHARED, 1000000, 50, false",
    "WORKERS, 1000000, 1, false",
    "WORKERS, 10000, 20, false",
    "WORKERS, 1000000, 20, true",
    "SHARED, 4000000, 1, true"
  })
  void hasACountStageOnlyIfTheInspectionProvesTooLittle(
      Location location, long rowCount, int partCount, boolean counted) {
    runJob(location, rowCount, partCount);

    assertThat(findWorkers(TaskWork.CountRecords.class).findAny().isPresent()).isEqualTo(counted);
    assertThat(job.blocks.size())
        .as("blocks, which the cap's floor would multiply")
        .isLessThan(300);
  }

  @ParameterizedTest
  @CsvSource({"200, 200", "1000, 25"})
  void combinesSmallWorkerPartsThatOutnumberTheSlots(int partCount, long expectedTaskCount) {
    runJob(Location.WORKERS, 1_000_000, partCount);

    assertThat(findWorkers(TaskWork.LoadInput.class).count())
        .isBetween(expectedTaskCount, expectedTaskCount + 2);
  }

  @Test
  void loadTasksRunWhereTheirPartsWereCounted() {
    runJob(Location.WORKERS, 1_000_000, 1000);

    assertThat(findWorkers(TaskWork.CountRecords.class))
        .filteredOn(findWorkers(TaskWork.LoadInput.class).toList()::contains)
        .as("of 25 count tasks, those whose connections a load task uses again")
        .hasSizeGreaterThan(20);
  }

  @Test
  void loadTasksStoreMostRecordsOnTheirOwnMachines() {
    runJob(Location.SHARED, 1_000_000, 1);

    assertThat(
            sentMessages.stream()
                .map(SentMessage::message)
                .takeWhile(message -> !startsRound(message)))
        .isNotEmpty()
        .filteredOn(BlockMessage.OpenWrite.class::isInstance)
        .as("of about 75 blocks, those of writers that the copies of others have filled")
        .hasSizeLessThan(10);
  }

  private static boolean startsRound(Message message) {
    return message instanceof TaskMessage.RunStage stage
        && stage.started().stream().anyMatch(attempt -> attempt.work() instanceof TaskWork.Compute);
  }
}
