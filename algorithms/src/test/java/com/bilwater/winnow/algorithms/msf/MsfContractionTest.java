package com.bilwater.winnow.algorithms.msf;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createMulticoreLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.msf.GraphShape.Ids;
import com.bilwater.winnow.algorithms.msf.GraphShape.Weights;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The cost model gives inputs this small no prefix, so the tests force one. */
class MsfContractionTest {
  private static final ClusterLimits EIGHT_WORKERS = createLimits(8, WORKER_TASK_BYTES, 1);
  private static final ClusterLimits SMALL_FRACTION = createLimits(200, WORKER_TASK_BYTES, 0.1);
  private static final ClusterLimits SMALL_MEMORY = createLimits(4, 800 << 10, 1);

  /** Runs plans with a prefix, the smaller one first, and checks their results. */
  private static List<JobOutcome> runPrefixPlans(
      JobInput input,
      ClusterLimits limits,
      Map<String, String> parameters,
      ExpectedForest expected) {
    JobSpec spec = createSpec("msf", 1, parameters);
    List<JobOutcome> outcomes =
        new MsfPlanner(spec, input.computeStatistics(), limits)
            .listPrefixPlans().stream()
                .flatMap(plan -> forceContraction(plan).stream())
                .map(
                    plan ->
                        InProcessEngine.runJob(new MsfAlgorithm(_ -> plan), spec, input, limits, 1))
                .toList();
    assertThat(outcomes).isNotEmpty().allSatisfy(expected::assertMatches);
    return outcomes;
  }

  private static List<JobOutcome> runPrefixPlans(JobInput input, ClusterLimits limits) {
    return runPrefixPlans(input, limits, Map.of(), ExpectedForest.computeForest(input));
  }

  /** Keeps the smaller prefix with join runs, in ranges, and the larger one with neither. */
  private static Optional<MsfPlan> forceContraction(MsfPlan plan) {
    Pass prefix = Objects.requireNonNull(plan.prefix());
    Operation.Select select = (Operation.Select) prefix.stages().getFirst().operation();
    boolean smaller = select.prefixEdgeCount() < 3 * prefix.getDomain().maxVertexCount();
    return Optional.of(
            new MsfPlan(
                prefix.withRangeCount(smaller ? 5 : 1),
                plan.wholeGraph().withCost(Double.MAX_VALUE),
                plan.limits(),
                plan.loadLimit()))
        .filter(_ -> smaller == select.writesJoinRun());
  }

  /** After a contraction, the last round writes only a part of the result. */
  private static boolean isContracted(JobOutcome outcome) {
    return outcome.rounds().getLast().outputRecords() < outcome.getResult().getRowCount();
  }

  @ParameterizedTest
  @CsvSource({
    "RANDOM, UNIFORM, DENSE",
    "RANDOM, ASCENDING, RANDOM",
    "RANDOM, DESCENDING, NEGATIVE_EVEN",
    "RANDOM, FEW_VALUES, MULTIPLES_OF_1024",
    "HUB, ABSENT, HIGH_BITS",
    "CLIQUES, UNIFORM, DENSE",
    "CLIQUES, ALL_MAGNITUDES, EQUAL_HALVES",
    "ONE_PARTITION, EQUAL, DENSE",
    "DUPLICATES, UNIFORM, DENSE",
    "SELF_LOOPS, UNIFORM, DENSE",
    "SELF_LOOPS, ALL_MAGNITUDES, RANDOM"
  })
  void contractionGivesTheSameForest(GraphShape shape, Weights weights, Ids ids) {
    JobInput input = shape.createGraph(140_000, 3000, weights, ids, 2);

    assertThat(runPrefixPlans(input, EIGHT_WORKERS)).allMatch(MsfContractionTest::isContracted);
    runPrefixPlans(input, SMALL_FRACTION);
    runPrefixPlans(input, SMALL_MEMORY);
  }

  @ParameterizedTest
  @EnumSource(names = {"DENSE", "RANDOM"})
  void mergesBothPassesInSeveralLevels(Ids ids) {
    JobInput input = GraphShape.RANDOM.createGraph(300_000, 4000, Weights.UNIFORM, ids, 3);

    assertThat(runPrefixPlans(input, createLimits(1000, WORKER_TASK_BYTES, 0.02)))
        .allMatch(MsfContractionTest::isContracted)
        .anyMatch(outcome -> outcome.rounds().get(1).name().equals("merge prefix"));
  }

