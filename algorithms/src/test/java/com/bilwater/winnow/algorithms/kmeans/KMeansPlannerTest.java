package com.bilwater.winnow.algorithms.kmeans;

import static com.bilwater.winnow.algorithms.kmeans.KMeansJobs.ALGORITHM;
import static com.bilwater.winnow.algorithms.kmeans.KMeansJobs.createSpec;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.TLS_WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.kmeans.planning.KMeansPlanner;
import com.bilwater.winnow.algorithms.kmeans.planning.RoundLayout;
import com.bilwater.winnow.algorithms.kmeans.planning.Schedule;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KMeansPlannerTest {
  private static final Pattern MEMORY_REMEDY = Pattern.compile("--task-memory (\\d+)([km])");

  private static JobPlan admitJob(
      JobSpec spec, long rowCount, int dimensionCount, ClusterLimits limits) {
    return Admission.admitJob(ALGORITHM, spec, createStatistics(rowCount, dimensionCount), limits);
  }

  private static InputStatistics createStatistics(long rowCount, int dimensionCount) {
    InputSchema schema = JobInput.createPoints(new double[dimensionCount][0], null, false).schema();
    List<Double> ones = Collections.nCopies(dimensionCount, 1.0);
    return new InputStatistics(schema, rowCount, 0, 0, 0, 0, ones, ones);
  }

  @ParameterizedTest
  @CsvSource({
    "80000000,2,5000,16,78,0.75",
    "200000000,2,5000,1000,78,0.02",
    "20000000000,3,5000,2000,50000,0.02",
    "2000000,32,500,16,78,0.75",
    "80000000,2,200000,16,78,0.75",
    "1000000,1024,500,16,78,0.75",
    "1,2,1,64,78,0.1",
    "45000,2,10,64,78,0.1"
  })
  void acceptsRequiredJobs(
      long rowCount,
      int dimensionCount,
      int centerCount,
      int workerCount,
      long mebibytes,
      double fraction) {
    JobPlan plan =
        admitJob(
            createSpec(centerCount, 0),
            rowCount,
            dimensionCount,
            createLimits(workerCount, mebibytes << 20, fraction));
    assertTrue(plan.rounds().size() <= 6);
    assertTrue(
        plan.rounds().stream().allMatch(round -> round.taskMemoryBytes() <= mebibytes << 20));
  }

  @Test
  void plansAssignmentsAtTheirPackedSize() {
    long rowCount = 1_200_000;
    JobSpec spec =
        JobFixtures.createSpec("kmeans", 0, Map.of("k", "20", "list_assignments", "true"));

    JobPlan plan = admitJob(spec, rowCount, 2, createLimits(3, TLS_WORKER_TASK_BYTES, 1));

    // The bit widths of a cluster index and an incompressible distance.
    long packedBytes = rowCount * (5 + 64) / Byte.SIZE;
    assertTrue(plan.resultBytes() >= packedBytes, plan.toString());
    assertTrue(plan.resultBytes() <= 1.25 * packedBytes, plan.toString());
  }

  @Test
  void trafficStopsGrowingOnceEveryWorkerHasATask() {
    ClusterLimits limits = createLimits(250, TLS_WORKER_TASK_BYTES, 0.1);
    List<RoundBound> rounds = admitJob(createSpec(5000, 0), 200_000_000, 2, limits).rounds();
    List<RoundBound> largerRounds =
        admitJob(createSpec(5000, 0), 2_000_000_000, 2, limits).rounds();
    assertEquals(
        rounds.stream().map(RoundBound::shuffleRecords).toList(),
        largerRounds.stream().map(RoundBound::shuffleRecords).toList());
  }

  @Test
  void everyCoreOfALargeFleetWorksWithoutAddingTraffic() {
    List<RoundLayout> oneCoreRounds = planFleetRounds(20_000_000_000L, 1);
    for (long rowCount : new long[] {20_000_000_000L, 2_000_000_000_000L}) {
      List<RoundLayout> rounds = planFleetRounds(rowCount, 16);
      assertEquals(6, rounds.size());
      for (int index = 0; index < rounds.size(); index++) {
        RoundLayout round = rounds.get(index);
        assertEquals(2000, round.mapTasks().taskCount(), round.toString());
        assertEquals(16, round.mapTasks().splitCount(), round.toString());
        assertTrue(
            round.bound().shuffleRecords() <= oneCoreRounds.get(index).bound().shuffleRecords());
      }
    }
  }

  private static List<RoundLayout> planFleetRounds(long rowCount, int coreCount) {
    return new KMeansPlanner(
            Schedule.create(createSpec(5000, 0), createStatistics(rowCount, 2)),
            JobFixtures.createMulticoreLimits(2000, coreCount, 50L << 30, 0.02))
        .planRounds();
  }

  @Test
  void acceptsTheLargestCenterCountAndRefusesTheNext() {
    ClusterLimits limits = createLimits(16, 8L << 30, 1);
    assertEquals(6, admitJob(createSpec(10_000_000, 0), 1L << 30, 2, limits).rounds().size());
    WinnowException refusal =
        assertThrows(
            WinnowException.class, () -> admitJob(createSpec(10_000_001, 0), 1L << 30, 2, limits));
    assertTrue(refusal.getMessage().contains("from 1 to 10000000"), refusal.getMessage());
  }

  @ParameterizedTest
  @CsvSource({"3,3", "104,104", "105,105", "106,105", "2147483647,105"})
  void plansAtMostOneHundredLloydPasses(int maxRounds, int expectedRoundCount) {
    JobSpec spec = createSpec(5, 0).withMaxRounds(maxRounds);
    assertEquals(expectedRoundCount, admitJob(spec, 10_000, 2, KMeansJobs.LIMITS).rounds().size());
  }

  @ParameterizedTest
  @CsvSource({"200000000,250", "200000000,1000", "2000000000,2000"})
  void sampledWeighingOnAWideClusterReclustersOnce(long rowCount, int workerCount) {
    ClusterLimits limits = createLimits(workerCount, TLS_WORKER_TASK_BYTES, 0.1);

    List<RoundBound> rounds = admitJob(createSpec(5000, 0), rowCount, 2, limits).rounds();

    assertEquals(
        List.of("weigh and recluster"),
        rounds.stream().map(RoundBound::name).filter(name -> name.contains("recluster")).toList());
  }

  @ParameterizedTest
  @CsvSource({"1000000,16", "400000000,64"})
  void onlyLongScansHaveSeveralTasksPerWorker(long rowCount, int expectedTaskCount) {
    Schedule schedule = Schedule.create(createSpec(1000, 0), createStatistics(rowCount, 32));

    List<RoundLayout> rounds =
        new KMeansPlanner(schedule, createLimits(16, TLS_WORKER_TASK_BYTES, 1)).planRounds();

    assertEquals(expectedTaskCount, rounds.getLast().mapTasks().taskCount());
  }

  @Test
  void exactTotalsOfManyTasksHaveSeveralReducers() {
    // With 5 rounds there is no Lloyd pass, so every row is weighed.
    RoundBound weighing =
        admitJob(
                createSpec(5000, 0).withMaxRounds(5),
                200_000_000,
                2,
                createLimits(250, TLS_WORKER_TASK_BYTES, 0.1))
            .rounds()
            .get(3);
    assertTrue(weighing.taskRecords() < weighing.shuffleRecords() / 4, weighing.toString());
  }

  @ParameterizedTest
  @CsvSource({"1,10", "2,200", "3,200", "32,100"})
  void smallJobsHaveSmallReservations(int dimensionCount, int centerCount) {
    for (RoundBound round :
        admitJob(
                createSpec(centerCount, 0),
                10_000,
                dimensionCount,
                createLimits(64, TLS_WORKER_TASK_BYTES, 0.1))
            .rounds()) {
      assertTrue(round.taskMemoryBytes() < 4 << 20, round.toString());
    }
  }

  /**
   * The engine fails on any exceeded bound; half of the jobs run at the budget that a refusal
   * names.
   */
  @Test
  void acceptedJobsRespectTheirBoundsAndRemediesWork() {
    int refusedCount = 0;
    for (int seed = 0; seed < 150; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int dimensionCount = (int) StrictMath.pow(40, random.nextDouble());
      int rowCount = (int) StrictMath.pow(40_000, Math.sqrt(random.nextDouble()));
      int centerCount = (int) StrictMath.pow(Math.min(rowCount, 300) + 1, random.nextDouble());
      double[][] points =
          PointShape.values()[seed % PointShape.values().length].createPoints(
              rowCount, dimensionCount, seed);
      double[] weights =
          random.nextBoolean()
              ? null
              : IntStream.rangeClosed(1, rowCount).mapToDouble(row -> row % 5 * 0.3).toArray();
      JobSpec spec = createSpec(centerCount, seed).withMaxRounds(random.nextInt(3, 9));
      ClusterLimits limits =
          createLimits(
              random.nextInt(40, 100),
              1L << random.nextInt(14, 25),
              random.nextBoolean() ? 1 : 0.1);
      JobInput input = JobInput.createPoints(points, weights, false);
      try {
        Admission.admitJob(ALGORITHM, spec, input.computeStatistics(), limits);
      } catch (WinnowException refusal) {
        Matcher remedy = MEMORY_REMEDY.matcher(refusal.getMessage());
        assertTrue(remedy.find(), refusal.getMessage());
        limits =
            limits.withTaskMemory(
                Long.parseLong(remedy.group(1)) << (remedy.group(2).equals("k") ? 10 : 20));
        refusedCount++;
      }
      KMeansJobs.assertValidResult(
          InProcessEngine.runJob(ALGORITHM, spec, input, limits, seed),
          points,
          weights,
          centerCount);
    }
    assertTrue(refusedCount > 30 && refusedCount < 120, "refused jobs: " + refusedCount);
  }

  @Test
  void refusesTooFewRounds() {
    WinnowException refusal =
        assertThrows(
            WinnowException.class,
            () -> admitJob(createSpec(5, 0).withMaxRounds(2), 100, 2, KMeansJobs.LIMITS));
    assertEquals(ErrorCode.ROUND_LIMIT_EXCEEDED, refusal.getCode());
    assertTrue(refusal.getMessage().contains("fit with --max-rounds 3"), refusal.getMessage());
  }

  @ParameterizedTest
  @CsvSource({
    "k,0,k is '0'",
    "k,-3,k is '-3'",
    "k,2.5,k is '2.5'",
    "k,99999999999,k is '99999999999'",
    "k,101,the input has 100 rows",
    "distances,true,k is missing",
    "list_assignments,1,list_assignments is '1'",
    "distances,yes,distances is 'yes'",
    "edge_order,weight,Parameter 'edge_order'"
  })
  void refusesInvalidParameters(String name, String value, String expectedText) {
    JobSpec spec = JobFixtures.createSpec("kmeans", 0, Map.of(name, value));
    WinnowException refusal =
        assertThrows(WinnowException.class, () -> admitJob(spec, 100, 2, KMeansJobs.LIMITS));
    assertEquals(ErrorCode.INVALID_PARAMETER, refusal.getCode());
    assertTrue(refusal.getMessage().contains(expectedText), refusal.getMessage());
  }

  @Test
  void refusesWeightsThatAreAllZero() {
    JobInput input = JobInput.createPoints(new double[][] {{1, 2}}, new double[2], false);
    WinnowException refusal =
        assertThrows(WinnowException.class, () -> KMeansJobs.runJob(input, createSpec(1, 0)));
    assertTrue(refusal.getMessage().contains("is 0 in every row"), refusal.getMessage());
  }
}
