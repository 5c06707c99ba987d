package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load with one short task on each of many machines, which all start at once. */
class WideLoadTest extends ScriptedScenario {
  private static final int MACHINE_COUNT = 400;

  @ParameterizedTest
  @ValueSource(longs = {400_000_000, 12_000_000})
  void writersNeedNoFurtherGrant(long rowCount) {
    startCluster(new SimulatedCluster.Topology(MACHINE_COUNT, 1, 20, 1, LARGE_DISK_BYTES));
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, rowCount, MACHINE_COUNT, 21);
    for (int index = 0; index < MACHINE_COUNT; index++) {
      input.setHolders(index, List.of(cluster.addresses.get(index)));
    }
    job = cluster.submitJob(new JobShape(1, 16, 1, 1, false, 8), input, 0.05, 0);
    waitUntil(
        "the first round starts", () -> findWorkers(TaskWork.Compute.class).findAny().isPresent());

    assertThat(findWorkers(TaskWork.CountRecords.class).count()).isLessThan(MACHINE_COUNT / 2);
    assertThat(getMessages(DriverMessage.RequestGrant.class)).hasSizeLessThan(MACHINE_COUNT / 20);
    assertThat(getMessages(BlockMessage.OpenWrite.class)).isEmpty();
    assertThat(job.blocks).hasSizeLessThan(MACHINE_COUNT * 11 / 10);
    assertJobSucceeds();
  }
}
