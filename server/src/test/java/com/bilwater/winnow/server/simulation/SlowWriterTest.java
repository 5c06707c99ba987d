package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A long load that ends with one slow worker, which has the only copy of its parts. */
class SlowWriterTest extends ScriptedScenario {
  private static final int MACHINE_COUNT = 32;

  @Test
  void slowWriterScansTheBlocksThatHaveNoSecondReplicaYet() {
    startCluster(new SimulatedCluster.Topology(MACHINE_COUNT, 1, 0, 1, LARGE_DISK_BYTES));
    SimulatedInput input =
        new SimulatedInput(
            cluster,
            SimulatedInput.Location.WORKERS,
            MACHINE_COUNT * 40_000_000L,
            MACHINE_COUNT,
            16);
    for (int index = 0; index < MACHINE_COUNT; index++) {
      input.setHolders(index, List.of(cluster.addresses.get(index)));
    }
    SimulatedWorker writer = cluster.getWorker("worker-0");
    writer.slowdownFactor = 4;
    cluster.attemptDelayMillis =
        attempt ->
            attempt.work() instanceof TaskWork.LoadInput load
                    && load.splits().getFirst().source().remoteCopies() != null
                ? 60_000
                : 0;
    job = cluster.submitJob(new JobShape(1, MACHINE_COUNT, 1, 1, false, 8), input, 1, 0);
    waitUntil("the scans start", () -> getStartedAttempts(_ -> true).size() >= MACHINE_COUNT);

    assertThat(getStartedAttempts(_ -> true)).hasSize(MACHINE_COUNT);
    assertThat(findWorkers(TaskWork.Compute.class)).doesNotHaveDuplicates();
    assertJobSucceeds();
  }
}
