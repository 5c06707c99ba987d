package com.bilwater.winnow.algorithms.changes;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createMulticoreLimits;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.names.NamedVertexAlgorithm;
import com.bilwater.winnow.algorithms.pairs.PairWeightAlgorithm;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.algorithms.testing.ReplanningAlgorithm;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.IntBinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares forests and matchings with a previous result to their sequential definitions. */
class PreviousGraphTest {
  private static final ClusterLimits LARGE = createMulticoreLimits(2, 4, WORKER_TASK_BYTES, 1);
  private static final int VERTEX_COUNT = 3000;
  private static final long SEED = 9;

  enum IdKind {
    DENSE,
    SPARSE,
    NAME,
    /** Addresses, except for the vertices that only the previous result has. */
    ADDRESS;

    Object convertIds(IntStream vertices) {
      return switch (this) {
        case DENSE -> vertices.asLongStream().toArray();
        case SPARSE -> vertices.mapToLong(vertex -> vertex * 0x1234_5678_9abcL).toArray();
        case NAME -> vertices.mapToObj(vertex -> "site-" + vertex).toArray(String[]::new);
        case ADDRESS ->
            vertices
                .mapToObj(
                    vertex ->
                        vertex < VERTEX_COUNT
                            ? "10.0." + vertex / 256 + "." + vertex % 256
                            : "old-" + vertex)
                .toArray(String[]::new);
      };
    }
  }

  private record Pair(int lower, int higher) {
    static Pair create(int first, int second) {
      return new Pair(Math.min(first, second), Math.max(first, second));
    }
  }

  private record Row(int source, int target, double weight) {}

  /** An input, and a previous result that has duplicates and vertices that the input lacks. */
  private record Instance(IdKind kind, String type, List<Row> rows, List<Row> previous) {
    static Instance create(IdKind kind, String type, int rowCount) {
      SplittableRandom random = new SplittableRandom(rowCount);
      // Integer ids decide ties, and the order of names is unknown.
      DoubleSupplier weights =
          () -> kind == IdKind.NAME ? random.nextDouble(-20, 400) : random.nextInt(-20, 400);
      List<Row> rows = new ArrayList<>();
      while (rows.size() < rowCount) {
        rows.add(
            new Row(
                random.nextInt(VERTEX_COUNT), random.nextInt(VERTEX_COUNT), weights.getAsDouble()));
      }
      List<Row> previous = new ArrayList<>();
      new Instance(kind, type, List.copyOf(rows), List.of())
          .solve(0, 300)
          .forEach((pair, _) -> previous.add(new Row(pair.higher, pair.lower, 0)));
      previous.addAll(List.of(previous.getFirst(), new Row(1, 5000, 0), new Row(4000, 4001, 0)));
      rows.replaceAll(
          row ->
              random.nextInt(5) > 0
                  ? new Row(row.source, row.target, row.weight + random.nextInt(3))
                  : new Row(row.source, row.target, weights.getAsDouble()));
      return new Instance(kind, type, rows, previous);
    }

    Set<Pair> listPrevious() {
      return previous.stream()
          .map(row -> Pair.create(row.source, row.target))
          .collect(Collectors.toSet());
    }

    /** Returns the true weights of the result of Kruskal's or of the greedy algorithm. */
    Map<Pair, Double> solve(double threshold, double maxWeight) {
      Map<Pair, Double> weights = new HashMap<>();
      rows.stream()
          .filter(row -> row.source != row.target && row.weight <= maxWeight)
          .forEach(
              row -> weights.merge(Pair.create(row.source, row.target), row.weight, Math::min));
      Set<Pair> kept = listPrevious();
      ToDoubleFunction<Pair> getWeight = pair -> Objects.requireNonNull(weights.get(pair));
      Comparator<Pair> order =
          Comparator.<Pair>comparingDouble(
                  pair -> {
                    double weight = getWeight.applyAsDouble(pair);
                    return weight - (kept.contains(pair) ? threshold * Math.abs(weight) : 0);
                  })
              .thenComparing(pair -> !kept.contains(pair))
              .thenComparingDouble(getWeight)
              .thenComparingInt(Pair::lower)
              .thenComparingInt(Pair::higher);
      int[] groups = IntStream.range(0, VERTEX_COUNT).toArray();
      Set<Integer> matched = new HashSet<>();
      Map<Pair, Double> result = new LinkedHashMap<>();
      for (Pair pair : weights.keySet().stream().sorted(order).toList()) {
        int first = groups[pair.lower];
        int second = groups[pair.higher];
        if (type.equals("msf")
            ? first != second
            : !matched.contains(pair.lower) && !matched.contains(pair.higher)) {
          Arrays.setAll(groups, vertex -> groups[vertex] == first ? second : groups[vertex]);
          matched.addAll(List.of(pair.lower, pair.higher));
          result.put(pair, getWeight.applyAsDouble(pair));
        }
      }
      return result;
    }

    List<Object> listIds(List<Row> edges) {
      return List.of(
          kind.convertIds(edges.stream().mapToInt(Row::source)),
          kind.convertIds(edges.stream().mapToInt(Row::target)));
    }

