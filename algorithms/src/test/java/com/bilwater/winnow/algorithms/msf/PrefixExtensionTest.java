package com.bilwater.winnow.algorithms.msf;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createMulticoreLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.algorithms.testing.ReplanningAlgorithm;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cost model extends no prefix of inputs this small, so most tests force extensions. */
class PrefixExtensionTest {
  private static final int VERTEX_COUNT = 5000;
  private static final int EDGE_COUNT = 300_000;
  private static final ClusterLimits FOUR_WORKERS = createLimits(4, 32 << 20, 1);
  private static final String EXTENSION_ROUND = "extend prefix";

  /**
   * Returns a random graph with {@code weightCount} weights from 0 to 1. Each 50th vertex is in a
   * cluster of 4 that has few edges to others, and {@code isolatedCount} have only self-loops.
   */
  private static JobInput createGraph(int weightCount, int isolatedCount, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] sources = random.longs(EDGE_COUNT, 0, VERTEX_COUNT).toArray();
    long[] targets = new long[EDGE_COUNT];
    for (int row = 0; row < EDGE_COUNT; row++) {
      long source = sources[row];
      long target = random.nextInt(VERTEX_COUNT);
      if (Math.min(source, target) < isolatedCount) {
        target = source;
      } else if ((source % 200 >= 196 || target % 200 >= 196) && random.nextInt(16) > 0) {
        target = source % 200 >= 196 ? source ^ random.nextInt(4) : source;
      }
      targets[row] = target;
    }
    return JobInput.createEdges(
        LongStream.of(sources).map(id -> id - 100).toArray(),
        LongStream.of(targets).map(id -> id - 100).toArray(),
        random
            .ints(EDGE_COUNT, 0, weightCount)
            .mapToDouble(rank -> (double) rank / weightCount)
            .toArray());
  }

  /** Leaves all spare rounds to extensions. */
  private static MsfPlan choosePlan(MsfPlanner planner) {
    MsfPlan plan = planner.listPrefixPlans().getFirst();
    return new MsfPlan(
        plan.prefix(),
        plan.wholeGraph().withCost(Double.MAX_VALUE),
        plan.limits(),
        plan.loadLimit(),
        6 - plan.getRoundCount());
  }

  /** Chooses the shortest extension of at least {@code minFraction}, or else the cheapest pass. */
  private static Algorithm createAlgorithm(double minFraction, int rangeCount) {
    Function<List<Pass>, Pass> selector =
        passes ->
            passes.stream()
                .filter(
                    pass ->
                        pass.extension() != null && pass.extension().inputFraction() >= minFraction)
                .min(Comparator.comparingLong(pass -> requireNonNull(pass.extension()).maxKey()))
                .or(() -> passes.stream().filter(pass -> pass.extension() == null).findFirst())
                .orElseThrow()
                .withRangeCount(rangeCount)
                .withMinParallelRecords(0);
    return new MsfAlgorithm(PrefixExtensionTest::choosePlan, selector);
  }

  private static List<String> runJob(
      Algorithm algorithm,
      JobInput input,
      ClusterLimits limits,
      Map<String, String> parameters,
      ExpectedForest expected) {
    JobSpec spec = createSpec("msf", 1, parameters);
    LoadedInput loaded = LoadedInput.sortByWeight(input, 1 << 14);
    JobOutcome outcome =
        InProcessEngine.runPlan(
            algorithm,
            spec,
            loaded,
            Admission.admitJob(algorithm, spec, loaded.statistics(), limits),
            limits,
            1);
    expected.assertMatches(outcome);
    return outcome.rounds().stream().map(RoundBound::name).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_000_000})
  void extendsThePrefixOnEveryKindOfCluster(int weightCount) {
    JobInput input = createGraph(weightCount, 3, 1);
    ExpectedForest expected = ExpectedForest.computeForest(input);

    for (ClusterLimits limits :
        List.of(
            FOUR_WORKERS,
            createLimits(1, 600 << 10, 1),
            createLimits(100, 16 << 20, 0.2),
            createMulticoreLimits(1, 3, 64 << 20, 1),
            createMulticoreLimits(3, 2, 64 << 20, 1))) {
      assertThat(
              runJob(
                  createAlgorithm(0.08, weightCount == 100 ? 1 : 3),
                  input,
                  limits,
                  Map.of(),
                  expected))
          .as("%s", limits)
          .contains(EXTENSION_ROUND, "filter");
    }
  }

  @Test
  void extendsThePrefixTwice() {
    JobInput input = createGraph(1_000_000, 1, 2);

    assertThat(
            runJob(
                createAlgorithm(0.06, 2),
                input,
                FOUR_WORKERS,
                Map.of(),
                ExpectedForest.computeForest(input)))
        .startsWith("select prefix", EXTENSION_ROUND, EXTENSION_ROUND);
  }

  @Test
  void hasALastPassAfterASpanningExtensionOnlyToListTheComponents() {
    JobInput input = createGraph(1_000_000, 0, 3);
    ExpectedForest expected = ExpectedForest.computeForest(input);
    Algorithm algorithm = createAlgorithm(0.25, 1);

    assertThat(runJob(algorithm, input, FOUR_WORKERS, Map.of(), expected))
        .containsExactly("select prefix", EXTENSION_ROUND);
    assertThat(runJob(algorithm, input, FOUR_WORKERS, Map.of("list_components", "true"), expected))
        .containsExactly("select prefix", EXTENSION_ROUND, "filter");
  }

  @Test
  void continuesAfterAnExtensionWithoutAnEdge() {
    JobInput input = createGraph(1_000_000, 0, 4);
    ExpectedForest expected = ExpectedForest.computeForest(input, 0.01, 0.06);
    Map<String, String> parameters = Map.of("min_weight", "0.01", "max_weight", "0.06");

    assertThat(runJob(createAlgorithm(0.1, 1), input, FOUR_WORKERS, parameters, expected))
        .contains(EXTENSION_ROUND, "filter");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsAFinishedExtensionWhenTheLimitsChange(int keptRoundCount) {
    JobInput input = createGraph(1_000_000, 3, 5);

    JobOutcome outcome =
        ReplanningAlgorithm.runJob(
                createAlgorithm(0.08, 1),
                createSpec("msf", 1, Map.of()),
                LoadedInput.sortByWeight(input, 1 << 14),
                FOUR_WORKERS,
                createLimits(3, 2 << 20, 1),
                keptRoundCount)
            .orElseThrow();

    ExpectedForest.computeForest(input).assertMatches(outcome);
    assertThat(outcome.rounds())
        .filteredOn(round -> round.name().equals(EXTENSION_ROUND))
        .hasSize(keptRoundCount - 1);
  }

  @Test
  void mergesAnExtensionInTwoLevelsOrAbandonsItWhenTheLimitsChange() {
    JobInput input = createGraph(1_000_000, 3, 6);
    ExpectedForest expected = ExpectedForest.computeForest(input);
    ClusterLimits limits = createLimits(1000, 16 << 20, 0.02);
    Algorithm algorithm =
        new MsfAlgorithm(
            PrefixExtensionTest::chooseLongFallback, PrefixExtensionTest::chooseTwoLevels);

    List<String> rounds = runJob(algorithm, input, limits, Map.of(), expected);

    assertThat(rounds).containsSequence(EXTENSION_ROUND, "merge prefix");
    expected.assertMatches(
        ReplanningAlgorithm.runJob(
                algorithm,
                createSpec("msf", 1, Map.of()),
                LoadedInput.sortByWeight(input, 1 << 14),
                limits,
                limits.withTaskMemory(8 << 20),
                rounds.indexOf(EXTENSION_ROUND) + 1)
            .orElseThrow());
  }

  /** A later pass has no more rounds than the fallback. */
  private static MsfPlan chooseLongFallback(MsfPlanner planner) {
    MsfPlan plan = planner.listPrefixPlans().getFirst();
    Pass fallback =
        planner.listSinglePassPlans().stream()
            .map(MsfPlan::wholeGraph)
            .filter(pass -> pass.getRoundCount() == 2)
            .findFirst()
            .orElseThrow();
    return new MsfPlan(
        plan.prefix(), fallback.withCost(Double.MAX_VALUE), plan.limits(), plan.loadLimit(), 2);
  }

  /** Gives the longest extension the stages of a last pass of two rounds. */
  private static Pass chooseTwoLevels(List<Pass> passes) {
    return passes.stream()
        .map(Pass::extension)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(PrefixExtension::maxKey))
        .flatMap(
            extension ->
                passes.stream()
                    .filter(pass -> pass.getRoundCount() == 2)
                    .findFirst()
                    .map(pass -> pass.withExtension(extension)))
        .orElse(passes.getFirst());
  }

  @Test
  void endsNoExtensionAtAKeyThatAnUnknownShareOfTheRowsHas() {
    List<Long> keys = LongStream.range(0, 14).map(index -> index / 4).boxed().toList();

    assertThat(PrefixExtension.listExtensions(List.of(keys, List.of())))
        .extracting(PrefixExtension::maxKey)
        .containsExactly(0L, 1L, 2L);
    assertThat(PrefixExtension.listExtensions(List.of(List.of()))).isEmpty();
  }

  @Test
  void extendsTheProductionPrefixAndThenScansInSeveralWaves() {
    InputStatistics statistics = MsfPlannerTest.createStatistics(3e10, 1.25e8, true);
    VertexDomain domain = VertexDomain.create(statistics);
    MsfPlanner planner =
        new MsfPlanner(
            createSpec("msf", 0, Map.of()),
            statistics,
            createMulticoreLimits(160, 3, 5200L << 20, 0.125));
    PassSelector selector = new PassSelector(planner, planner.choosePlan(), List::getFirst, true);
    selector.offerExtensions(PrefixExtension.listExpectedExtensions(0.0125), 0.0125);

    PrefixExtension extension =
        requireNonNull(
            selector
                .selectPass(
                    new Scope.Contraction(domain, 124_100_000, 100_000, 121_500_000, false),
                    new Edge(3, 0, 0),
                    1)
                .extension());
    Pass last =
        selector.selectPass(
            new Scope.Contraction(domain, 124_900_000, 100, 124_800_000, false), Edge.MAX, 2);

    assertThat(extension.inputFraction()).isBetween(0.02, 0.26);
    assertThat(last.stages().getFirst().taskCount()).isGreaterThanOrEqualTo(3 * 160);
  }
}