  @ParameterizedTest
  @EnumSource(names = {"DENSE", "RANDOM"})
  void countsVerticesThatOnlyExcludedEdgesMention(Ids ids) {
    JobInput input = GraphShape.RANDOM.createGraph(140_000, 20_000, Weights.UNIFORM, ids, 4);
    Map<String, String> parameters = Map.of("min_weight", "0.4", "max_weight", "0.5");

    assertThat(
            runPrefixPlans(
                input, EIGHT_WORKERS, parameters, ExpectedForest.computeForest(input, 0.4, 0.5)))
        .allMatch(MsfContractionTest::isContracted);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNIFORM", "ASCENDING", "DESCENDING"})
  void selectsAFullShareWhateverItsFirstEdgesSuggest(Weights weights) {
    int vertexCount = 12_000;
    JobInput input = GraphShape.RANDOM.createGraph(400_000, vertexCount, weights, Ids.DENSE, 7);

    assertThat(runPrefixPlans(input, createLimits(2, WORKER_TASK_BYTES, 1)))
        .last()
        .satisfies(
            outcome ->
                assertThat(outcome.rounds().getFirst().shuffleRecords())
                    .isBetween(3L * vertexCount, 6L * vertexCount));
  }

  /**
   * The shares of ascending weights differ, so most of their join runs pass every range's start.
   */
  @ParameterizedTest
  @CsvSource({
    "UNIFORM, DENSE, 1",
    "FEW_VALUES, DENSE, 3",
    "ASCENDING, NEGATIVE_EVEN, 3",
    "UNIFORM, RANDOM, 1",
    "ABSENT, HIGH_BITS, 3"
  })
  void joinsTheLongestJoinRunsThatPrecedeEachRange(Weights weights, Ids ids, int coreCount) {
    JobInput input = GraphShape.RANDOM.createGraph(400_000, 25_000, weights, ids, 9);
    ClusterLimits limits = createMulticoreLimits(2, coreCount, WORKER_TASK_BYTES, 1);
    Algorithm algorithm = new MsfAlgorithm(MsfContractionTest::planSeveralJoinRuns);

    ExpectedForest.computeForest(input)
        .assertMatches(
            InProcessEngine.runJob(algorithm, createSpec("msf", 1, Map.of()), input, limits, 1));
  }

  private static MsfPlan planSeveralJoinRuns(MsfPlanner planner) {
    MsfPlan plan =
        Collections.max(
            planner.listPrefixPlans(),
            Comparator.comparingLong(candidate -> getSelect(candidate).countJoinRunEdges()));
    Pass prefix = Objects.requireNonNull(plan.prefix());
    List<Stage> stages = new ArrayList<>(prefix.stages());
    Stage map = stages.getFirst();
    long share = getSelect(plan).prefixEdgeCount() / map.taskCount();
    Operation.Select select =
        getSelect(plan)
            .withJoinRuns(
                LongStream.range(1, 7).mapToObj(index -> index * share / 7).toList(),
                map.groups().domain().isDense() ? share / 2 : Long.MAX_VALUE);
    stages.set(0, Stage.createSelect(select, map.groups(), prefix.recordCount(), map.taskCount()));
    return new MsfPlan(
        new Pass(prefix.scope(), null, prefix.recordCount(), stages, prefix.maxPageRows(), 5, 0, 0),
        plan.wholeGraph(),
        plan.limits(),
        plan.loadLimit());
  }

  private static Operation.Select getSelect(MsfPlan plan) {
    return (Operation.Select) Objects.requireNonNull(plan.prefix()).stages().getFirst().operation();
  }

  @Test
  void contractsDenseIdsWhoseLabelsExceed16Bits() {
    JobInput input =
        GraphShape.SELF_LOOPS.createGraph(600_000, 80_000, Weights.UNIFORM, Ids.DENSE, 8);

    assertThat(runPrefixPlans(input, EIGHT_WORKERS))
        .allMatch(MsfContractionTest::isContracted)
        .allMatch(outcome -> outcome.getCount("component_count") > NarrowVertexTable.MAX_VALUE);
  }

  @Test
  void endsWithThePrefixIfItsForestSpansTheGraph() {
    int edgeCount = 160_000;
    int vertexCount = 400;
    long[] sources = LongStream.range(0, edgeCount).map(row -> row % vertexCount).toArray();
    long[] targets = LongStream.range(0, edgeCount).map(row -> row / vertexCount).toArray();
    double[] weights = LongStream.of(sources).asDoubleStream().toArray();

    assertThat(runPrefixPlans(JobInput.createEdges(sources, targets, weights), EIGHT_WORKERS))
        .allMatch(outcome -> outcome.rounds().size() == 1);
  }

  @Test
  void readsTheWholeGraphIfNoRowIsAnEdge() {
    JobInput input = GraphShape.RANDOM.createGraph(20_000, 500, Weights.UNIFORM, Ids.DENSE, 5);

    runPrefixPlans(
        input, EIGHT_WORKERS, Map.of("min_weight", "2"), ExpectedForest.computeForest(input, 2, 3));
  }

  @Test
  void readsTheWholeGraphIfTheContractionDoesNotFit() {
    JobInput input =
        GraphShape.DUPLICATES.createGraph(1_000_000, 30_000, Weights.UNIFORM, Ids.RANDOM, 6);

    assertThat(runPrefixPlans(input, createLimits(16, 800 << 10, 1)))
        .noneMatch(MsfContractionTest::isContracted);
  }
}
