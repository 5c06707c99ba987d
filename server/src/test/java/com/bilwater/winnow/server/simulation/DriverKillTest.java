package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Kills the driver's host after one event of its driver, and measures how much of the survivors'
 * finished work runs again. The invariant checker compares each result with a sequential execution.
 * {@code -Dsimulation.eventStride=1} tries every event.
 */
class DriverKillTest {
  private static final int SAMPLED_EVENT_COUNT = 30;
  private static final double MAX_REPEATED_SHARE = 0.05;

  private record Setup(long seed, SimulatedInput.Location location, double fraction, int racks) {}

  private record Outcome(int eventCount, @Nullable RepeatedWork work) {}

  @ParameterizedTest
  @CsvSource({"1, SHARED, 1, 0", "2, WORKERS, 1, 3", "3, SHARED, 0.6, 0", "4, WORKERS, 0.6, 4"})
  void successorRepeatsUnderFivePercent(
      long seed, SimulatedInput.Location location, double fraction, int rackCount) {
    Setup setup = new Setup(seed, location, fraction, rackCount);
    int eventCount = runJob(setup, Integer.MAX_VALUE).eventCount();
    int stride = Integer.getInteger("simulation.eventStride", eventCount / SAMPLED_EVENT_COUNT);
    int killCount = 0;
    long finishedBytes = 0;
    long repeatedBytes = 0;
    for (int eventIndex = 1; eventIndex < eventCount; eventIndex += stride) {
      RepeatedWork work = runJob(setup, eventIndex).work();
      if (work != null) {
        assertThat((double) work.getRepeatedBytes())
            .as("The bytes of %s after a kill at event %d", work.listRepeatedLabels(), eventIndex)
            .isLessThanOrEqualTo(MAX_REPEATED_SHARE * (double) work.getFinishedBytes());
        killCount++;
        finishedBytes += work.getFinishedBytes();
        repeatedBytes += work.getRepeatedBytes();
      }
    }
    System.out.printf(
        "%s: %d kills repeat %d of %d finished bytes%n",
        setup, killCount, repeatedBytes, finishedBytes);
    assertThat(finishedBytes).isPositive();
  }

  private static Outcome runJob(Setup setup, int killEventIndex) {
    EventLoop loop = new EventLoop(setup.seed());
    SimulatedCluster cluster =
        new SimulatedCluster(
            loop, new SimulatedCluster.Topology(12, 1, setup.racks(), 1, 1L << 40));
    SimulatedInput input = new SimulatedInput(cluster, setup.location(), 4_000_000, 12, 16);
    for (int index = 0; index < 12; index++) {
      input.setHolders(index, cluster.addresses.subList(index % 11, index % 11 + 2));
    }
    SimulatedJob job =
        cluster.submitJob(new JobShape(3, 12, 4, 40, false, 8), input, setup.fraction(), 0);
    int[] eventCount = {0};
    RepeatedWork[] work = {null};
    cluster.driverExecutor =
        event -> {
          event.run();
          JobEntry entry = cluster.catalog.getJob(1);
          if (++eventCount[0] == killEventIndex && !entry.isFinished()) {
            SimulatedWorker host = cluster.getWorker(entry.driver().host().workerId());
            loop.scheduleAction(
                0,
                () -> {
                  host.killProcess();
                  work[0] = new RepeatedWork(cluster, job, 1);
                  if (job.blocks.isEmpty()) {
                    // Without a logged listing, only the worker itself can prove its parts.
                    loop.scheduleAction(5000, () -> cluster.restartWorker(host));
                  }
                });
          }
        };
    assertThat(loop.runUntil(cluster::isQuiescent, 100_000)).isTrue();
    assertThat(cluster.catalog.getJob(1).getState()).isEqualTo(JobState.SUCCEEDED);
    return new Outcome(eventCount[0], work[0]);
  }
}