    Algorithm getAlgorithm() {
      return new NamedVertexAlgorithm(
          new PairWeightAlgorithm(
              type.equals("msf") ? new MsfAlgorithm() : new MatchingAlgorithm()));
    }

    JobSpec createSpec(Map<String, String> parameters) {
      return JobFixtures.createSpec(type, SEED, parameters).toBuilder()
          .sideInput("previous", "/previous.csv")
          .build();
    }

    LoadedInput loadInput(JobSpec spec, boolean weighted) {
      List<Object> ids = listIds(rows);
      double[] weights = weighted ? rows.stream().mapToDouble(Row::weight).toArray() : null;
      LoadedInput edges =
          ids.getFirst() instanceof long[] sources
              ? LoadedInput.storeUnchanged(
                  JobInput.createEdges(sources, (long[]) ids.getLast(), weights))
              : LoadedInput.encodeStringIds(
                  JobInput.createEdges(
                      (String[]) ids.getFirst(), (String[]) ids.getLast(), weights),
                  SEED,
                  NameHash.BIT_COUNT,
                  3);
      return edges.withSideTable(
          getAlgorithm().listSideDeclarations(spec).getFirst(),
          RecordTable.fromColumns(listIds(previous)));
    }

    JobOutcome runJob(JobSpec spec, LoadedInput input, ClusterLimits limits) {
      JobPlan plan = Admission.admitJob(getAlgorithm(), spec, input.statistics(), limits);
      return InProcessEngine.runPlan(
          getAlgorithm(), spec, input, plan, limits, limits.workerCount());
    }

    /** Returns the pairs in two columns of {@code table}, from {@code column} on. */
    List<Pair> readPairs(RecordTable table, int column) {
      RecordTable ids = RecordTable.fromColumns(List.of(kind.convertIds(IntStream.range(0, 6000))));
      Map<Object, Integer> verticesById = new HashMap<>();
      IntStream.range(0, 6000).forEach(vertex -> verticesById.put(getId(ids, vertex, 0), vertex));
      IntBinaryOperator getVertex =
          (row, index) -> Objects.requireNonNull(verticesById.get(getId(table, row, index)));
      return IntStream.range(0, table.getRowCount())
          .mapToObj(
              row ->
                  Pair.create(
                      getVertex.applyAsInt(row, column), getVertex.applyAsInt(row, column + 1)))
          .toList();
    }

    private Object getId(RecordTable table, int row, int column) {
      return switch (kind) {
        case DENSE, SPARSE -> table.getLong(row, column);
        case NAME, ADDRESS -> table.getString(row, column);
      };
    }

