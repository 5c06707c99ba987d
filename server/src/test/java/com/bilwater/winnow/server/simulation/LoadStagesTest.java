package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.simulation.SimulatedInput.Location;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tasks before the first round, on 200 workers, by default at an input fraction of 0.1. */
class LoadStagesTest extends ScriptedScenario {
  private void runJob(Location location, long rowCount, int partCount) {
    runJob(location, rowCount, partCount, 0.1);
  }

  private void runJob(Location location, long rowCount, int partCount, double fraction) {
    startCluster(new SimulatedCluster.Topology(200, 1, 4, 1, LARGE_DISK_BYTES));
    job =
        cluster.submitJob(
            new JobShape(1, 16, 4, 10, false, 8),
            new SimulatedInput(cluster, location, rowCount, partCount, 16),
            fraction,
            0);
    assertJobSucceeds();
  }

  @Test
  void firstBlocksOfASmallClusterAnticipateTheFinalCap() {
    int machineCount = 16;
    double fraction = 0.75;
    long rowCount = 12_000_000;
    startCluster(new SimulatedCluster.Topology(machineCount, 1, 0, 1, LARGE_DISK_BYTES));
    job =
        cluster.submitJob(
            new JobShape(1, 16, 1, 1, false, 8),
            new SimulatedInput(cluster, SimulatedInput.Location.SHARED, rowCount, 200, 21),
            fraction,
            0);
    assertJobSucceeds();

    long finalBlockRecords = RecordCap.create(fraction, rowCount, machineCount).blockRecords();
    assertThat(getStartedAttempts())
        .filteredOn(attempt -> attempt.work() instanceof TaskWork.LoadInput)
        .isNotEmpty()
        .allSatisfy(
            attempt ->
                assertThat(attempt.grant().maxBlockRecords())
                    .isBetween(finalBlockRecords / 2, finalBlockRecords));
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

    assertThat(countRemoteInputWrites())
        .as("of about 75 blocks, those of writers that the copies of others have filled")
        .isLessThan(10);
  }

  @Test
  void countsWholeSplitsThatFillMuchOfAShare() {
    runJob(Location.SHARED, 600_000_000, 1, 0.02);

    assertThat(listWorks(TaskWork.CountRecords.class))
        .isNotEmpty()
        .allMatch(count -> count.maxRecords() == Long.MAX_VALUE);
    assertThat(countRemoteInputWrites())
        .as("remote writes, which are about 600 after counts of each split's first rows")
        .isLessThan(150);
  }

  @Test
  void countsFewOfTheSplitsThatFillLittleOfAShare() {
    runJob(Location.SHARED, 600_000_000, 1, 0.1);

    assertThat(listWorks(TaskWork.CountRecords.class))
        .isNotEmpty()
        .hasSizeLessThan(listWorks(TaskWork.LoadInput.class).size() / 2);
  }

  private <T extends TaskWork> List<T> listWorks(Class<T> workType) {
    return sentMessages.stream()
        .flatMap(sent -> streamStartedWorks(sent.message()))
        .filter(workType::isInstance)
        .map(workType::cast)
        .toList();
  }

  private long countRemoteInputWrites() {
    assertThat(listWorks(TaskWork.LoadInput.class)).isNotEmpty();
    return sentMessages.stream()
        .map(SentMessage::message)
        .takeWhile(
            message -> streamStartedWorks(message).noneMatch(TaskWork.Compute.class::isInstance))
        .filter(BlockMessage.OpenWrite.class::isInstance)
        .count();
  }

  private static Stream<TaskWork> streamStartedWorks(Message message) {
    return message instanceof TaskMessage.RunStage stage
        ? stage.started().stream().map(Attempt::work)
        : Stream.empty();
  }
}
