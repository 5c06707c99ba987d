package com.bilwater.winnow.algorithms.attributes;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.names.NamedVertexAlgorithm;
import com.bilwater.winnow.algorithms.pairs.PairWeightAlgorithm;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.algorithms.testing.ReplanningAlgorithm;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DifferentAttributeAlgorithmTest {
  private static final Algorithm ALGORITHM =
      new NamedVertexAlgorithm(
          new PairWeightAlgorithm(new DifferentAttributeAlgorithm(new MatchingAlgorithm())));
  private static final ClusterLimits LARGE = createLimits(4, WORKER_TASK_BYTES, 1);
  private static final int VERTEX_COUNT = 3000;
  private static final long SEED = 5;

  enum IdKind {
    DENSE,
    SPARSE,
    NAME,
    ADDRESS,
    MIXED
  }

  /** Edges between vertex numbers. Two thirds join vertices that share a city or a provider. */
  private record Graph(int[] sources, int[] targets, double[] weights) {
    static Graph createGraph(int edgeCount) {
      SplittableRandom random = new SplittableRandom(edgeCount);
      int[] sources = random.ints(edgeCount, 0, VERTEX_COUNT).toArray();
      int[] targets =
          Arrays.stream(sources)
              .map(
                  source ->
                      (source + random.nextInt(random.nextBoolean() ? 9 : 900)) % VERTEX_COUNT)
              .toArray();
      return new Graph(
          sources, targets, random.ints(edgeCount, 1, 5000).asDoubleStream().toArray());
    }

    /**
     * The edges of each source precede those of the next, so a weight window matches few vertices.
     * Each of the {@code isolatedCount} highest vertices has only an edge within its city.
     */
    static Graph createSlowlyShrinkingGraph(int edgeCount, int vertexCount, int isolatedCount) {
      SplittableRandom random = new SplittableRandom(edgeCount);
      int sourceCount = vertexCount / 7;
      int[] sources =
          IntStream.concat(
                  IntStream.range(0, edgeCount)
                      .map(row -> (int) ((long) row * sourceCount / edgeCount)),
                  IntStream.range(vertexCount, vertexCount + isolatedCount))
              .toArray();
      int[] targets =
          Arrays.stream(sources)
              .map(
                  source ->
                      source < vertexCount ? random.nextInt(sourceCount, vertexCount) : source ^ 1)
              .toArray();
      return new Graph(
          sources, targets, IntStream.range(0, sources.length).asDoubleStream().toArray());
    }

    Graph removeAgreeingEdges() {
      int[] rows =
          IntStream.range(0, sources.length)
              .filter(
                  row ->
                      !getCity(sources[row]).equals(getCity(targets[row]))
                          && !getProvider(sources[row]).equals(getProvider(targets[row])))
              .toArray();
      return new Graph(
          Arrays.stream(rows).map(row -> sources[row]).toArray(),
          Arrays.stream(rows).map(row -> targets[row]).toArray(),
          Arrays.stream(rows).mapToDouble(row -> weights[row]).toArray());
    }

    LoadedInput loadEdges(IdKind kind, boolean weighted) {
      double[] values = weighted ? weights : null;
      return convertIds(kind, sources) instanceof long[] ids
          ? LoadedInput.storeWithSketches(
              JobInput.createEdges(ids, (long[]) convertIds(kind, targets), values), SEED)
          : LoadedInput.encodeStringIds(
              JobInput.createEdges(
                  (String[]) convertIds(kind, sources),
                  (String[]) convertIds(kind, targets),
                  values),
              SEED,
              NameHash.BIT_COUNT,
              3);
    }
  }

  /** More cities than one byte can number. */
  private static String getCity(int vertex) {
    return "city " + vertex / 10;
  }

  private static String getProvider(int vertex) {
    return "AS" + Math.floorMod(Hashing.mixBits(vertex), 2);
  }

  private static Object convertIds(IdKind kind, int[] vertices) {
    IntStream numbers = Arrays.stream(vertices);
    return switch (kind) {
      case DENSE -> numbers.mapToLong(vertex -> vertex - 7L).toArray();
      case SPARSE -> numbers.mapToLong(Hashing::mixBits).toArray();
      case NAME -> numbers.mapToObj(vertex -> "site-" + vertex).toArray(String[]::new);
      case ADDRESS ->
          numbers.mapToObj(DifferentAttributeAlgorithmTest::getAddress).toArray(String[]::new);
      case MIXED ->
          numbers
              .mapToObj(vertex -> vertex % 3 == 0 ? getAddress(vertex) : "site-" + vertex)
              .toArray(String[]::new);
    };
  }

  private static String getAddress(int vertex) {
    return "10.%d.%d.%d".formatted(vertex >> 16, vertex >> 8 & 255, vertex & 255);
  }

  private static RecordTable createTable(IdKind kind, IntStream vertexStream) {
    int[] vertices = vertexStream.toArray();
    return RecordTable.fromColumns(
        List.of(
            convertIds(kind, vertices),
            Arrays.stream(vertices)
                .mapToObj(DifferentAttributeAlgorithmTest::getCity)
                .toArray(String[]::new),
            Arrays.stream(vertices)
                .mapToObj(DifferentAttributeAlgorithmTest::getProvider)
                .toArray(String[]::new)));
  }

  private static JobSpec addOptions(JobSpec spec) {
    return spec.toBuilder()
        .sideInput("vertex_table", "/sites.csv")
        .parameter("different", "city, provider")
        .build();
  }

  private static LoadedInput addTable(JobSpec spec, LoadedInput edges, RecordTable table) {
    return edges.withSideTable(ALGORITHM.listSideDeclarations(spec).getFirst(), table);
  }

  private static JobOutcome runJob(JobSpec spec, LoadedInput input, ClusterLimits limits) {
    return InProcessEngine.runPlan(
        ALGORITHM,
        spec,
        input,
        Admission.admitJob(ALGORITHM, spec, input.statistics(), limits),
        limits,
        1);
  }

  @ParameterizedTest
  @CsvSource({
    "DENSE, true, 150000, edge_order, weight, 64, 4000, 0.2",
    "DENSE, false, 150000, edge_order, random, 16, 1600, 0.75",
    "SPARSE, true, 20000, pair_weight, max, 4, 90000, 1",
    "NAME, true, 90000, max_weight, 4000, 8, 8000, 1",
    "ADDRESS, false, 5000, edge_order, random, 4, 90000, 1"
  })
  void pairsEqualThoseOfThePrefilteredInput(
      IdKind kind,
      boolean weighted,
      int edgeCount,
      String parameter,
      String value,
      int workerCount,
      long taskKibibytes,
      double fraction) {
    Graph graph = Graph.createGraph(edgeCount);
    JobSpec plainSpec =
        createSpec("matching", SEED, Map.of(parameter, value, "list_unmatched", "true"));
    JobSpec spec = addOptions(plainSpec);
    // The table has further vertices, and repeats some rows.
    RecordTable table =
        createTable(
            kind, IntStream.concat(IntStream.range(0, VERTEX_COUNT + 50), IntStream.range(0, 20)));

    JobOutcome outcome =
        runJob(
            spec,
            addTable(spec, graph.loadEdges(kind, weighted), table),
            createLimits(workerCount, taskKibibytes << 10, fraction));

    JobOutcome expected =
        runJob(plainSpec, graph.removeAgreeingEdges().loadEdges(kind, weighted), LARGE);
    assertThat(outcome.getResult().getRowCount()).isGreaterThan(VERTEX_COUNT / 10);
    assertThat(outcome.getResult()).isEqualTo(expected.getResult());
    long vertexCount =
        IntStream.concat(Arrays.stream(graph.sources()), Arrays.stream(graph.targets()))
            .distinct()
            .count();
    assertThat(outcome.metrics().counts()).containsEntry("vertex_count", vertexCount);
    assertThat(outcome.tables().get("unmatched").getRowCount())
        .isEqualTo(vertexCount - 2L * outcome.getResult().getRowCount());
  }

  @ParameterizedTest
  @CsvSource({
    "DENSE, 700000, 20000, 0, edge_order, weight, 6, false",
    "DENSE, 700000, 20000, 30000, list_unmatched, true, 5, false",
    "SPARSE, 700000, 20000, 6000, maximize_pairs, true, 6, false",
    "ADDRESS, 600000, 9000, 500, pair_weight, max, 6, false",
    "NAME, 1100000, 20000, 0, max_weight, 1090000, 6, false",
    "NAME, 900000, 9000, 20000, pair_weight, max, 6, false",
    "MIXED, 700000, 20000, 30000, edge_order, weight, 6, false",
    "DENSE, 100000, 3000, 1000, edge_order, weight, 4, true"
  })
  void fallsBackToRanksAtTheSameEdgeAsThePrefilteredInput(
      IdKind kind,
      int edgeCount,
      int vertexCount,
      int isolatedCount,
      String parameter,
      String value,
      int maxRounds,
      boolean exact) {
    JobOutcome outcome =
        compareWithPrefilteredInput(
            Graph.createSlowlyShrinkingGraph(edgeCount, vertexCount, isolatedCount),
            kind,
            createSpec("matching", SEED, Map.of(parameter, value)).withMaxRounds(maxRounds));

    assertThat(outcome.metrics().labels()).containsEntry("exact_weight_order", "" + exact);
    assertThat(outcome.rounds().stream().anyMatch(round -> round.name().equals("match by rank")))
        .isEqualTo(!exact);
  }

  @Test
  void fallsBackAtTheSameEdgeIfNamedVerticesLoseAllTheirEdges() {
    var _ =
        compareWithPrefilteredInput(
            Graph.createSlowlyShrinkingGraph(700_000, 20_000, 30_000),
            IdKind.NAME,
            createSpec("matching", SEED, Map.of()));
  }

  /** Many vertices of these sparse graphs, and the extreme ids, have only excluded edges. */
  @ParameterizedTest
  @CsvSource({
    "DENSE, 3000, 0, weight",
    "DENSE, 60000, 20000, weight",
    "DENSE, 200000, 20000, random",
    "SPARSE, 90000, 500, random",
    "NAME, 70000, 3000, weight"
  })
  void maximizesThePairsOfThePrefilteredInput(
      IdKind kind, int edgeCount, int isolatedCount, String edgeOrder) {
    SplittableRandom random = new SplittableRandom(edgeCount);
    int vertexCount = 20_000;
    int[] sources = random.ints(edgeCount, 0, vertexCount + isolatedCount).toArray();
    int[] targets =
        Arrays.stream(sources)
            .map(source -> source < vertexCount ? random.nextInt(vertexCount) : source ^ 1)
            .toArray();
    Graph graph = new Graph(sources, targets, random.doubles(edgeCount).toArray());
    Map<String, String> parameters =
        Map.of("edge_order", edgeOrder, "list_unmatched", "true", "maximize_pairs", "true");

    JobOutcome outcome =
        compareWithPrefilteredInput(graph, kind, createSpec("matching", SEED, parameters));

    assertThat(outcome.rounds().getLast().name())
        .isEqualTo(kind == IdKind.NAME ? "resolve names" : "augment pairs");
    assertThat(outcome.tables().get("unmatched").getRowCount())
        .isEqualTo(
            IntStream.concat(Arrays.stream(sources), Arrays.stream(targets)).distinct().count()
                - 2L * outcome.getResult().getRowCount());
  }

  private static JobOutcome compareWithPrefilteredInput(
      Graph graph, IdKind kind, JobSpec plainSpec) {
    JobSpec spec = addOptions(plainSpec);
    RecordTable table =
        createTable(
            kind, IntStream.range(0, Arrays.stream(graph.sources()).max().orElseThrow() + 20_000));

    JobOutcome outcome =
        runJob(
            spec,
            addTable(spec, graph.loadEdges(kind, true), table),
            createLimits(16, 12 << 20, 0.75));

    JobOutcome expected =
        runJob(plainSpec, graph.removeAgreeingEdges().loadEdges(kind, true), LARGE);
    assertThat(outcome.getResult().getRowCount()).isGreaterThan(100);
    assertThat(outcome.getResult()).isEqualTo(expected.getResult());
    assertThat(outcome.metrics().labels()).isEqualTo(expected.metrics().labels());
    return outcome;
  }

  @Test
  void keepsItsTableUnderNewLimitsAndInTheAugmentingRound() {
    JobSpec spec = addOptions(createSpec("matching", SEED, Map.of("maximize_pairs", "true")));
    LoadedInput input =
        addTable(
            spec,
            Graph.createGraph(80_000).loadEdges(IdKind.DENSE, true),
            createTable(IdKind.DENSE, IntStream.range(0, VERTEX_COUNT)));

    RecordTable pairs = runJob(spec, input, LARGE).getResult();

    for (int row = 0; row < pairs.getRowCount(); row++) {
      assertThat(getProvider((int) pairs.getLong(row, 0) + 7))
          .isNotEqualTo(getProvider((int) pairs.getLong(row, 1) + 7));
    }
    assertThat(
            ReplanningAlgorithm.runJob(
                    ALGORITHM, spec, input, LARGE, createLimits(9, 3 << 20, 1), 1)
                .map(JobOutcome::getResult))
        .hasValue(pairs);
  }

  @ParameterizedTest
  @CsvSource({
    "DENSE, 0, false, lacks -7",
    "DENSE, 1507, false, lacks 1500",
    "SPARSE, 1, false, it lacks",
    "NAME, 9, false, of record",
    "NAME, 9, true, lacks 'site-9';",
    "ADDRESS, 259, false, lacks 10.0.1.3;",
    "ADDRESS, 259, true, lacks 10.0.1.3;"
  })
  void refusesAnIdThatTheTableLacks(
      IdKind kind, int absentVertex, boolean combinesPairs, String expectedText) {
    JobSpec spec =
        addOptions(
            createSpec(
                "matching", SEED, combinesPairs ? Map.of("pair_weight", "median") : Map.of()));
    RecordTable table =
        createTable(
            kind, IntStream.range(0, VERTEX_COUNT).filter(vertex -> vertex != absentVertex));
    LoadedInput input = addTable(spec, Graph.createGraph(20_000).loadEdges(kind, true), table);

    assertThatThrownBy(() -> runJob(spec, input, LARGE))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_INCOMPLETE)
        .hasMessageContaining(expectedText);
  }

  @Test
  void refusesDifferentRowsOfOneId() {
    JobSpec spec = addOptions(createSpec("matching", SEED, Map.of()));
    RecordTable table =
        RecordTable.fromColumns(
            List.of(
                new long[] {1, 2, 1},
                new String[] {"Oslo", "Rome", "Oslo"},
                new String[] {"a", "b", "c"}));
    LoadedInput edges =
        LoadedInput.storeUnchanged(JobInput.createEdges(new long[] {1}, new long[] {2}, null));

    assertThatThrownBy(() -> runJob(spec, addTable(spec, edges, table), LARGE))
        .hasMessageContaining("Record 3 of --vertex-table repeats the id 1 with another provider");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/sites.csv||--different is missing",
        "|city|--vertex-table is missing",
        "/sites.csv|city,CITY|distinct column names",
        "/sites.csv|id|other than id"
      })
  void refusesIncompleteOptions(
      @Nullable String location, @Nullable String different, String expectedText) {
    JobSpec spec =
        createSpec("matching", SEED, different == null ? Map.of() : Map.of("different", different))
            .toBuilder()
            .sideInput("vertex_table", location)
            .build();

    assertThatThrownBy(() -> ALGORITHM.validateSpec(spec)).hasMessageContaining(expectedText);
  }
}
