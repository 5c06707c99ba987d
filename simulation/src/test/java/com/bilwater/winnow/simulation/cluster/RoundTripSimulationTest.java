package com.bilwater.winnow.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.simulation.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Counts the sequential round trips of a job, from its submission to its result, as the virtual
 * time that a slower network adds. {@code -Dsimulation.workerCount=200
 * -Dsimulation.edgeCount=1000000} gives the figures of journal/read-streams.md.
 */
class RoundTripSimulationTest {
  private static final int WORKER_COUNT = Integer.getInteger("simulation.workerCount", 40);
  private static final int EDGE_COUNT = Integer.getInteger("simulation.edgeCount", 100_000);
  private static final int JOB_COUNT = Integer.getInteger("simulation.jobCount", 2);
  private static final int PART_COUNT = Integer.getInteger("simulation.partCount", 8);

  /** Its scheduler stalls no thread. */
  private static final long SEED = 5;

  private static final int EDGES_PER_VERTEX = 50;
  private static final Duration SHORT_DELAY = Duration.ofMillis(1);
  private static final Duration LONG_DELAY = Duration.ofMillis(11);
  private static final Map<String, String> INPUTS =
      ClusterSimulationTest.generateEdges(
          EDGE_COUNT / EDGES_PER_VERTEX, PART_COUNT, EDGE_COUNT / PART_COUNT);

  @ParameterizedTest
  @CsvSource({"msf, 45", "matching, 120"})
  void jobWaitsForFewRoundTrips(String type, int maxRoundTrips) {
    List<JobStatus> fast = runJobs(type, SHORT_DELAY);
    List<JobStatus> slow = runJobs(type, LONG_DELAY);

    double addedSeconds = 2e-3 * (double) LONG_DELAY.minus(SHORT_DELAY).toMillis();
    double roundTrips = 0;
    for (int index = 0; index < JOB_COUNT; index++) {
      double load = (slow.get(index).loadSeconds() - fast.get(index).loadSeconds()) / addedSeconds;
      roundTrips =
          load
              + (slow.get(index).computeSeconds() - fast.get(index).computeSeconds())
                  / addedSeconds;
      System.out.printf(
          "%s %d: %.0f round trips, %.0f of them until its acceptance%n",
          type, index, roundTrips, load);
    }
    assertThat(roundTrips).isBetween(10.0, (double) maxRoundTrips);
  }

  private static List<JobStatus> runJobs(String type, Duration oneWayDelay) {
    JobSpec spec =
        JobSpec.builder(type, "worker://" + SimulatedCluster.INPUT_DIRECTORY)
            .maxInputFraction(Math.min(1, 20.0 / WORKER_COUNT))
            .build();
    List<JobStatus> statuses = new ArrayList<>();
    Simulation.runSeed(
        SEED,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, WORKER_COUNT, Map.of());
          int nodeIndex = 1;
          for (Map.Entry<String, String> part : INPUTS.entrySet()) {
            cluster
                .getNodes()
                .get(nodeIndex++)
                .getMachine()
                .getDisk()
                .installFile(
                    SimulatedCluster.INPUT_DIRECTORY + "/" + part.getKey(),
                    part.getValue().getBytes(UTF_8),
                    Instant.EPOCH);
          }
          simulation.getNetwork().setDelay(oneWayDelay, oneWayDelay);
          for (int index = 0; index < JOB_COUNT; index++) {
            statuses.add(cluster.runJob("job" + index, spec));
            assertThat(statuses.getLast().state()).isEqualTo(JobState.SUCCEEDED);
          }
        });
    return statuses;
  }
}
