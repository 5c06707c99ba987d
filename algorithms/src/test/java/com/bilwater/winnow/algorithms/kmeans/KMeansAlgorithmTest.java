package com.bilwater.winnow.algorithms.kmeans;

import static com.bilwater.winnow.algorithms.kmeans.KMeansJobs.ALGORITHM;
import static com.bilwater.winnow.algorithms.kmeans.KMeansJobs.assertValidResult;
import static com.bilwater.winnow.algorithms.kmeans.KMeansJobs.createSpec;
import static com.bilwater.winnow.algorithms.kmeans.KMeansJobs.runJob;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.kmeans.planning.Phase;
import com.bilwater.winnow.algorithms.kmeans.planning.Schedule;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class KMeansAlgorithmTest {
  @ParameterizedTest
  @EnumSource
  void costIsWithinFivePercentOfSequentialKMeans(PointShape shape) {
    for (int dimensionCount : new int[] {1, 2, 8}) {
      for (int centerCount : new int[] {5, 60}) {
        double[][] points = shape.createPoints(12_000, dimensionCount, centerCount);
        JobOutcome outcome = runJob(points, centerCount, dimensionCount);
        assertValidResult(outcome, points, null, centerCount);
        double reference = SequentialKMeans.computeCost(points, centerCount, 1);
        assertTrue(
            outcome.getValue("cost") <= 1.05 * reference,
            "%d dimensions, k = %d: cost %s, reference %s"
                .formatted(dimensionCount, centerCount, outcome.getValue("cost"), reference));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "OUTLIERS,400000,2,300,true",
    "CITIES,2200000,2,200,false",
    "LATTICE,400000,3,100,false",
    "CAUCHY,60000,19,100,true",
    "CITIES,200000,6,30,false"
  })
  void outputIsIndependentOfTheCluster(
      PointShape shape, int rowCount, int dimensionCount, int centerCount, boolean weighted) {
    double[] weights =
        weighted
            ? new SplittableRandom(5).doubles(rowCount, -20, 20).map(StrictMath::exp).toArray()
            : null;
    JobInput input =
        JobInput.createPoints(shape.createPoints(rowCount, dimensionCount, 4), weights, false);
    JobSpec spec = createSpec(centerCount, 9);
    JobOutcome expected =
        InProcessEngine.runJob(
            ALGORITHM,
            spec,
            input,
            JobFixtures.createLimits(1, JobFixtures.WORKER_TASK_BYTES, 1),
            1);
    JobOutcome actual =
        InProcessEngine.runJob(
            ALGORITHM, spec, input, JobFixtures.createMulticoreLimits(64, 2, 6 << 20, 0.1), 2);
    assertTrue(actual.taskCount() > expected.taskCount());
    assertEquals(expected.getResult(), actual.getResult());
    assertEquals(expected.metrics(), actual.metrics());
  }

  @ParameterizedTest
  @EnumSource(names = {"CAUCHY", "OFFSET", "LATTICE"})
  void largeInputsStayWithinFivePercentOfSequentialKMeans(PointShape shape) {
    int centerCount = 100;
    // LATTICE has 12 distinct values, so its cost must be 0.
    double[][] points = shape.createPoints(2_100_000, 1, 6);
    JobInput input = JobInput.createPoints(points, null, false);
    JobSpec spec = createSpec(centerCount, 0);
    Schedule schedule = Schedule.create(spec, input.computeStatistics());
    assertEquals(10, schedule.getMaxRowStride(Phase.WEIGH, 0));
    assertEquals(13, schedule.getMaxRowStride(Phase.LLOYD, 0));
    double cost = runJob(input, spec).getValue("cost");
    double reference = SequentialKMeans.computeLineCost(points[0], centerCount, 1);
    assertTrue(cost <= 1.05 * reference, "cost %s, reference %s".formatted(cost, reference));
  }

  @Test
  void repeatedOutliersDisableRowSampling() {
    int rowCount = 2_100_000;
    double[][] points = PointShape.UNIFORM.createPoints(rowCount, 1, 0);
    SplittableRandom random = new SplittableRandom(1);
    for (int start = 0; start < 3000; start += 10) {
      Arrays.fill(points[0], start, start + random.nextInt(1, 10), random.nextDouble(-1e9, 1e9));
    }
    // Weighted inputs are never sampled.
    double[] weights = new double[rowCount];
    Arrays.fill(weights, 1);
    JobOutcome expected = runJob(JobInput.createPoints(points, weights, false), createSpec(100, 0));
    JobOutcome actual = runJob(points, 100, 0);
    assertEquals(
        expected.getValue("cost"), actual.getValue("cost"), 0.01 * expected.getValue("cost"));
    assertTrue(
        actual.getValue("cost") <= 1.05 * SequentialKMeans.computeLineCost(points[0], 100, 1));
  }

  @Test
  void tightClustersDoNotFillTheSecondSample() {
    double[][] points = PointShape.MULTISCALE.createPoints(12_000, 8, 60);
    double reference = SequentialKMeans.computeCost(points, 60, 1);
    for (int seed = 0; seed < 15; seed++) {
      double cost = runJob(points, 60, seed).getValue("cost");
      assertTrue(cost <= 1.05 * reference, "seed %d: ratio %s".formatted(seed, cost / reference));
    }
  }

  @Test
  void everyRowCanBeACenter() {
    double[][] points = PointShape.CITIES.createPoints(3000, 2, 0);
    JobOutcome outcome = runJob(points, 3000, 0);
    assertValidResult(outcome, points, null, 3000);
    assertEquals(0, outcome.getValue("cost"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2048, 2049, 4095, 4096})
  void oneCenterIsTheMeanUpToTheDimensionLimit(int dimensionCount) {
    double[][] points = PointShape.UNIFORM.createPoints(3, dimensionCount, 0);
    for (double[] column : points) {
      column[2] = 7 * column[0] + 1;
    }
    double[][] repeated =
        Arrays.stream(points)
            .map(column -> IntStream.range(0, 600).mapToDouble(row -> column[row % 3]).toArray())
            .toArray(double[][]::new);
    double[] weights = new double[600];
    Arrays.fill(weights, 3);
    JobOutcome outcome = runJob(JobInput.createPoints(repeated, weights, false), createSpec(1, 0));
    assertValidResult(outcome, repeated, weights, 1);
    double[][] centers = KMeansJobs.getCenters(outcome, dimensionCount);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      assertEquals(Arrays.stream(points[dimension]).sum() / 3, centers[dimension][0], 1e-12);
    }
  }

  @Test
  void seedChangesTheResult() {
    double[][] points = PointShape.UNIFORM.createPoints(20_000, 2, 0);
    assertNotEquals(runJob(points, 20, 1).getResult(), runJob(points, 20, 2).getResult());
  }

  @Test
  void candidatesNeverExceedThePlan() {
    for (int seed = 0; seed < 1000; seed++) {
      PointShape shape = PointShape.values()[seed % PointShape.values().length];
      JobOutcome outcome = runJob(shape.createPoints(1000, 2, seed), 1 + seed % 7, seed);
      long plannedCount =
          outcome.plan().rounds().stream().mapToLong(RoundBound::outputRecords).max().orElseThrow();
      assertTrue(plannedCount < 500, "planned candidates: " + plannedCount);
      assertTrue(outcome.getCount("candidate_count") <= plannedCount, "seed " + seed);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 499, 500})
  void findsEveryDistinctValueWhenThereAreAtMostK(int distinctCount) {
    SplittableRandom random = new SplittableRandom(distinctCount);
    double[][] points = new double[2][400_000];
    for (int row = 0; row < points[0].length; row++) {
      // Most values occur exactly once.
      int value =
          row < distinctCount ? row : Long.numberOfTrailingZeros(random.nextLong()) % distinctCount;
      points[0][row] = 0.1 * value;
      points[1][row] = StrictMath.pow(1.1, value);
    }
    JobOutcome outcome = runJob(points, 500, 3);
    assertEquals(500, outcome.getResult().getRowCount());
    assertEquals(points[0].length, Arrays.stream(outcome.getResult().getLongs(3)).sum());
    assertEquals(0, outcome.getValue("cost"));
    assertEquals(500 - distinctCount, outcome.getCount("empty_center_count"));
    assertEquals(distinctCount < 500, outcome.metrics().labels().containsKey("note"));
  }

  @Test
  void oneCenterIsTheWeightedMean() {
    double[][] points = {{1, 2, 4, 1e9}, {0, 10, 20, -1e9}};
    double[] weights = {1000, 2000, 5000, 0};
    JobOutcome outcome = runJob(JobInput.createPoints(points, weights, false), createSpec(1, 0));
    assertValidResult(outcome, points, weights, 1);
    assertEquals(25.0 / 8, outcome.getResult().getDouble(0, 1), 1e-14);
    assertEquals(15, outcome.getResult().getDouble(0, 2), 1e-14);
  }

  @Test
  void distanceColumnsAreOptional() {
    JobOutcome outcome =
        runJob(
            JobInput.createPoints(new double[][] {{3}}, new double[] {2}, false),
            JobFixtures.createSpec("kmeans", 0, Map.of("k", "1")));
    assertEquals(
        List.of("center", "x0", "point_count", "total_weight"),
        outcome.columns().get("result").stream().map(Column::name).toList());
    assertEquals("squared input units", outcome.metrics().labels().get("cost_unit"));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1000, -600, 600, 1010})
  void extremeMagnitudesOnlyScaleTheCenters(int exponent) {
    double[][] points = PointShape.CITIES.createPoints(5000, 1, 0);
    double[][] scaled = {
      Arrays.stream(points[0]).map(value -> Math.scalb(value, exponent)).toArray()
    };
    RecordTable expected = runJob(points, 10, 0).getResult();
    JobOutcome actual = runJob(scaled, 10, 0);
    assertArrayEquals(expected.getLongs(2), actual.getResult().getLongs(2));
    assertArrayEquals(
        expected.getDoubles(1),
        Arrays.stream(actual.getResult().getDoubles(1))
            .map(value -> Math.scalb(value, -exponent))
            .toArray());
    assertEquals(exponent > 0, actual.metrics().labels().containsKey("note"));
  }

  @Test
  void initialCentersKeepTheirOrderAndConverge() {
    double[][] points = {{0, 2, 10, 12, 30, 34}};
    JobOutcome outcome = runFromCenters(points, new double[] {28, -5, 1000, 13}, 4, 6);
    assertArrayEquals(new double[] {32, 1, 1000, 11}, outcome.getResult().getDoubles(1), 1e-12);
    assertValidResult(outcome, points, null, 4);
    assertEquals(1, outcome.getCount("empty_center_count"));
    assertFalse(outcome.metrics().labels().containsKey("note"));
  }

  @Test
  void oneRoundMeasuresTheInitialCenters() {
    JobOutcome outcome = runFromCenters(new double[][] {{0, 2, 10}}, new double[] {9, 0}, 2, 1);
    assertArrayEquals(new double[] {9, 0}, outcome.getResult().getDoubles(1));
    assertEquals(5, outcome.getValue("cost"));
  }

  @Test
  void rejectsInvalidInitialCenters() {
    double[][] points = {{0, 2, 10}};
    WinnowException error =
        assertThrows(WinnowException.class, () -> runFromCenters(points, new double[] {1}, 2, 6));
    assertTrue(
        error.getMessage().contains("k is 2 but --initial-centers has 1 rows"), error.getMessage());
    error =
        assertThrows(
            WinnowException.class, () -> runFromCenters(points, new double[] {1e300}, 1, 6));
    assertEquals(ErrorCode.INPUT_LIMIT_EXCEEDED, error.getCode());
  }

  private static JobOutcome runFromCenters(
      double[][] points, double[] centers, int centerCount, int maxRounds) {
    JobSpec spec =
        KMeansJobs.addInitialCenters(createSpec(centerCount, 0).withMaxRounds(maxRounds));
    JobInput input = JobInput.createPoints(points, null, false);
    return InProcessEngine.runJob(
        ALGORITHM,
        spec,
        input,
        RecordTable.fromColumns(List.of(centers)),
        input.computeStatistics(),
        KMeansJobs.LIMITS,
        0);
  }
}
