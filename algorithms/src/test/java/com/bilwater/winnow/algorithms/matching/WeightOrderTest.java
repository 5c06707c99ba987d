package com.bilwater.winnow.algorithms.matching;

import static com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.checkMaximalMatching;
import static com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.getPairs;
import static com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.matchSequentially;
import static com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.readEdges;
import static com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.sortByRank;
import static com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.sortByWeight;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.matching.GraphShape.Ids;
import com.bilwater.winnow.algorithms.matching.GraphShape.Weights;
import com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.Pair;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.algorithms.testing.ReplanningAlgorithm;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Graphs of more edges than one weight window has. */
class WeightOrderTest {
  private static final ClusterLimits LARGE = createLimits(4, WORKER_TASK_BYTES, 1);
  private static final ClusterLimits SMALL = createLimits(100, 2200 << 10, 0.2);

  private static JobOutcome runJob(JobSpec spec, JobInput input, ClusterLimits limits) {
    return InProcessEngine.runJob(new MatchingAlgorithm(), spec, input, limits, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "DENSE,SPARSE,RANDOM,4",
    "HUB,DENSE,RANDOM,6",
    "CLIQUES,EXTREME,EQUAL,12",
    "HEAVY_DUPLICATES,DENSE,RANDOM,6"
  })
  void equalsSequentialGreedyByWeight(GraphShape shape, Ids ids, Weights weights, int maxRounds) {
    JobInput input = shape.createInput(300_000, ids, weights, 5);

    JobOutcome outcome =
        runJob(createSpec("matching", 9, Map.of()).withMaxRounds(maxRounds), input, SMALL);

    assertThat(getPairs(outcome))
        .isEqualTo(matchSequentially(sortByWeight(readEdges(input.records()))));
    assertThat(outcome.metrics().labels()).containsEntry("exact_weight_order", "true");
  }

  @Test
  void staysInWeightOrderBeyond64Rounds() {
    int vertexCount = 2600;
    long[] pairs =
        LongStream.range(0, vertexCount * vertexCount)
            .filter(pair -> pair / vertexCount < pair % vertexCount)
            .toArray();
    JobInput input =
        JobInput.createEdges(
            Arrays.stream(pairs).map(pair -> pair / vertexCount).toArray(),
            Arrays.stream(pairs).map(pair -> pair % vertexCount).toArray(),
            Arrays.stream(pairs).asDoubleStream().toArray());

    JobOutcome outcome =
        runJob(createSpec("matching", 9, Map.of()).withMaxRounds(Integer.MAX_VALUE), input, LARGE);

    assertThat(outcome.rounds()).hasSizeGreaterThan(64);
    assertThat(outcome.metrics().labels()).containsEntry("exact_weight_order", "true");
  }

  /** The edges of each vertex precede those of the next, so a window matches few vertices. */
  private static JobInput createGraphThatShrinksSlowly() {
    int edgeCount = 400_000;
    SplittableRandom random = new SplittableRandom(4);
    return JobInput.createEdges(
        IntStream.range(0, edgeCount).mapToLong(row -> row / 200).toArray(),
        random.longs(edgeCount, 2000, 15_000).toArray(),
        IntStream.range(0, edgeCount).asDoubleStream().toArray());
  }

  @ParameterizedTest
  @CsvSource({"5, false, false", "5, true, false", "6, true, false", "12, true, true"})
  void fallsBackToRanksAtTheSameEdgeOnEveryCluster(
      int maxRounds, boolean listsUnmatched, boolean exact) {
    JobInput input = createGraphThatShrinksSlowly();
    Map<Pair, Double> edges = readEdges(input.records());
    JobSpec spec =
        createSpec("matching", 9, Map.of("list_unmatched", "" + listsUnmatched))
            .withMaxRounds(maxRounds);

    JobOutcome outcome = runJob(spec, input, LARGE);
    JobOutcome constrained = runJob(spec, input, SMALL);

    checkMaximalMatching(input, edges, outcome);
    assertThat(constrained.tables()).isEqualTo(outcome.tables());
    assertThat(constrained.metrics()).isEqualTo(outcome.metrics());
    assertThat(outcome.metrics().labels()).containsEntry("exact_weight_order", "" + exact);
    List<Pair> actual = getPairs(outcome);
    List<Pair> byWeight = matchSequentially(sortByWeight(edges));
    int mismatchIndex = Arrays.mismatch(actual.toArray(), byWeight.toArray());
    assertThat(mismatchIndex < 0).isEqualTo(exact);
    if (!exact) {
      assertThat(actual)
          .isEqualTo(
              matchSequentially(
                  Stream.concat(byWeight.stream().limit(mismatchIndex), sortByRank(edges, 9))));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "weight, 1, list_unmatched",
    "weight, 2, maximize_pairs",
    "weight, 3, list_unmatched",
    "weight, 4, list_unmatched",
    "random, 1, maximize_pairs"
  })
  void keepsItsRoundsUnderNewLimits(String edgeOrder, int keptRoundCount, String flag) {
    JobInput input = createGraphThatShrinksSlowly();
    JobSpec spec = createSpec("matching", 9, Map.of("edge_order", edgeOrder, flag, "true"));

    JobOutcome outcome =
        ReplanningAlgorithm.runJob(
                new MatchingAlgorithm(),
                spec,
                LoadedInput.storeUnchanged(input),
                LARGE,
                SMALL,
                keptRoundCount)
            .orElseThrow();

    JobOutcome expected = runJob(spec, input, LARGE);
    assertThat(outcome.rounds()).hasSizeGreaterThan(keptRoundCount);
    assertThat(outcome.tables()).isEqualTo(expected.tables());
    assertThat(outcome.metrics()).isEqualTo(expected.metrics());
  }
}
