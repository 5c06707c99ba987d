package com.bilwater.winnow.algorithms.matching;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.matching.GraphShape.Ids;
import com.bilwater.winnow.algorithms.matching.GraphShape.Weights;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jgrapht.Graph;
import org.jgrapht.alg.interfaces.MatchingAlgorithm.Matching;
import org.jgrapht.alg.matching.GreedyWeightedMatching;
import org.jgrapht.alg.matching.SparseEdmondsMaximumCardinalityMatching;
import org.jgrapht.graph.SimpleWeightedGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MatchingAlgorithmTest {
  private static final Algorithm ALGORITHM = new MatchingAlgorithm();
  private static final ClusterLimits EVERYDAY = createLimits(16, WORKER_TASK_BYTES, 0.75);

  record Pair(long lowerId, long higherId) {
    static Pair readRow(RecordTable table, int row) {
      long source = table.getLong(row, 0);
      long target = table.getLong(row, 1);
      return new Pair(Math.min(source, target), Math.max(source, target));
    }

    @Override
    public int hashCode() {
      return (int) Hashing.hashLong(Hashing.mixBits(lowerId), higherId);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Pair pair && lowerId == pair.lowerId && higherId == pair.higherId;
    }
  }

  static JobOutcome runJob(
      JobInput input, long seed, Map<String, String> parameters, ClusterLimits limits) {
    return InProcessEngine.runJob(
        ALGORITHM, createSpec("matching", seed, parameters), input, limits, limits.hashCode());
  }

  /** Returns the lightest weight in an inclusive range of each pair, in order of appearance. */
  private static Map<Pair, Double> readEdges(
      RecordTable table, double minWeight, double maxWeight) {
    Map<Pair, Double> edges = new LinkedHashMap<>();
    for (int row = 0; row < table.getRowCount(); row++) {
      Pair pair = Pair.readRow(table, row);
      double weight = table.getTypes().size() == 3 ? table.getDouble(row, 2) : 1;
      if (pair.lowerId() != pair.higherId() && weight >= minWeight && weight <= maxWeight) {
        edges.merge(pair, weight, Math::min);
      }
    }
    return edges;
  }

  static Map<Pair, Double> readEdges(RecordTable table) {
    return readEdges(table, -Double.MAX_VALUE, Double.MAX_VALUE);
  }

  static List<Pair> matchSequentially(Stream<Pair> orderedEdges) {
    Set<Long> matched = new HashSet<>();
    List<Pair> pairs = new ArrayList<>();
    for (Pair pair : orderedEdges.toList()) {
      if (!matched.contains(pair.lowerId()) && !matched.contains(pair.higherId())) {
        matched.addAll(List.of(pair.lowerId(), pair.higherId()));
        pairs.add(pair);
      }
    }
    return pairs;
  }

  static Stream<Pair> sortByRank(Map<Pair, Double> edges, long seed) {
    long key = Hashing.deriveKey(seed, 0);
    return edges.keySet().stream()
        .sorted(
            Comparator.comparingLong(
                pair -> Hashing.hashLong(Hashing.hashLong(key, pair.lowerId()), pair.higherId())));
  }

  static Stream<Pair> sortByWeight(Map<Pair, Double> edges) {
    return edges.entrySet().stream()
        .sorted(
            Map.Entry.<Pair, Double>comparingByValue()
                .thenComparingLong(entry -> entry.getKey().lowerId())
                .thenComparingLong(entry -> entry.getKey().higherId()))
        .map(Map.Entry::getKey);
  }

  static List<Pair> getPairs(JobOutcome outcome) {
    return IntStream.range(0, outcome.getResult().getRowCount())
        .mapToObj(row -> Pair.readRow(outcome.getResult(), row))
        .toList();
  }

  static void checkMaximalMatching(JobInput input, Map<Pair, Double> edges, JobOutcome outcome) {
    Set<Long> unmatched = new HashSet<>();
    IntStream.range(0, 2)
        .forEach(column -> Arrays.stream(input.records().getLongs(column)).forEach(unmatched::add));
    assertEquals(unmatched.size(), outcome.getCount("vertex_count"));
    for (Pair pair : getPairs(outcome)) {
      assertTrue(
          unmatched.remove(pair.lowerId()) && unmatched.remove(pair.higherId()),
          "pairs are disjoint");
    }
    Map<Pair, Double> result = readEdges(outcome.getResult());
    result.forEach((pair, weight) -> assertEquals(edges.get(pair), weight));
    assertTrue(
        edges.keySet().stream()
            .noneMatch(
                pair -> unmatched.contains(pair.lowerId()) && unmatched.contains(pair.higherId())),
        "matching is maximal");
    assertEquals(
        result.values().stream()
            .map(BigDecimal::new)
            .reduce(BigDecimal.ZERO, BigDecimal::add)
            .doubleValue(),
        outcome.getValue("total_weight"));
    assertEquals(unmatched.size(), outcome.getCount("unmatched_vertex_count"));
    if (outcome.tables().size() > 1) {
      assertEquals(
          unmatched.stream().sorted().toList(),
          Arrays.stream(outcome.getTable("unmatched").getLongs(0)).sorted().boxed().toList());
    }
  }

  @ParameterizedTest
  @EnumSource
  void randomOrderEqualsSequentialGreedy(GraphShape shape) {
    for (Ids ids : Ids.values()) {
      Weights weights = Weights.values()[(shape.ordinal() + ids.ordinal()) % 4];
      JobInput input = shape.createInput(12_000, ids, weights, 1);
      JobOutcome outcome =
          runJob(
              input,
              7,
              Map.of("edge_order", "random", "list_unmatched", "true"),
              createLimits(64, WORKER_TASK_BYTES, 0.1));
      Map<Pair, Double> edges = readEdges(input.records());
      assertEquals(matchSequentially(sortByRank(edges, 7)), getPairs(outcome), ids.toString());
      checkMaximalMatching(input, edges, outcome);
    }
  }

  @ParameterizedTest
  @EnumSource
  void smallGraphIsMatchedEntirelyInWeightOrder(GraphShape shape) {
    for (Weights weights : List.of(Weights.RANDOM, Weights.EQUAL, Weights.SORTED)) {
      JobInput input =
          shape.createInput(
              10_000, Ids.values()[(shape.ordinal() + weights.ordinal()) % 6], weights, 2);
      JobOutcome outcome = runJob(input, 0, Map.of(), EVERYDAY);
      Map<Pair, Double> edges = readEdges(input.records());
      assertEquals(matchSequentially(sortByWeight(edges)), getPairs(outcome));
      checkMaximalMatching(input, edges, outcome);
      assertEquals(1, outcome.rounds().size());
      assertTrue(outcome.taskCount() <= 3);
      assertTrue(outcome.plan().rounds().getFirst().taskMemoryBytes() < 4 << 20);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DENSE,DENSE,NONE",
    "DENSE,SPARSE,RANDOM",
    "HUB,STRIDED,NONE",
    "HUB,DENSE,SORTED",
    "CLIQUES,EXTREME,EQUAL",
    "HEAVY_DUPLICATES,SPARSE,NONE",
    "HEAVY_DUPLICATES,DENSE,RANDOM",
    "LOPSIDED_BIPARTITE,NARROW_SPARSE,NONE",
    "LOPSIDED_BIPARTITE,NEGATIVE,RANDOM"
  })
  void outputDoesNotDependOnTheCluster(GraphShape shape, Ids ids, Weights weights) {
    JobInput input = shape.createInput(450_000, ids, weights, 3);
    JobOutcome expected =
        runJob(input, 5, Map.of("list_unmatched", "true"), createLimits(1, 1 << 30, 1));
    checkMaximalMatching(input, readEdges(input.records()), expected);
    JobOutcome constrained =
        runJob(input, 5, Map.of("list_unmatched", "true"), createLimits(1000, 1600 << 10, 0.02));
    assertEquals(expected.tables(), constrained.tables());
    assertEquals(expected.metrics(), constrained.metrics());
    JobOutcome unlisted = runJob(input, 5, Map.of(), createLimits(16, 1600 << 10, 0.75));
    assertEquals(expected.getResult(), unlisted.getResult());
    assertEquals(expected.metrics(), unlisted.metrics());
    assertTrue(unlisted.rounds().size() > 1);
  }

  @ParameterizedTest
  @EnumSource
  void twoLevelMergeEqualsSequentialGreedy(GraphShape shape) {
    for (Weights weights : List.of(Weights.RANDOM, Weights.EQUAL, Weights.SORTED)) {
      Ids ids = Ids.values()[(shape.ordinal() + weights.ordinal()) % Ids.values().length];
      JobInput input = shape.createInput(60_000, ids, weights, 6);
      JobOutcome outcome = runJob(input, 0, Map.of(), createLimits(1000, WORKER_TASK_BYTES, 0.02));
      assertEquals(2, outcome.rounds().size());
      assertEquals(matchSequentially(sortByWeight(readEdges(input.records()))), getPairs(outcome));
      assertEquals(runJob(input, 0, Map.of(), EVERYDAY).metrics(), outcome.metrics());
    }
  }

  @Test
  void unmatchedListDoesNotDependOnThePartitionCount() {
    JobInput input = GraphShape.SPARSE.createInput(900_000, Ids.SPARSE, Weights.NONE, 4);
    JobOutcome single =
        runJob(input, 1, Map.of("list_unmatched", "true"), createLimits(1, WORKER_TASK_BYTES, 1));
    JobOutcome partitioned = runJob(input, 1, Map.of("list_unmatched", "true"), EVERYDAY);
    assertEquals(single.taskCount() + 2, partitioned.taskCount());
    assertEquals(single.tables(), partitioned.tables());
    assertEquals(single.metrics(), partitioned.metrics());
  }

  @Test
  void noSeedExceedsTheLoadLimit() {
    int sideSize = 500;
    JobInput input =
        JobInput.createEdges(
            LongStream.range(0, sideSize * sideSize).map(row -> row / sideSize).toArray(),
            LongStream.range(0, sideSize * sideSize)
                .map(row -> sideSize + row % sideSize)
                .toArray(),
            null);
    InputStatistics statistics = input.computeStatistics();
    long memoryBytes = 320 << 10;
    for (long seed = 0; seed < 30; seed++) {
      JobOutcome outcome =
          InProcessEngine.runJob(
              ALGORITHM,
              createSpec("matching", seed, Map.of()),
              input,
              null,
              statistics,
              createLimits(4, memoryBytes, 1),
              seed);
      assertEquals(sideSize, outcome.getResult().getRowCount());
      assertTrue(
          outcome.rounds().stream().allMatch(round -> round.taskRecords() <= memoryBytes / 16),
          "seed " + seed);
    }
  }

  @Test
  void finishesEarlyWhenFewEdgesSurvive() {
    long[] sources = LongStream.range(0, 1_000_000).map(row -> 2 * (row % 5_000)).toArray();
    JobInput input =
        JobInput.createEdges(sources, Arrays.stream(sources).map(id -> id + 1).toArray(), null);
    JobOutcome outcome = runJob(input, 3, Map.of(), createLimits(4, 512 << 10, 1));
    assertTrue(outcome.rounds().size() < outcome.plan().rounds().size());
    assertEquals(matchSequentially(sortByRank(readEdges(input.records()), 3)), getPairs(outcome));
  }

  @ParameterizedTest
  @CsvSource({"DENSE,400", "SPARSE,600"})
  void speculativeWindowFinishesTheMatchingUnlessOneTaskHasTooManyLiveRows(
      Ids ids, long taskKibibytes) {
    RecordTable records = GraphShape.DENSE.createInput(400_000, ids, Weights.NONE, 6).records();
    long[] sources = records.getLongs(0);
    long[] targets = records.getLongs(1);
    List<Integer> roundCounts = new ArrayList<>();
    for (int duplicateCount : new int[] {0, 60_000}) {
      for (int row = 0; row < duplicateCount; row++) {
        sources[row] = -1 - row % 8;
        targets[row] = -9 - row % 8;
      }
      JobInput input = JobInput.createEdges(sources, targets, null);
      JobOutcome outcome = runJob(input, 3, Map.of(), createLimits(100, taskKibibytes << 10, 1));
      Map<Pair, Double> edges = readEdges(input.records());
      assertEquals(matchSequentially(sortByRank(edges, 3)), getPairs(outcome));
      checkMaximalMatching(input, edges, outcome);
      assertEquals(3, outcome.plan().rounds().size());
      roundCounts.add(outcome.rounds().size());
    }
    assertEquals(List.of(2, 3), roundCounts);
  }

  @Test
  void acceptedJobsKeepTheirBounds() {
    int acceptedCount = 0;
    for (long seed = 0; seed < 220; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      JobInput input =
          GraphShape.values()[random.nextInt(9)].createInput(
              random.nextInt(1 << random.nextInt(18)),
              Ids.values()[random.nextInt(6)],
              Weights.values()[random.nextInt(4)],
              seed);
      Map<String, String> parameters =
          new HashMap<>(Map.of("list_unmatched", String.valueOf(random.nextBoolean())));
      if (random.nextBoolean()) {
        parameters.put("edge_order", "random");
      }
      parameters.put("maximize_pairs", String.valueOf(seed >= 150));
      JobSpec spec = createSpec("matching", seed, parameters).withMaxRounds(random.nextInt(1, 7));
      int workerCount = 1 << random.nextInt(10);
      ClusterLimits limits =
          createLimits(
              workerCount,
              random.nextLong(270 << 10, 300L << random.nextInt(10, 20)),
              Math.min(1, random.nextDouble(4, 24) / workerCount));
      try {
        checkMaximalMatching(
            input,
            readEdges(input.records()),
            InProcessEngine.runJob(ALGORITHM, spec, input, limits, seed));
        acceptedCount++;
      } catch (WinnowException refusal) {
        assertTrue(refusal.getCode().name().endsWith("_EXCEEDED"), refusal.getMessage());
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
    assertTrue(acceptedCount > 140, "accepted jobs: " + acceptedCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"weight", "random"})
  void weightRangeDropsEdgesButNotVertices(String edgeOrder) {
    JobInput input = GraphShape.HEAVY_DUPLICATES.createInput(20_000, Ids.SPARSE, Weights.RANDOM, 7);
    JobOutcome outcome =
        runJob(
            input,
            1,
            Map.of(
                "edge_order",
                edgeOrder,
                "min_weight",
                "10",
                "max_weight",
                "11.5",
                "list_unmatched",
                "true"),
            EVERYDAY);
    checkMaximalMatching(input, readEdges(input.records(), 10, 11.5), outcome);
  }

  @Test
  void selfLoopsAndDeclaredVerticesAreUnmatched() {
    JobInput edges = JobInput.createEdges(new long[] {1, 3}, new long[] {2, 3}, null);
    JobInput input =
        new JobInput(new InputSchema(edges.schema().columns(), false, false, 5), edges.records());
    JobOutcome outcome = runJob(input, 0, Map.of("list_unmatched", "true"), EVERYDAY);
    assertEquals(
        Map.of("vertex_count", 5L, "unmatched_vertex_count", 3L, "unlisted_vertex_count", 2L),
        outcome.metrics().counts());
    assertArrayEquals(new long[] {3}, outcome.getTable("unmatched").getLongs(0));
    assertEquals(Set.of("edge_order"), outcome.metrics().labels().keySet());
  }

  @Test
  void notesThatEveryRowIsASelfLoop() {
    JobInput input = JobInput.createEdges(new long[] {1, 2}, new long[] {1, 2}, null);
    String note = runJob(input, 0, Map.of(), EVERYDAY).metrics().labels().getOrDefault("note", "");
    assertTrue(note.startsWith("Every row is a self-loop"), note);
  }

  @ParameterizedTest
  @EnumSource
  void agreesWithJGraphT(GraphShape shape) {
    JobInput input = shape.createInput(2_000, Ids.DENSE, Weights.SORTED, 8);
    Graph<Long, Pair> graph = new SimpleWeightedGraph<>(Pair.class);
    readEdges(input.records())
        .forEach(
            (pair, weight) -> {
              graph.addVertex(pair.lowerId());
              graph.addVertex(pair.higherId());
              graph.addEdge(pair.lowerId(), pair.higherId(), pair);
              graph.setEdgeWeight(pair, 10_000 - weight);
            });
    Matching<Long, Pair> heaviestFirst = new GreedyWeightedMatching<>(graph, false).getMatching();
    assertEquals(
        heaviestFirst.getEdges(), Set.copyOf(getPairs(runJob(input, 0, Map.of(), EVERYDAY))));
    int maximumSize =
        new SparseEdmondsMaximumCardinalityMatching<>(graph).getMatching().getEdges().size();
    int randomSize = getPairs(runJob(input, 0, Map.of("edge_order", "random"), EVERYDAY)).size();
    assertTrue(randomSize <= maximumSize && 2 * randomSize >= maximumSize);
  }

  @ParameterizedTest
  @CsvSource({
    "edge_order,fastest",
    "edge_order,weight",
    "min_weight,1",
    "max_weight,NaN",
    "list_unmatched,maybe",
    "maximize_pairs,1",
    "k,5"
  })
  void invalidParameterOfUnweightedInputIsNamed(String name, String value) {
    JobInput input = GraphShape.PATH.createInput(3, Ids.DENSE, Weights.NONE, 0);
    WinnowException refusal =
        assertThrows(WinnowException.class, () -> runJob(input, 0, Map.of(name, value), EVERYDAY));
    assertEquals(ErrorCode.INVALID_PARAMETER, refusal.getCode());
    assertTrue(refusal.getMessage().contains(name), refusal.getMessage());
  }
}