    void assertChanges(JobOutcome outcome) {
      Map<Pair, String> expected = new HashMap<>();
      listPrevious().forEach(pair -> expected.put(pair, "removed"));
      readPairs(outcome.getResult(), 0)
          .forEach(pair -> expected.merge(pair, "added", (_, _) -> null));
      RecordTable changes = outcome.getTable("changes");
      List<Pair> pairs = readPairs(changes, 1);
      assertEquals(
          expected,
          IntStream.range(0, pairs.size())
              .boxed()
              .collect(Collectors.toMap(pairs::get, row -> changes.getString(row, 0))));
      assertEquals(
          Collections.frequency(expected.values(), "added"), outcome.getCount("added_count"));
      assertEquals(
          Collections.frequency(expected.values(), "removed"), outcome.getCount("removed_count"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "msf, DENSE, 60000, 0.25, list_components, true, 64, 0.2",
    "msf, SPARSE, 5000, 0, list_components, false, 16, 0.75",
    "msf, NAME, 20000, 1, pair_weight, min, 4, 1",
    "msf, ADDRESS, 8000, 0.5, pair_weight, min, 4, 1",
    "matching, DENSE, 420000, 0.25, list_unmatched, true, 64, 0.2",
    "matching, SPARSE, 90000, 0, edge_order, weight, 16, 0.75",
    "matching, NAME, 20000, 0.5, list_unmatched, true, 4, 1",
    "matching, ADDRESS, 8000, 1, edge_order, weight, 4, 1"
  })
  void resultIsThatOfTheReducedWeightsOnAnyCluster(
      String type,
      IdKind kind,
      int rowCount,
      double threshold,
      String parameter,
      String value,
      int workerCount,
      double fraction) {
    Instance instance = Instance.create(kind, type, rowCount);
    JobSpec spec =
        instance.createSpec(
            Map.of("change_threshold", "" + threshold, "max_weight", "300", parameter, value));
    LoadedInput input = instance.loadInput(spec, true);
    JobOutcome outcome = instance.runJob(spec, input, LARGE);

    Map<Pair, Double> expected = instance.solve(threshold, 300);
    List<Pair> pairs = instance.readPairs(outcome.getResult(), 0);
    double[] weights = outcome.getResult().getDoubles(2);
    assertEquals(expected.keySet(), Set.copyOf(pairs));
    assertArrayEquals(pairs.stream().mapToDouble(expected::get).toArray(), weights);
    assertEquals(Arrays.stream(weights).sum(), outcome.getValue("total_weight"), 1e-6);
    if (type.equals("msf")) {
      assertArrayEquals(Arrays.stream(weights).sorted().toArray(), weights);
    }
    instance.assertChanges(outcome);
    ClusterLimits small = createLimits(workerCount, 8 << 20, fraction);
    assertEquals(outcome.tables(), instance.runJob(spec, input, small).tables());
  }

  @ParameterizedTest
  @CsvSource({"msf, 1", "matching, 1", "matching, 2"})
  void replanKeepsTheResult(String type, int keptRoundCount) {
    Instance instance = Instance.create(IdKind.DENSE, type, type.equals("msf") ? 5000 : 100_000);
    JobSpec spec = instance.createSpec(Map.of());
    LoadedInput input = instance.loadInput(spec, true);

    assertEquals(
        instance.runJob(spec, input, LARGE).tables(),
        ReplanningAlgorithm.runJob(
                instance.getAlgorithm(),
                spec,
                input,
                LARGE,
                createLimits(3, 8 << 20, 1),
                keptRoundCount)
            .orElseThrow()
            .tables());
  }

  @Test
  void rankWindowsKeepThePairsThatTheWeightOrderHasNotReached() {
    // The light edges are among the vertices below 500, and no other edge touches those.
    SplittableRandom random = new SplittableRandom(1);
    List<Row> rows = new ArrayList<>();
    for (int row = 0; row < 300_000; row++) {
      int base = row < 100_000 ? 0 : 500;
      int source = base + random.nextInt(base == 0 ? 500 : 2500);
      rows.add(new Row(source, base + random.nextInt(base == 0 ? 500 : 2500), row));
    }
    Instance instance = new Instance(IdKind.DENSE, "matching", rows, List.of(rows.getLast()));
    JobSpec spec = instance.createSpec(Map.of()).withMaxRounds(3);
    JobOutcome outcome = instance.runJob(spec, instance.loadInput(spec, true), LARGE);

    assertEquals("false", outcome.metrics().labels().get("exact_weight_order"));
    assertEquals(0, outcome.getCount("removed_count"));
    instance.assertChanges(outcome);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void randomOrderKeepsEveryValidPair(boolean weighted) {
    Instance instance = Instance.create(IdKind.DENSE, "matching", 150_000);
    JobSpec spec = instance.createSpec(Map.of("edge_order", "random"));
    LoadedInput input = instance.loadInput(spec, weighted);
    JobOutcome outcome = instance.runJob(spec, input, createLimits(8, 1 << 20, 1));

    assertEquals(2, outcome.getCount("removed_count"));
    instance.assertChanges(outcome);
    Set<Integer> matched = new HashSet<>();
    for (Pair pair : instance.readPairs(outcome.getResult(), 0)) {
      assertTrue(matched.add(pair.lower) && matched.add(pair.higher));
    }
    assertTrue(
        instance.rows.stream()
            .allMatch(
                row ->
                    row.source == row.target
                        || matched.contains(row.source)
                        || matched.contains(row.target)));
    assertEquals(outcome.tables(), instance.runJob(spec, input, LARGE).tables());
  }

  @ParameterizedTest
  @CsvSource({
    "msf, 1, change_threshold, 0.1, ROUND_LIMIT_EXCEEDED",
    "matching, 1, change_threshold, 0.1, ROUND_LIMIT_EXCEEDED",
    "msf, 2, pair_weight, mean, ROUND_LIMIT_EXCEEDED",
    "msf, 6, change_threshold, 1.5, INVALID_PARAMETER",
    "matching, 6, change_threshold, -0.1, INVALID_PARAMETER",
    "matching, 6, maximize_pairs, true, INVALID_PARAMETER"
  })
  void refusesOptionsAtAdmission(
      String type, int roundCount, String parameter, String value, ErrorCode code) {
    Instance instance = Instance.create(IdKind.DENSE, type, 500);
    JobSpec spec = instance.createSpec(Map.of(parameter, value)).withMaxRounds(roundCount);
    InputStatistics statistics = instance.loadInput(spec, true).statistics();

    WinnowException refusal =
        assertThrows(
            WinnowException.class,
            () -> Admission.admitJob(instance.getAlgorithm(), spec, statistics, LARGE));
    assertEquals(code, refusal.getCode());
  }

  @Test
  void diskPlanCoversPreviousNamesInTheInputAndInTheChanges() {
    Instance instance = Instance.create(IdKind.NAME, "msf", 500);
    JobSpec spec = instance.createSpec(Map.of());
    String[] names =
        IntStream.range(0, 20_000).mapToObj("%01000d"::formatted).toArray(String[]::new);
    InputStatistics statistics =
        instance
            .loadInput(spec, true)
            .withSideTable(
                instance.getAlgorithm().listSideDeclarations(spec).getFirst(),
                RecordTable.fromColumns(List.of(names, names)))
            .statistics();

    long diskBytes =
        Admission.admitJob(instance.getAlgorithm(), spec, statistics, LARGE).diskBytes();
    assertTrue(diskBytes >= (2 + 3) * 2 * 20_000 * 1000L, "diskBytes=" + diskBytes);
  }
}
