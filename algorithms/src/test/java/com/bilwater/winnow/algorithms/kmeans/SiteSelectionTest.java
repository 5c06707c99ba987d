package com.bilwater.winnow.algorithms.kmeans;

import static com.bilwater.winnow.algorithms.kmeans.KMeansJobs.ALGORITHM;
import static com.bilwater.winnow.algorithms.kmeans.KMeansJobs.LIMITS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.core.round.Admission;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests k-means with candidates and with a previous result. */
class SiteSelectionTest {
  private static final int CENTER_COUNT = 60;
  private static final int ROW_COUNT = 40_000;
  private static final ClusterLimits MANY_WORKERS = JobFixtures.createLimits(64, 4 << 20, 0.2);

  /** Returns a side input whose site i has the id "site-i". */
  private static RecordTable createSites(
      double[][] positions, IntToDoubleFunction capacities, IntFunction<String> fixedFlags) {
    int count = positions[0].length;
    return createSites(
        positions,
        IntStream.range(0, count).mapToObj(site -> "site-" + site).toArray(String[]::new),
        capacities,
        fixedFlags);
  }

  private static RecordTable createSites(
      double[][] positions,
      String[] ids,
      IntToDoubleFunction capacities,
      IntFunction<String> fixedFlags) {
    List<Object> columns = new ArrayList<>(List.of((Object[]) positions));
    columns.add(ids);
    columns.add(IntStream.range(0, ids.length).mapToDouble(capacities).toArray());
    columns.add(IntStream.range(0, ids.length).mapToObj(fixedFlags).toArray(String[]::new));
    return RecordTable.fromColumns(columns);
  }

  private static RecordTable createSites(double[][] positions) {
    return createSites(positions, _ -> Double.NaN, _ -> "");
  }

  private static List<String> listIds(JobOutcome outcome) {
    return outcome.getResult().getStrings(outcome.getResult().getTypes().size() - 1);
  }

  private static RecordTable convertToPrevious(JobOutcome outcome, int dimensionCount) {
    return createSites(
        KMeansJobs.getCenters(outcome, dimensionCount),
        listIds(outcome).toArray(String[]::new),
        _ -> Double.NaN,
        _ -> "");
  }

  private static JobSpec createSpec(int centerCount, double maxLoad) {
    JobSpec spec = KMeansJobs.createSpec(centerCount, 3);
    return Double.isInfinite(maxLoad)
        ? spec
        : spec.toBuilder().parameter("max_load", "" + maxLoad).build();
  }

  private static JobOutcome runJob(
      JobSpec baseSpec, JobInput points, Map<String, RecordTable> sides, ClusterLimits limits) {
    JobSpecBuilder builder = baseSpec.toBuilder();
    sides.keySet().forEach(name -> builder.sideInput(name, "/" + name));
    JobSpec spec = builder.build();
    LoadedInput input = LoadedInput.storeUnchanged(points);
    for (SideDeclaration side : ALGORITHM.listSideDeclarations(spec)) {
      input = input.withSideTable(side, Objects.requireNonNull(sides.get(side.name())));
    }
    JobPlan plan = Admission.admitJob(ALGORITHM, spec, input.statistics(), limits);
    return InProcessEngine.runPlan(ALGORITHM, spec, input, plan, limits, limits.workerCount());
  }

  private static JobOutcome runJob(
      JobSpec spec, double[][] points, Map<String, RecordTable> sides) {
    return runJob(spec, JobInput.createPoints(points, null, false), sides, LIMITS);
  }

  @ParameterizedTest
  @CsvSource({
    "CITIES, 2, false",
    "CITIES, 8, true",
    "LATTICE, 2, true",
    "OUTLIERS, 1, false",
    "OFFSET, 3, false"
  })
  void choosesDistinctCandidatesOnAnyCluster(
      PointShape shape, int dimensionCount, boolean weighted) {
    double[][] points = shape.createPoints(10_000, dimensionCount, 1);
    double[] weights = weighted ? new SplittableRandom(2).doubles(10_000, 0, 2).toArray() : null;
    double[][] positions = PointShape.sliceRows(points, 0, 400);
    IntToDoubleFunction capacities = site -> site % 2 == 0 ? Double.NaN : 200;
    Map<String, RecordTable> sides =
        Map.of("candidates", createSites(positions, capacities, site -> site < 3 ? "True" : ""));
    JobInput input = JobInput.createPoints(points, weights, false);
    JobSpec spec = createSpec(CENTER_COUNT, 300);
    JobOutcome outcome = runJob(spec, input, sides, LIMITS);

    KMeansJobs.assertValidResult(outcome, points, weights, CENTER_COUNT);
    List<String> ids = listIds(outcome);
    assertEquals(CENTER_COUNT, Set.copyOf(ids).size());
    assertTrue(ids.containsAll(List.of("site-0", "site-1", "site-2")));
    double overflow = 0;
    double totalLoad = 0;
    for (int center = 0; center < CENTER_COUNT; center++) {
      int site = Integer.parseInt(ids.get(center).substring("site-".length()));
      assertEquals(positions[0][site], outcome.getResult().getDouble(center, 1));
      double load =
          weighted
              ? outcome.getResult().getDouble(center, dimensionCount + 4)
              : (double) outcome.getResult().getLong(center, dimensionCount + 1);
      totalLoad += load;
      overflow += Math.max(0, load - (site % 2 == 0 ? 300 : 200));
    }
    assertEquals(overflow / totalLoad, outcome.getValue("overflow_fraction"), 1e-12);
    JobOutcome other = runJob(spec, input, sides, MANY_WORKERS);
    assertEquals(outcome.tables(), other.tables());
    assertEquals(outcome.metrics(), other.metrics());
  }

