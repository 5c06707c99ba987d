package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.simulation.FaultSchedule;
import com.bilwater.winnow.simulation.Seeds;
import com.bilwater.winnow.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Real workers keep the input-fraction cap of jobs that need most of it, also under faults. */
class CapSimulationTest {
  private static final int VERTEX_COUNT = 400;
  private static final int PART_COUNT = 4;
  private static final int ROW_COUNT = 16_000;
  private static final List<String> JOB_TYPES = List.of("msf", "matching");
  private static final Map<String, String> INPUTS =
      ClusterSimulationTest.generateEdges(VERTEX_COUNT, PART_COUNT, ROW_COUNT / PART_COUNT);
  private static final Map<String, String> EXPECTED_DIGESTS = new HashMap<>();

  @BeforeAll
  static void computeExpectedDigests() {
    Simulation.runSeed(
        0,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, 2, INPUTS);
          for (String type : JOB_TYPES) {
            EXPECTED_DIGESTS.put(
                type,
                ClusterSimulationTest.requireDigest(cluster.runJob(type, createSpec(type, 1))));
          }
        });
  }

  @Test
  void machinesStayWithinTheCapUnderFaults() {
    Seeds.runSeeds(
        12,
        simulation -> {
          RandomGenerator random = simulation.getRandom();
          int workerCount = random.nextInt(14, 25);
          double fraction = random.nextInt(65, 110) / 10.0 / workerCount;
          SimulatedCluster cluster = new SimulatedCluster(simulation, workerCount, INPUTS);
          CapChecker checker = new CapChecker(cluster);
          FaultSchedule faults =
              new FaultSchedule(
                  simulation,
                  cluster.getNodes(),
                  Duration.ofMillis(random.nextBoolean() ? 100 : 2000),
                  Duration.ofMillis(100));
          Future<?> injection =
              simulation.addMachine("clients").startProcess().submitTask(faults::injectFaults);
          List<JobStatus> statuses = new ArrayList<>();
          for (String type : JOB_TYPES) {
            statuses.add(cluster.runJob(type, createSpec(type, fraction)));
            assertThat(ClusterSimulationTest.requireDigest(statuses.getLast()))
                .isEqualTo(EXPECTED_DIGESTS.get(type));
          }
          faults.stopFaults();
          injection.get();

          long capRecords = RecordCap.computeTotalRecords(fraction, ROW_COUNT);
          for (JobStatus status : statuses) {
            assertThat(checker.computePeakRecords(Long.parseLong(status.id())))
                .as("The peak of %s, whose cap must bind", status.requestId())
                .isBetween(capRecords / 3, capRecords);
          }
        });
  }

  /** The plan and the input's third replica need the room that larger blocks would take. */
  @Test
  void planThatNeedsSmallBlocksStaysWithinTheCapUnderFaults() {
    Map<String, String> inputs =
        ClusterSimulationTest.generateEdges(16_000, PART_COUNT, ROW_COUNT / PART_COUNT);
    Set<String> digests = ConcurrentHashMap.newKeySet();
    Seeds.runSeeds(
        6,
        simulation -> {
          RandomGenerator random = simulation.getRandom();
          int workerCount = random.nextInt(14, 36);
          double fraction = random.nextInt(100, 135) / 10.0 / workerCount;
          SimulatedCluster cluster = new SimulatedCluster(simulation, workerCount, inputs);
          CapChecker checker = new CapChecker(cluster);
          FaultSchedule faults =
              new FaultSchedule(
                  simulation, cluster.getNodes(), Duration.ofMillis(1000), Duration.ofMillis(100));
          Future<?> injection =
              simulation.addMachine("clients").startProcess().submitTask(faults::injectFaults);
          JobStatus status =
              cluster.runJob(
                  "msf",
                  createSpec("msf", fraction).toBuilder()
                      .parameter("pair_weight", "median")
                      .inputReplicas(3)
                      .build());
          digests.add(ClusterSimulationTest.requireDigest(status));
          faults.stopFaults();
          injection.get();

          assertThat(checker.computePeakRecords(Long.parseLong(status.id())))
              .isLessThanOrEqualTo(RecordCap.computeTotalRecords(fraction, ROW_COUNT));
        });
    assertThat(digests).hasSize(1);
  }

  /** The round that resolves the names fits only if the driver has retired the combined pairs. */
  @Test
  void namedForestOfCombinedPairsStaysWithinTheCapUnderFaults() {
    int edgeCount = 9784;
    double fraction = 0.854;
    Map<String, String> inputs =
        Map.of(
            "path.csv",
            IntStream.range(0, edgeCount)
                .mapToObj(row -> "host-%d,host-%d,%d\n".formatted(row, row + 1, row % 997))
                .collect(Collectors.joining("", "source,target,weight\n", "")));
    JobSpec spec = createSpec("msf", fraction).toBuilder().parameter("pair_weight", "mean").build();
    Set<String> digests = ConcurrentHashMap.newKeySet();
    Seeds.runSeeds(
        6,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, 10, inputs);
          CapChecker checker = new CapChecker(cluster);
          digests.add(ClusterSimulationTest.requireDigest(cluster.runJob("healthy", spec)));
          FaultSchedule faults =
              new FaultSchedule(
                  simulation, cluster.getNodes(), Duration.ofMillis(1000), Duration.ofMillis(100));
          Future<?> injection =
              simulation.addMachine("clients").startProcess().submitTask(faults::injectFaults);
          JobStatus status = cluster.runJob("faulty", spec);
          digests.add(ClusterSimulationTest.requireDigest(status));
          faults.stopFaults();
          injection.get();

          assertThat(checker.computePeakRecords(Long.parseLong(status.id())))
              .isLessThanOrEqualTo(RecordCap.computeTotalRecords(fraction, edgeCount));
        });
    assertThat(digests).hasSize(1);
  }

  @Test
  void checkerCountsEveryReplicaOfAnUncappedJob() {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, 2, INPUTS);
          CapChecker checker = new CapChecker(cluster);
          JobStatus status = cluster.runJob("msf", createSpec("msf", 1));

          assertThat(checker.computePeakRecords(Long.parseLong(status.id())))
              .isGreaterThanOrEqualTo(ROW_COUNT);
        });
  }

  private static JobSpec createSpec(String type, double fraction) {
    return JobSpec.builder(type, SimulatedCluster.INPUT_DIRECTORY)
        .maxInputFraction(fraction)
        .build();
  }
}
