package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.simulation.FaultSchedule;
import com.bilwater.winnow.simulation.Seeds;
import com.bilwater.winnow.simulation.SimulatedProcess;
import com.bilwater.winnow.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Real jobs on real workers under faults succeed, with the digest of a run without faults. */
class ClusterSimulationTest {
  private static final int VERTEX_COUNT = 500;
  private static final int PART_COUNT = 4;
  private static final int ROWS_PER_PART = 1_000;
  private static final int JOBS_PER_CLIENT = 2;
  private static final List<Duration> MAX_FAULT_DURATIONS =
      List.of(Duration.ofMillis(100), Duration.ofSeconds(2), Duration.ofSeconds(20));
  private static final Duration MAX_FAULT_INTERVAL = Duration.ofMillis(200);
  private static final List<JobSpec> JOBS = new ArrayList<>();
  private static final Map<JobSpec, String> EXPECTED_DIGESTS = new HashMap<>();

  private static final Map<String, String> INPUTS =
      generateEdges(VERTEX_COUNT, PART_COUNT, ROWS_PER_PART);

  @BeforeAll
  static void computeExpectedDigests() {
    JOBS.add(JobSpec.builder("msf", SimulatedCluster.INPUT_DIRECTORY).build());
    JOBS.add(JobSpec.builder("matching", SimulatedCluster.INPUT_DIRECTORY).build());
    Simulation.runSeed(
        0,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, 2, INPUTS);
          for (JobSpec job : JOBS) {
            EXPECTED_DIGESTS.put(job, requireDigest(cluster.runJob(job.type(), job)));
          }
        });
  }

  @Test
  void jobsSucceedUnderFaults() {
    Seeds.runSeeds(60, ClusterSimulationTest::runJobsUnderFaults);
  }

  @Test
  void seedsReplayIdentically() {
    Seeds.replaySeeds(15, ClusterSimulationTest::runJobsUnderFaults);
  }

  private static void runJobsUnderFaults(Simulation simulation) throws Exception {
    RandomGenerator random = simulation.getRandom();
    int workerCount = Integer.getInteger("simulation.workerCount", random.nextInt(3, 7));
    SimulatedCluster cluster = new SimulatedCluster(simulation, workerCount, INPUTS);
    SimulatedProcess clients = simulation.addMachine("clients").startProcess();
    FaultSchedule faults =
        new FaultSchedule(
            simulation,
            cluster.getNodes(),
            MAX_FAULT_DURATIONS.get(random.nextInt(MAX_FAULT_DURATIONS.size())),
            MAX_FAULT_INTERVAL);
    Future<?> injection = clients.submitTask(faults::injectFaults);
    List<Thread> threads = new ArrayList<>();
    for (JobSpec job : JOBS) {
      threads.add(
          clients.startAction(
              () -> {
                for (int index = 0; index < JOBS_PER_CLIENT; index++) {
                  assertThat(requireDigest(cluster.runJob(job.type() + index, job)))
                      .isEqualTo(EXPECTED_DIGESTS.get(job));
                }
              }));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    faults.stopFaults();
    injection.get();
  }

  static String requireDigest(JobStatus status) {
    assertThat(status.state())
        .as("Job %s with reason %s", status.requestId(), status.reason())
        .isEqualTo(JobState.SUCCEEDED);
    return status.result().digest();
  }

  static Map<String, String> generateEdges(int vertexCount, int partCount, int rowsPerPart) {
    SplittableRandom random = new SplittableRandom(1);
    Map<String, String> textsByName = new TreeMap<>();
    for (int part = 0; part < partCount; part++) {
      StringBuilder text = new StringBuilder("source,target,weight\n");
      for (int row = 0; row < rowsPerPart; row++) {
        int source = random.nextInt(vertexCount);
        int target = (source + random.nextInt(1, vertexCount)) % vertexCount;
        text.append("%d,%d,%d\n".formatted(source, target, random.nextInt(1, 1_000)));
      }
      textsByName.put("part-" + part + ".csv", text.toString());
    }
    return textsByName;
  }
}