  @Test
  void respectsCapacitiesThatFreeCentersExceed() {
    double[][] points = PointShape.CITIES.createPoints(ROW_COUNT, 2, 4);
    Map<String, RecordTable> sides =
        Map.of("candidates", createSites(PointShape.sliceRows(points, 0, 900)));
    double maxLoad = 2.0 * ROW_COUNT / CENTER_COUNT;
    JobOutcome free = KMeansJobs.runJob(points, CENTER_COUNT, 3);
    JobOutcome unlimited =
        runJob(createSpec(CENTER_COUNT, Double.POSITIVE_INFINITY), points, sides);
    JobOutcome limited = runJob(createSpec(CENTER_COUNT, maxLoad), points, sides);

    assertThat(Arrays.stream(unlimited.getResult().getLongs(3)).max().orElseThrow())
        .isGreaterThan((long) (1.3 * maxLoad));
    assertThat(unlimited.getValue("cost")).isLessThan(1.3 * free.getValue("cost"));
    assertThat(limited.getValue("overflow_fraction")).isLessThanOrEqualTo(0.005);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void findsTheBestSitesOfASmallInstance(int centerCount) {
    double[][] points = {{0, 1, 2, 100, 101, 102, 103}};
    JobOutcome outcome =
        runJob(
            createSpec(centerCount, Double.POSITIVE_INFINITY),
            points,
            Map.of("candidates", createSites(new double[][] {{-50, 1, 60, 101, 101}})));

    List<String> expected =
        switch (centerCount) {
          case 1 -> List.of("site-2");
          case 2 ->
              List.of("site-1", listIds(outcome).getLast().equals("site-4") ? "site-4" : "site-3");
          default -> List.of("site-0", "site-1", "site-2", "site-3", "site-4");
        };
    assertEquals(expected, listIds(outcome));
  }

  @Test
  void replacesOnlyTheSiteThatIsNoLongerACandidate() {
    double[][] points = PointShape.CITIES.createPoints(ROW_COUNT, 2, 5);
    double[][] positions = PointShape.sliceRows(points, 0, 500);
    JobSpec spec = createSpec(CENTER_COUNT, Double.POSITIVE_INFINITY);
    JobOutcome first = runJob(spec, points, Map.of("candidates", createSites(positions)));
    String closedId = listIds(first).get(7);
    String[] ids = createSites(positions).getStrings(2).toArray(String[]::new);
    Arrays.setAll(ids, site -> ids[site].equals(closedId) ? "successor" : ids[site]);
    RecordTable candidates = createSites(positions, ids, _ -> Double.NaN, _ -> "");

    JobOutcome second =
        runJob(
            spec,
            points,
            Map.of("candidates", candidates, "previous", convertToPrevious(first, 2)));

    RecordTable changes = second.getTable("changes");
    assertEquals(List.of("removed", "added"), changes.getStrings(0));
    assertArrayEquals(new long[] {7, 7}, changes.getLongs(1));
    List<String> expectedIds = new ArrayList<>(listIds(first));
    expectedIds.set(7, changes.getString(1, 4));
    assertEquals(expectedIds, listIds(second));
    assertEquals(closedId, changes.getString(0, 4));
  }

  /** With 60 rows per site, the estimated loads near a swap are often wrong. */
  @Test
  void replacesPreviousSitesOnlyForLessCostOrLessOverflow() {
    int changedCount = 0;
    for (int seed = 0; seed < 150; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      double[][] all = {random.doubles(620).toArray(), random.doubles(620).toArray()};
      double[][] points = PointShape.sliceRows(all, 300, 300);
      RecordTable candidates = createSites(PointShape.sliceRows(all, 600, 20));
      JobSpec spec = createSpec(5, 63).withMaxRounds(2 + seed % 3);
      RecordTable previous =
          convertToPrevious(
              runJob(spec, PointShape.sliceRows(all, 0, 300), Map.of("candidates", candidates)), 2);

      JobOutcome outcome =
          runJob(spec, points, Map.of("candidates", candidates, "previous", previous));

      if (outcome.getCount("added_count") > 0) {
        JobOutcome kept = runJob(spec, points, Map.of("candidates", previous));
        assertTrue(
            outcome.getValue("cost") < kept.getValue("cost")
                || outcome.getValue("overflow_fraction") < kept.getValue("overflow_fraction"),
            "seed " + seed);
        changedCount++;
      }
    }
    assertThat(changedCount).isGreaterThan(30);
  }

  /** In 40 dimensions, a row's nearest open site is often no neighbor of its nearest candidate. */
  @ParameterizedTest
  @CsvSource({"13, 0.5, 24, 3", "73, 0.5, 18, 3", "194, 1, 22, 4"})
  void appliesTheChangeThresholdInManyDimensions(
      int seed, double threshold, double maxLoad, int roundCount) {
    SplittableRandom random = new SplittableRandom(seed);
    double[][] all = new double[40][];
    Arrays.setAll(all, _ -> random.doubles(720).toArray());
    double[][] points = PointShape.sliceRows(all, 300, 300);
    RecordTable candidates = createSites(PointShape.sliceRows(all, 600, 120));
    JobSpec spec = createSpec(30, maxLoad).withMaxRounds(roundCount);
    JobOutcome first =
        runJob(spec, PointShape.sliceRows(all, 0, 300), Map.of("candidates", candidates));
    RecordTable previous = convertToPrevious(first, all.length);
    Map<String, RecordTable> sides = Map.of("candidates", candidates, "previous", previous);
    JobSpec changeSpec = spec.toBuilder().parameter("change_threshold", "" + threshold).build();

    JobOutcome outcome = runJob(changeSpec, points, sides);

    JobOutcome kept = runJob(spec, points, Map.of("candidates", previous));
    assertTrue(
        outcome.getValue("overflow_fraction") < kept.getValue("overflow_fraction")
            || kept.getValue("cost") - outcome.getValue("cost")
                >= threshold * computeRemovedCost(points, first, outcome));
    assertEquals(
        outcome.tables(),
        runJob(changeSpec, JobInput.createPoints(points, null, false), sides, MANY_WORKERS)
            .tables());
  }

  /** Many rows have several nearest sites, and the previous centers are not in candidate order. */
  @Test
  void appliesTheChangeThresholdOnAnIntegerGrid() {
    int seed = 34;
    SplittableRandom random = new SplittableRandom(seed);
    double[][] all = new double[4][];
    Arrays.setAll(all, _ -> random.ints(600, 0, 5).asDoubleStream().toArray());
    double[][] points = PointShape.sliceRows(all, 300, 300);
    int[] nodes = random.ints(0, 625).distinct().limit(120).toArray();
    RecordTable candidates = createGridSites(nodes, IntStream.range(0, 120).boxed().toList());
    JobSpec spec = createSpec(30, 14).withMaxRounds(3);
    JobOutcome first =
        runJob(spec, PointShape.sliceRows(all, 0, 300), Map.of("candidates", candidates));
    List<Integer> previousSites = new ArrayList<>();
    listIds(first)
        .forEach(id -> previousSites.add(Integer.valueOf(id.substring("site-".length()))));
    Collections.shuffle(previousSites, new Random(seed));
    RecordTable previous = createGridSites(nodes, previousSites);
    Map<String, RecordTable> sides = Map.of("candidates", candidates, "previous", previous);
    JobSpec changeSpec = spec.toBuilder().parameter("change_threshold", "1").build();

    JobOutcome outcome = runJob(changeSpec, points, sides);

    KMeansJobs.assertValidResult(outcome, points, null, 30);
    JobOutcome kept = runJob(spec, points, Map.of("candidates", previous));
    assertTrue(
        outcome.getValue("overflow_fraction") < kept.getValue("overflow_fraction")
            || kept.getValue("cost") - outcome.getValue("cost")
                >= computeRemovedCost(points, kept, outcome));
    assertEquals(
        outcome.tables(),
        runJob(changeSpec, JobInput.createPoints(points, null, false), sides, MANY_WORKERS)
            .tables());
  }

  /** Returns {@code sites}, where the coordinates of site i are the base-5 digits of node i. */
  private static RecordTable createGridSites(int[] nodes, List<Integer> sites) {
    double[][] positions =
        IntStream.of(1, 5, 25, 125)
            .mapToObj(
                stride ->
                    sites.stream()
                        .mapToInt(site -> nodes[site] / stride % 5)
                        .asDoubleStream()
                        .toArray())
            .toArray(double[][]::new);
    String[] ids = sites.stream().map(site -> "site-" + site).toArray(String[]::new);
    return createSites(positions, ids, _ -> Double.NaN, _ -> "");
  }

  /** Returns the cost of the rows whose nearest site in {@code before} is not in {@code after}. */
  private static double computeRemovedCost(double[][] points, JobOutcome before, JobOutcome after) {
    double[][] centers = KMeansJobs.getCenters(before, points.length);
    double cost = 0;
    for (int row = 0; row < points[0].length; row++) {
      int center = SequentialKMeans.findNearest(points, row, centers);
      if (!listIds(after).contains(listIds(before).get(center))) {
        cost += SequentialKMeans.computeSquaredDistance(points, row, centers, center);
      }
    }
    return cost;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void keepsCentersUntilANewMarketOpens(int dimensionCount) {
    double[][] all = PointShape.CITIES.createPoints(ROW_COUNT + 1200, dimensionCount, 6);
    JobOutcome first = KMeansJobs.runJob(PointShape.sliceRows(all, 0, ROW_COUNT), CENTER_COUNT, 1);
    Map<String, RecordTable> sides =
        Map.of("previous", createSites(KMeansJobs.getCenters(first, dimensionCount)));
    JobSpec spec = createSpec(CENTER_COUNT, Double.POSITIVE_INFINITY);

    JobOutcome similar = runJob(spec, PointShape.sliceRows(all, 1200, ROW_COUNT), sides);
    assertTrue(similar.getCount("added_count") <= 1);

    Arrays.setAll(all[0], row -> all[0][row] + (row < ROW_COUNT ? 0 : 5000));
    JobOutcome extended = runJob(spec, all, sides);
    KMeansJobs.assertValidResult(extended, all, null, CENTER_COUNT);
    assertTrue(
        extended.getValue("cost")
            <= 1.2 * KMeansJobs.runJob(all, CENTER_COUNT, 1).getValue("cost"));
    double[] before = first.getResult().getDoubles(1);
    assertEquals(
        IntStream.range(0, CENTER_COUNT)
            .filter(center -> before[center] != extended.getResult().getDouble(center, 1))
            .count(),
        extended.getCount("removed_count"));
    assertEquals(
        extended.tables(),
        runJob(spec, JobInput.createPoints(all, null, false), sides, MANY_WORKERS).tables());
  }

  @ParameterizedTest
  @CsvSource({"2, 0, 2", "4, 0, 0", "7, 3, 0"})
  void keepsAsManyPreviousCentersAsKAllows(int centerCount, long addedCount, long removedCount) {
    double[][] points = {{0, 0, 0, 10, 10, 10, 20, 20}};
    JobOutcome outcome =
        runJob(
            createSpec(centerCount, Double.POSITIVE_INFINITY),
            points,
            Map.of("previous", createSites(new double[][] {{0, 14, 10, 20}})));

    KMeansJobs.assertValidResult(outcome, points, null, centerCount);
    assertEquals(addedCount, outcome.getCount("added_count"));
    assertEquals(removedCount, outcome.getCount("removed_count"));
  }

  @ParameterizedTest
  @CsvSource({
    "4, 6, b, 1, false, at most the 3 rows of --candidates",
    "2, 6, a, 1, false, several rows with the id 'a'",
    "2, 6, b, -1, false, must be at least 0",
    "2, 6, b, 1, true, at least the 3 fixed rows",
    "2, 6, b, 1, maybe, is 'maybe' but must be true",
    "2, 1, b, 1, false, requires 2 rounds"
  })
  void refusesInvalidCandidates(
      int centerCount, int roundCount, String id, double capacity, String fixed, String message) {
    double[][] points = {{1, 2, 3, 4}};
    RecordTable candidates =
        createSites(
            new double[][] {{1, 2, 3}}, new String[] {"a", id, "c"}, _ -> capacity, _ -> fixed);
    JobSpec spec = createSpec(centerCount, 5).withMaxRounds(roundCount);

    WinnowException refusal =
        assertThrows(
            WinnowException.class, () -> runJob(spec, points, Map.of("candidates", candidates)));
    assertTrue(String.valueOf(refusal.getMessage()).contains(message), refusal.getMessage());
  }

  @Test
  void refusesACapacityOfNegativeInfinity() {
    double[][] points = {{0, 1, 2}};
    RecordTable sites = createSites(points, site -> Double.NEGATIVE_INFINITY, _ -> "");
    assertThatThrownBy(() -> runJob(createSpec(1, 5), points, Map.of("candidates", sites)))
        .hasMessageContainingAll("capacity", "at least 0");
  }
}
