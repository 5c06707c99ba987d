package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The simulated time of one job under faults that last until it has finished. */
class DegradedFleetTest {
  private static final double MAX_SLOWDOWN = 1.25;
  private static final long DETECTION_MILLIS = 15_000;

  @Test
  void onePercentOfTwoThousandWorkersDelayNoJob() {
    checkSlowdown(
        2_000,
        50,
        20,
        cluster -> {
          for (int index = 0; index < 20; index++) {
            WorkerFault.values()[index % WorkerFault.values().length].injectInto(
                cluster.getWorker("worker-" + 97 * index).health);
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void oneOfThirtyTwoWorkersDelaysNoJob(WorkerFault fault) {
    checkSlowdown(32, 8, 1, cluster -> fault.injectInto(cluster.getWorker("worker-5").health));
  }

  @Test
  void twoRacksThatCannotReachEachOtherDelayNoJob() {
    checkSlowdown(
        32,
        8,
        0,
        cluster -> new FaultInjector(cluster).separateRacks("rack-0", "rack-1", Integer.MAX_VALUE));
  }

  private static void checkSlowdown(
      int workerCount,
      int rackCount,
      int expectedDegradedCount,
      Consumer<SimulatedCluster> injection) {
    EventLoop loop = new EventLoop(1);
    SimulatedCluster cluster =
        new SimulatedCluster(
            loop, new SimulatedCluster.Topology(workerCount, 1, rackCount, 1, 1L << 40));
    loop.advanceTime(5_000);
    long healthyMillis = runJob(cluster);
    injection.accept(cluster);
    loop.advanceTime(DETECTION_MILLIS);
    assertThat(cluster.coordinator.leader.getFleet().listWorkers())
        .filteredOn(node -> node.state().equals("DEGRADED"))
        .hasSize(expectedDegradedCount)
        .allMatch(node -> cluster.getWorker(node.id()).health.hasFault());
    long degradedMillis = runJob(cluster);
    System.out.printf(
        "%d workers: %d ms healthy, %d ms degraded%n", workerCount, healthyMillis, degradedMillis);
    assertThat((double) degradedMillis).isLessThanOrEqualTo(MAX_SLOWDOWN * healthyMillis);
  }

  /** The map tasks leave a quarter of the workers free, so that a few less change no wave count. */
  private static long runJob(SimulatedCluster cluster) {
    int workerCount = cluster.addresses.size();
    SimulatedJob job =
        cluster.submitJob(
            new JobShape(3, workerCount * 3 / 4, 4, 2, true, 8),
            new SimulatedInput(
                cluster,
                SimulatedInput.Location.SHARED,
                500_000L * workerCount,
                workerCount * 3 / 4),
            1,
            0);
    cluster.loop.runUntil(
        () ->
            cluster.catalog.findJobByRequestId(job.spec.name()) instanceof JobEntry entry
                && entry.isFinished(),
        600_000);
    JobEntry entry = cluster.catalog.findJobByRequestId(job.spec.name());
    assertThat(entry.getState()).isEqualTo(JobState.SUCCEEDED);
    return entry.outcome().time().clusterMillis() - entry.submission().time().clusterMillis();
  }
}
