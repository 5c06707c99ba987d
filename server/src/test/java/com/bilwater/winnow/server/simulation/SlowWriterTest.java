package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The writers that end a long load: a slow worker, and the host of the driver. */
class SlowWriterTest extends ScriptedScenario {
  private static final int MACHINE_COUNT = 32;

  @Test
  void slowWriterAloneScansTheBlocksThatHaveNoSecondReplicaYet() {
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
    cluster.network.delayRule =
        (source, target, message) ->
            message instanceof TaskMessage.StoreOutput
                    && source.equals(writer.address)
                    && !target.equals(source)
                ? 1500
                : 0;
    JobShape shape = new JobShape(1, MACHINE_COUNT, 1, 1, false, 8);
    job = cluster.submitJob(shape, input, 1, 0);
    waitUntil(
        "the reducer starts", () -> !getStartedAttempts(SyntheticTask::isReduceTask).isEmpty());

    assertThat(listScanWorkers(writer)).containsExactly(writer.address);
    assertJobSucceeds();
  }

  /** Returns the worker of each scan attempt for whose input {@code holder} is the main source. */
  private List<String> listScanWorkers(SimulatedWorker holder) {
    List<String> addresses = new ArrayList<>();
    for (SentMessage sent : sentMessages) {
      if (sent.message() instanceof TaskMessage.RunStage stage) {
        for (Attempt attempt : stage.started()) {
          if (attempt.work() instanceof TaskWork.Compute compute) {
            List<BlockSlice> slices =
                compute.inputs().stream().flatMap(run -> run.slices().stream()).toList();
            long heldCount =
                slices.stream()
                    .filter(slice -> slice.addresses().equals(List.of(holder.address)))
                    .count();
            if (2 * heldCount > slices.size()) {
              addresses.add(sent.target());
            }
          }
        }
      }
    }
    return addresses;
  }

  @Test
  void driversHostExchangesNoCopiesUntilTheFirstRoundStarts() {
    int machineCount = 64;
    startCluster(new SimulatedCluster.Topology(machineCount, 1, 0, 1, LARGE_DISK_BYTES));
    cluster.attemptDelayMillis = attempt -> attempt.label().equals("loading task=0") ? 20_000 : 0;
    SimulatedInput input =
        new SimulatedInput(
            cluster, SimulatedInput.Location.SHARED, machineCount * 40_000_000L, machineCount, 16);
    job = cluster.submitJob(new JobShape(1, machineCount, 1, 1, false, 8), input, 1, 0);
    waitUntil("the scans start", () -> !getStartedAttempts(_ -> true).isEmpty());

    String host = getDriverHost().address;
    assertThat(sentMessages)
        .filteredOn(
            sent ->
                sent.message() instanceof TaskMessage.StoreOutput
                    && !sent.source().equals(sent.target()))
        .extracting(SentMessage::source)
        .hasSizeGreaterThan(machineCount)
        .doesNotContain(host);
    assertThat(job.blocks.values())
        .filteredOn(block -> getHolders(block).size() > 1)
        .isNotEmpty()
        .noneMatch(block -> getHolders(block).contains(getDriverHost()));
    assertJobSucceeds();
  }

  /** Each pass scans all started tasks, on a host that has parts of its own to load. */
  @Test
  void driverStartsTheTasksOfALongLoadInAboutFortyPassesPerSecondAtMost() {
    startCluster(new SimulatedCluster.Topology(MACHINE_COUNT, 1, 0, 3, LARGE_DISK_BYTES));
    cluster.attemptDelayMillis = attempt -> Math.floorMod(attempt.label().hashCode() * 37, 500);
    TreeSet<Long> launchMillis = new TreeSet<>();
    cluster.launchListener =
        (_, attempt) -> {
          if (attempt.work() instanceof TaskWork.LoadInput) {
            launchMillis.add(loop.getTimeMillis());
          }
        };
    SimulatedInput input =
        new SimulatedInput(
            cluster, SimulatedInput.Location.SHARED, MACHINE_COUNT * 180_000_000L, 384, 26);
    job = cluster.submitJob(new JobShape(1, MACHINE_COUNT, 1, 1, false, 8), input, 1, 0);
    waitUntil("the scans start", () -> getStartedAttempts(_ -> true).size() >= MACHINE_COUNT);

    assertThat(launchMillis)
        .hasSizeGreaterThan(40)
        .allMatch(millis -> launchMillis.subSet(millis, millis + 1000).size() <= 41);
  }
}
