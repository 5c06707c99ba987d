package com.bilwater.winnow.algorithms.matching;

import static com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.checkMaximalMatching;
import static com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.readEdges;
import static com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.runJob;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createMulticoreLimits;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.matching.GraphShape.Ids;
import com.bilwater.winnow.algorithms.matching.GraphShape.Weights;
import com.bilwater.winnow.algorithms.matching.MatchingAlgorithmTest.Pair;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.alg.matching.SparseEdmondsMaximumCardinalityMatching;
import org.jgrapht.graph.SimpleGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class MaximizePairsTest {
  private static final Map<String, String> PARAMETERS =
      Map.of("maximize_pairs", "true", "list_unmatched", "true");
  private static final ClusterLimits EVERYDAY = createLimits(16, WORKER_TASK_BYTES, 0.75);
  private static final int SIDE_LENGTH = 100;
  private static final int SITE_COUNT = SIDE_LENGTH * SIDE_LENGTH;

  /** Collects edges between sites, as {@code probeCount} rows each. */
  private static final class ProbeLog {
    private final LongStream.Builder sources = LongStream.builder();
    private final LongStream.Builder targets = LongStream.builder();
    private final DoubleStream.Builder weights = DoubleStream.builder();
    private final int probeCount;

    ProbeLog(int probeCount) {
      this.probeCount = probeCount;
    }

    void addEdge(int source, int target, double weight) {
      for (int probe = probeCount - 1; probe >= 0; probe--) {
        sources.add(Hashing.mixBits(source));
        targets.add(Hashing.mixBits(target));
        weights.add(weight + probe);
      }
    }

    JobInput createInput() {
      return JobInput.createEdges(
          sources.build().toArray(), targets.build().toArray(), weights.build().toArray());
    }
  }

  /** Joins each random point of a square to its 8 nearest among those with a similar x. */
  private static JobInput createNeighborGraph(int probeCount) {
    SplittableRandom random = new SplittableRandom(1);
    double[] xs = random.doubles(SITE_COUNT).sorted().toArray();
    double[] ys = random.doubles(SITE_COUNT).toArray();
    ProbeLog log = new ProbeLog(probeCount);
    IntStream.range(0, SITE_COUNT)
        .forEach(
            site -> {
              IntToDoubleFunction distance =
                  other -> Math.hypot(xs[site] - xs[other], ys[site] - ys[other]);
              IntStream.range(Math.max(0, site - 300), Math.min(SITE_COUNT, site + 300))
                  .filter(other -> other != site && Math.abs(ys[site] - ys[other]) < 0.04)
                  .boxed()
                  .sorted(Comparator.comparingDouble(distance::applyAsDouble))
                  .limit(8)
                  .forEach(other -> log.addEdge(site, other, distance.applyAsDouble(other)));
            });
    return log.createInput();
  }

  /** One link in 20 is 50 times as heavy as the others. */
  private static JobInput createGrid(int probeCount) {
    SplittableRandom random = new SplittableRandom(2);
    ProbeLog log = new ProbeLog(probeCount);
    for (int site = 0; site < SITE_COUNT; site++) {
      for (int step : new int[] {1, SIDE_LENGTH}) {
        if (site + step < SITE_COUNT && (step > 1 || (site + 1) % SIDE_LENGTH > 0)) {
          log.addEdge(
              site, site + step, random.nextDouble(1, 3) * (random.nextInt(20) == 0 ? 50 : 1));
        }
      }
    }
    return log.createInput();
  }

  private static int countMaximumPairs(Set<Pair> edges) {
    Graph<Long, Pair> graph = new SimpleGraph<>(Pair.class);
    for (Pair pair : edges) {
      Graphs.addAllVertices(graph, List.of(pair.lowerId(), pair.higherId()));
      graph.addEdge(pair.lowerId(), pair.higherId(), pair);
    }
    return new SparseEdmondsMaximumCardinalityMatching<>(graph).getMatching().getEdges().size();
  }

  private static double getMeanWeight(JobOutcome outcome) {
    return outcome.getValue("total_weight") / outcome.getResult().getRowCount();
  }

  @ParameterizedTest
  @CsvSource({"false,1", "false,6", "true,1", "true,10"})
  void leavesATenthOfTheUnmatchedSitesAtSimilarWeight(boolean grid, int probeCount) {
    JobInput input = grid ? createGrid(probeCount) : createNeighborGraph(probeCount);
    Map<Pair, Double> edges = readEdges(input.records());
    JobOutcome greedy = runJob(input, 1, Map.of(), EVERYDAY);

    JobOutcome enlarged = runJob(input, 1, PARAMETERS, EVERYDAY);

    checkMaximalMatching(input, edges, enlarged);
    long unmatchedCount = enlarged.getCount("unmatched_vertex_count");
    assertTrue(
        10 * unmatchedCount <= greedy.getCount("unmatched_vertex_count"),
        "unmatched vertices: " + unmatchedCount);
    assertTrue(getMeanWeight(enlarged) <= 1.5 * getMeanWeight(greedy));
    double maximumFraction =
        (double) enlarged.getResult().getRowCount() / countMaximumPairs(edges.keySet());
    assertTrue(maximumFraction >= 0.995 && maximumFraction <= 1, "fraction: " + maximumFraction);
  }

  @ParameterizedTest
  @EnumSource
  void isNearlyMaximumAndDoesNotDependOnTheCluster(GraphShape shape) {
    for (Ids ids : List.of(Ids.NEGATIVE, Ids.SPARSE)) {
      JobInput input =
          shape.createInput(8000, ids, Weights.values()[(shape.ordinal() + ids.ordinal()) % 4], 1);
      Map<Pair, Double> edges = readEdges(input.records());
      JobOutcome expected = runJob(input, 2, PARAMETERS, createLimits(1, 1 << 30, 1));
      checkMaximalMatching(input, edges, expected);
      assertTrue(expected.getResult().getRowCount() >= 0.95 * countMaximumPairs(edges.keySet()));
      assertEquals(
          expected.tables(),
          runJob(input, 2, PARAMETERS, createLimits(1000, 2 << 20, 0.02)).tables());
      assertEquals(
          expected.getResult(),
          runJob(input, 2, Map.of("maximize_pairs", "true"), EVERYDAY).getResult());
    }
  }

  @ParameterizedTest
  @CsvSource({"DENSE", "SPARSE"})
  void threadsDoNotChangeTheResult(Ids ids) {
    JobInput input = GraphShape.HUB.createInput(420_000, ids, Weights.RANDOM, 3);
    JobOutcome serial = runJob(input, 4, PARAMETERS, EVERYDAY);
    JobOutcome parallel = runJob(input, 4, PARAMETERS, createMulticoreLimits(1, 4, 1 << 28, 1));
    assertEquals(MatchingPlan.AUGMENT_ROUND, parallel.rounds().getLast().name());
    assertEquals(serial.tables(), parallel.tables());
    assertEquals(serial.metrics(), parallel.metrics());
  }

  /**
   * The path has the widest id range that is numbered by offset. A distant self-loop has the plan
   * number the graph by cell, which leaves no room for the bitmap of that range.
   */
  @Test
  void searchWithoutABitmapGivesTheSameResult() {
    int vertexCount = 20_000;
    long idCount = (3 + vertexCount * 5 / 4) * 3 / 2;
    long[] ids =
        LongStream.range(0, vertexCount)
            .map(index -> index * (idCount - 1) / (vertexCount - 1))
            .toArray();
    long[] sources = ids.clone();
    long[] targets = Arrays.copyOfRange(ids, 1, vertexCount + 1);
    double[] weights = new SplittableRandom(1).doubles(vertexCount, 1, 2).toArray();
    List<JobOutcome> outcomes = new ArrayList<>();

    for (long loopId : List.of(0L, 1L << 40)) {
      sources[vertexCount - 1] = loopId;
      targets[vertexCount - 1] = loopId;
      JobInput input = JobInput.createEdges(sources, targets, weights);
      InputStatistics exact =
          input
              .computeStatistics()
              .withVertices(0, Math.max(loopId, idCount - 1), vertexCount + 1, 0);
      outcomes.add(
          InProcessEngine.runJob(
              new MatchingAlgorithm(),
              JobFixtures.createSpec("matching", 1, PARAMETERS),
              input,
              null,
              exact,
              EVERYDAY,
              1));
    }

    assertTrue(outcomes.getFirst().getResult().getRowCount() > 0.49 * vertexCount);
    assertEquals(outcomes.getFirst().getResult(), outcomes.getLast().getResult());
  }

  @Test
  void usesOnlyEdgesInTheWeightRange() {
    JobInput path =
        JobInput.createEdges(new long[] {1, 2, 3}, new long[] {2, 3, 4}, new double[] {5, 1, 9});
    assertEquals(14, runJob(path, 0, PARAMETERS, EVERYDAY).getValue("total_weight"));
    assertEquals(
        1,
        runJob(path, 0, Map.of("maximize_pairs", "true", "max_weight", "8"), EVERYDAY)
            .getValue("total_weight"));
  }
}
