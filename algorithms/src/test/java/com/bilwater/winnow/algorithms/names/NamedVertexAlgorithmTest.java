package com.bilwater.winnow.algorithms.names;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.pairs.PairWeightAlgorithm;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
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
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.OmittedRows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.alg.connectivity.ConnectivityInspector;
import org.jgrapht.alg.interfaces.SpanningTreeAlgorithm.SpanningTree;
import org.jgrapht.alg.spanning.KruskalMinimumSpanningTree;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.WeightedPseudograph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NamedVertexAlgorithmTest {
  private static final ClusterLimits EVERYDAY = createLimits(16, WORKER_TASK_BYTES, 0.75);

  private static final JobSpec FOREST =
      createSpec("msf", 1, Map.of("list_components", "true")).withMaxRounds(12);
  private static final JobSpec MATCHING =
      createSpec("matching", 1, Map.of("list_unmatched", "true"));

  /**
   * Returns names that differ only in case, leading zeros or a suffix, some addresses, and a few
   * long ones.
   */
  private static String getName(int vertex) {
    int number = vertex / 6;
    return switch (vertex % 6) {
      case 0 -> "host-" + number;
      case 1 -> "HOST-" + number;
      case 2 -> "0" + number;
      case 3 -> getAddress(number);
      case 4 -> "Zürich, \"東京\"+" + number;
      default -> "10.0." + number + (number % 50 == 0 ? ".example".repeat(120) : "");
    };
  }

  private static String getAddress(int vertex) {
    return "%d.0.%d.%d".formatted(vertex % 2 * 255, vertex / 256, vertex % 256);
  }

  private static JobInput createInput(int edgeCount, int vertexCount) {
    return createInput(edgeCount, vertexCount, NamedVertexAlgorithmTest::getName);
  }

  private static JobInput createInput(int edgeCount, int vertexCount, IntFunction<String> naming) {
    SplittableRandom random = new SplittableRandom(edgeCount);
    Supplier<String[]> endpoints =
        () -> random.ints(edgeCount, 0, vertexCount).mapToObj(naming).toArray(String[]::new);
    return JobInput.createEdges(
        endpoints.get(),
        endpoints.get(),
        random.ints(edgeCount, 0, 500).asDoubleStream().toArray());
  }

  private static Graph<String, DefaultWeightedEdge> readGraph(RecordTable edges) {
    Graph<String, DefaultWeightedEdge> graph = new WeightedPseudograph<>(DefaultWeightedEdge.class);
    for (int row = 0; row < edges.getRowCount(); row++) {
      Graphs.addEdgeWithVertices(
          graph, edges.getString(row, 0), edges.getString(row, 1), edges.getDouble(row, 2));
    }
    return graph;
  }

  private static void assertComponents(
      Graph<String, DefaultWeightedEdge> graph, RecordTable table) {
    Map<String, Set<String>> components = new HashMap<>();
    for (int row = 0; row < table.getRowCount(); row++) {
      components
          .computeIfAbsent(table.getString(row, 1), _ -> new HashSet<>())
          .add(table.getString(row, 0));
    }
    assertEquals(graph.vertexSet().size(), table.getRowCount());
    assertEquals(
        new HashSet<>(new ConnectivityInspector<>(graph).connectedSets()),
        new HashSet<>(components.values()));
    components.forEach((label, vertices) -> assertTrue(vertices.contains(label), label));
  }

  private static Algorithm createAlgorithm(JobSpec spec, int hashBits) {
    return new NamedVertexAlgorithm(
        spec.type().equals("msf") ? new MsfAlgorithm() : new MatchingAlgorithm(), hashBits);
  }

  private static JobOutcome runLoaded(
      JobSpec spec, int hashBits, LoadedInput input, ClusterLimits limits, long layoutSeed) {
    return runLoaded(createAlgorithm(spec, hashBits), spec, input, limits, layoutSeed);
  }

  static JobOutcome runLoaded(
      Algorithm algorithm, JobSpec spec, LoadedInput input, ClusterLimits limits, long layoutSeed) {
    JobPlan plan = Admission.admitJob(algorithm, spec, input.statistics(), limits);
    return InProcessEngine.runPlan(algorithm, spec, input, plan, limits, layoutSeed);
  }

  private static JobOutcome runEncoded(JobSpec spec, int hashBits, JobInput input) {
    return runLoaded(
        spec, hashBits, LoadedInput.encodeStringIds(input, spec.seed(), hashBits, 3), EVERYDAY, 1);
  }

  /** Runs a job on two clusters, and checks that its result is the same subset of the input. */
  private static JobOutcome runJob(
      JobSpec spec, int hashBits, JobInput input, Graph<String, DefaultWeightedEdge> graph) {
    JobOutcome outcome = runEncoded(spec, hashBits, input);
    long memoryBytes = (1200 << 10) + 4L * input.records().getRowCount();
    JobOutcome constrained =
        runLoaded(
            spec,
            hashBits,
            LoadedInput.encodeStringIds(input, spec.seed(), hashBits, 8),
            createLimits(64, memoryBytes, 0.15),
            2);
    assertEquals(outcome.tables(), constrained.tables());
    assertEquals(outcome.metrics(), constrained.metrics());
    assertEquals(graph.vertexSet().size(), outcome.getCount("vertex_count"));
    RecordTable result = outcome.getResult();
    assertEquals(input.records().getTypes(), result.getTypes());
    for (int row = 0; row < result.getRowCount(); row++) {
      assertEquals(
          graph.getAllEdges(result.getString(row, 0), result.getString(row, 1)).stream()
              .mapToDouble(graph::getEdgeWeight)
              .min()
              .orElseThrow(),
          result.getDouble(row, 2));
    }
    return outcome;
  }

  @ParameterizedTest
  @CsvSource({
    "0,1,63",
    "1,1,63",
    "300,100,63",
    "300,100,1",
    "20000,2000,15",
    "25000,20000,22",
    "160000,8000,63"
  })
  void forestAndMatchingAreValidWithAndWithoutCollisions(
      int edgeCount, int vertexCount, int hashBits) {
    JobInput input = createInput(edgeCount, vertexCount);
    Graph<String, DefaultWeightedEdge> graph = readGraph(input.records());

    JobOutcome outcome = runJob(FOREST, hashBits, input, graph);
    assertComponents(graph, outcome.getTable("components"));
    RecordTable forest = outcome.getResult();
    SpanningTree<DefaultWeightedEdge> expected =
        new KruskalMinimumSpanningTree<>(graph).getSpanningTree();
    SpanningTree<DefaultWeightedEdge> actual =
        new KruskalMinimumSpanningTree<>(readGraph(forest)).getSpanningTree();
    assertEquals(expected.getEdges().size(), forest.getRowCount());
    assertEquals(expected.getEdges().size(), actual.getEdges().size());
    assertEquals(expected.getWeight(), actual.getWeight());

    JobOutcome matching = runJob(MATCHING, hashBits, input, graph);
    List<String> unmatched = matching.getTable("unmatched").getStrings(0);
    assertEquals(
        graph.vertexSet().stream().sorted().toList(),
        Stream.of(matching.getResult().getStrings(0), matching.getResult().getStrings(1), unmatched)
            .flatMap(List::stream)
            .sorted()
            .toList());
    Set<String> unmatchedSet = new HashSet<>(unmatched);
    for (String name : unmatched) {
      assertTrue(
          Graphs.neighborListOf(graph, name).stream()
              .filter(unmatchedSet::contains)
              .allMatch(name::equals),
          name);
    }
  }

  @Test
  void resultWithMuchLongerNamesThanTheMeanTakesSeveralPasses() {
    IntFunction<String> longName = vertex -> "x".repeat(1000) + vertex;
    String[] sources =
        IntStream.range(0, 9000)
            .mapToObj(row -> row < 1000 ? longName.apply(2 * row) : "hub")
            .toArray(String[]::new);
    String[] targets =
        IntStream.range(0, 9000)
            .mapToObj(row -> row < 1000 ? longName.apply(2 * row + 1) : "leaf" + row)
            .toArray(String[]::new);
    JobInput input = JobInput.createEdges(sources, targets, new double[sources.length]);
    JobOutcome outcome = runJob(MATCHING, NameHash.BIT_COUNT, input, readGraph(input.records()));
    assertEquals(1001, outcome.getResult().getRowCount());
  }

  @Test
  void partitionedDictionaryGivesTheSameUnweightedResult() {
    String[] sources =
        IntStream.range(0, 220_000).mapToObj(row -> "a" + row).toArray(String[]::new);
    String[] targets =
        IntStream.range(0, 220_000).mapToObj(row -> "b" + row).toArray(String[]::new);
    JobInput input = JobInput.createEdges(sources, targets, null);
    RecordTable result = runEncoded(MATCHING, 31, input).getResult();
    assertEquals(sources.length, result.getRowCount());
    for (int row = 0; row < result.getRowCount(); row++) {
      assertEquals(result.getString(row, 0).substring(1), result.getString(row, 1).substring(1));
    }
    assertEquals(
        result,
        runLoaded(
                MATCHING,
                31,
                LoadedInput.encodeStringIds(input, MATCHING.seed(), 31, 1),
                createLimits(1, WORKER_TASK_BYTES, 1),
                2)
            .getResult());
  }

  @Test
  void integerIdsRunUnchanged() {
    JobInput input = JobInput.createEdges(new long[] {1, 2, 3}, new long[] {2, 3, 4}, null);
    assertEquals(
        InProcessEngine.runJob(new MatchingAlgorithm(), MATCHING, input, EVERYDAY, 1),
        InProcessEngine.runJob(
            new NamedVertexAlgorithm(new MatchingAlgorithm()), MATCHING, input, EVERYDAY, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 63})
  void inputThatIsStoredAsTextGivesTheSameResult(int hashBits) {
    JobInput input = createInput(300, 100);
    for (JobSpec spec : List.of(FOREST, MATCHING)) {
      assertEquals(
          runEncoded(spec, hashBits, input).tables(),
          runLoaded(spec, hashBits, LoadedInput.storeUnchanged(input), EVERYDAY, 1).tables());
    }
  }

  @Test
  void addressesAddNoRoundAndAreReturnedAsGiven() {
    JobInput input = createInput(3000, 1000, NamedVertexAlgorithmTest::getAddress);
    Graph<String, DefaultWeightedEdge> graph = readGraph(input.records());
    assertEquals(
        new KruskalMinimumSpanningTree<>(graph).getSpanningTree().getWeight(),
        Arrays.stream(runJob(FOREST, 63, input, graph).getResult().getDoubles(2)).sum());
    assertTrue(
        graph
            .vertexSet()
            .containsAll(runJob(MATCHING, 63, input, graph).getTable("unmatched").getStrings(0)));
    JobOutcome outcome = runEncoded(FOREST.withMaxRounds(1), 63, input);
    assertEquals(1, outcome.rounds().size());
    assertComponents(graph, outcome.getTable("components"));
  }

  @Test
  void laterIdsThatAreNotCanonicalAddressesAreOtherVertices() {
    String[] sources = {"10.0.0.1", "10.0.0.1", "10.0.0.1", "10.0.0.1", "10.0.0.1", "10.0.0.1"};
    String[] targets = {"10.0.0.2", "10.0.0.3", "10.0.0.4", "10.0.0.02", "167772162", "::1"};
    JobInput input = JobInput.createEdges(sources, targets, new double[] {1, 2, 3, 4, 5, 6});
    RecordTable forest = runJob(FOREST, 63, input, readGraph(input.records())).getResult();
    assertEquals(List.of(targets), forest.getStrings(1));
  }

  @Test
  void extraRoundIsCountedInTheRemedy() {
    JobInput input = createInput(300, 100);
    WinnowException refusal =
        assertThrows(WinnowException.class, () -> runEncoded(FOREST.withMaxRounds(1), 63, input));
    assertEquals(ErrorCode.ROUND_LIMIT_EXCEEDED, refusal.getCode());
    assertTrue(refusal.getMessage().contains("--max-rounds 2"), refusal.getMessage());
    assertEquals(2, runEncoded(FOREST.withMaxRounds(2), 63, input).rounds().size());
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300})
  void collisionWithoutASpareRoundKeepsTheRoundLimit(int vertexCount) {
    JobInput input = createInput(3 * vertexCount, vertexCount);

    JobOutcome outcome = runEncoded(FOREST.withMaxRounds(2), 1, input);

    assertEquals(2, outcome.rounds().size());
    assertEquals(runEncoded(FOREST, 1, input).tables(), outcome.tables());
    assertComponents(readGraph(input.records()), outcome.getTable("components"));
  }

  /** The first weight window leaves so few edges that two more would match them. */
  @Test
  void matchingAfterACollisionIsIndependentOfASpareRound() {
    SplittableRandom random = new SplittableRandom(1);
    int edgeCount = 600_000;
    Supplier<String[]> endpoints =
        () ->
            IntStream.range(0, edgeCount)
                .mapToObj(row -> (row < edgeCount - 30_000 ? "s" : "t") + random.nextInt(6000))
                .toArray(String[]::new);
    JobInput edges =
        JobInput.createEdges(
            endpoints.get(),
            endpoints.get(),
            IntStream.range(0, edgeCount).asDoubleStream().toArray());
    JobSpec spec = createSpec("matching", 1, Map.of()).withMaxRounds(5);
    LoadedInput input = LoadedInput.encodeStringIds(edges, spec.seed(), 23, 3);

    JobOutcome spare = runLoaded(spec, 23, input, EVERYDAY, 1);
    JobOutcome tight = runLoaded(spec, 23, input, createLimits(16, 4 << 20, 0.75), 1);

    assertEquals(4, spare.rounds().size());
    assertEquals("false", spare.metrics().labels().get("exact_weight_order"));
    assertEquals(spare.tables(), tight.tables());
    assertEquals(4, tight.rounds().size());
  }

  /** The engine checks the stored records of each round against the plan. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastRoundAfterCombinedPairsStaysWithinThePlan(boolean listsComponents) {
    int edgeCount = 9784;
    JobInput path =
        JobInput.createEdges(
            IntStream.range(0, edgeCount).mapToObj(row -> "host-" + row).toArray(String[]::new),
            IntStream.rangeClosed(1, edgeCount)
                .mapToObj(row -> "host-" + row)
                .toArray(String[]::new),
            new SplittableRandom(1).doubles(edgeCount).toArray());
    JobSpec spec =
        createSpec(
            "msf",
            1,
            Map.of("pair_weight", "mean", "list_components", Boolean.toString(listsComponents)));

    JobOutcome outcome =
        runLoaded(
            new NamedVertexAlgorithm(new PairWeightAlgorithm(new MsfAlgorithm())),
            spec,
            LoadedInput.encodeStringIds(path, spec.seed(), NameHash.BIT_COUNT, 3),
            createLimits(10, WORKER_TASK_BYTES, 0.854),
            1);

    assertEquals(edgeCount, outcome.getResult().getRowCount());
  }

  @Test
  void excessiveCollisionsFailWithAReason() {
    WinnowException failure =
        assertThrows(WinnowException.class, () -> runEncoded(FOREST, 4, createInput(3000, 1000)));
    assertEquals(ErrorCode.INPUT_LIMIT_EXCEEDED, failure.getCode());
  }

  @Test
  void separatesCollidingNamesThatAlternate() {
    String[] sources = new String[60_000];
    String[] targets = new String[sources.length];
    Arrays.setAll(sources, row -> row % 2 == 0 ? "n000000000000000" : "n0070998jkQqhj3C");
    Arrays.fill(targets, "oslo");
    JobInput input = JobInput.createEdges(sources, targets, new double[sources.length]);

    JobOutcome outcome = runEncoded(createSpec("msf", 1, Map.of()), 63, input);

    assertEquals(2, outcome.getResult().getRowCount());
  }

  /**
   * All names have one of two hashes, so nearly every endpoint has a binding. Those of 16 bytes
   * fill both limits of a page of bindings.
   */
  @ParameterizedTest
  @ValueSource(ints = {16, 1024})
  void separatesManyAlternatingNamesOfOneHash(int firstNameBytes) {
    JobInput input =
        createInput(
            100_000,
            200,
            vertex -> "x".repeat(vertex == 0 ? firstNameBytes - 3 : 13) + (100 + vertex));
    Graph<String, DefaultWeightedEdge> graph = readGraph(input.records());

    assertEquals(
        runLoaded(FOREST, 1, LoadedInput.storeUnchanged(input), EVERYDAY, 1).tables(),
        runJob(FOREST, 1, input, graph).tables());
    assertEquals(100, runJob(MATCHING, 1, input, graph).getResult().getRowCount());
  }

  /** Returns a star with light edges, and a heavier path through its {@code leafCount} leaves. */
  private static JobInput createStar(String hubName, String firstLeafName, int leafCount) {
    IntFunction<String> naming = leaf -> leaf == 0 ? firstLeafName : "v%07d".formatted(leaf);
    String[] sources = new String[2 * leafCount - 1];
    String[] targets = new String[sources.length];
    Arrays.setAll(sources, row -> row < leafCount ? hubName : naming.apply(row - leafCount + 1));
    Arrays.setAll(targets, row -> naming.apply(row % leafCount));
    return JobInput.createEdges(
        sources, targets, IntStream.range(0, sources.length).asDoubleStream().toArray());
  }

  private static long countNameBytes(RecordTable table) {
    return Stream.concat(table.getStrings(0).stream(), table.getStrings(1).stream())
        .mapToLong(String::length)
        .sum();
  }

  @Test
  void planCoversALongHubNameInEachForestEdge() {
    JobOutcome outcome =
        runEncoded(createSpec("msf", 1, Map.of()), 63, createStar("h".repeat(1000), "leaf", 5000));

    long nameBytes = countNameBytes(outcome.getResult());
    assertTrue(nameBytes > 5000 * 1000);
    assertTrue(outcome.plan().resultBytes() >= nameBytes, outcome.plan().toString());
    assertTrue(outcome.plan().resultBytes() < 1.5 * nameBytes, outcome.plan().toString());
    assertTrue(outcome.plan().diskBytes() >= 3 * nameBytes, outcome.plan().toString());
  }

  @ParameterizedTest
  @CsvSource({"msf, 8, 1000", "matching, 8, 1000", "matching, 1000, 8"})
  void longNameThatTheResultRarelyRepeatsKeepsThePlanSmall(
      String type, int hubBytes, int leafBytes) {
    JobSpec spec = createSpec(type, 1, Map.of());
    JobPlan baseline = runEncoded(spec, 63, createStar("h".repeat(8), "l".repeat(8), 5000)).plan();

    JobPlan plan =
        runEncoded(spec, 63, createStar("h".repeat(hubBytes), "l".repeat(leafBytes), 5000)).plan();

    assertTrue(plan.resultBytes() < 2 * baseline.resultBytes(), plan + " " + baseline);
    assertTrue(plan.diskBytes() < 2 * baseline.diskBytes(), plan + " " + baseline);
  }

  @Test
  void planCoversLongNamesAmongRepeatedShortBindings() {
    SplittableRandom random = new SplittableRandom(1);
    IntFunction<String[]> endpoints =
        column ->
            IntStream.range(0, 60_000)
                .mapToObj(
                    row ->
                        row < 1000
                            ? "%01000d".formatted(2 * row + column)
                            : "v" + random.nextInt(8000))
                .toArray(String[]::new);
    JobInput input =
        JobInput.createEdges(
            endpoints.apply(0), endpoints.apply(1), random.doubles(60_000, 1, 2).toArray());

    JobOutcome outcome = runEncoded(createSpec("matching", 1, Map.of()), 63, input);

    long nameBytes = countNameBytes(outcome.getResult());
    assertTrue(nameBytes > 2000 * 1000);
    assertTrue(outcome.plan().resultBytes() >= nameBytes, outcome.plan().toString());
  }

  @Test
  void planCoversALongComponentLabel() {
    String label = findLongNameWithLowHash();

    JobOutcome outcome = runEncoded(FOREST, 63, createStar("hub", label, 300));

    assertTrue(
        outcome.plan().resultBytes() >= countNameBytes(outcome.getTable("components")),
        outcome.plan().toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void longNameThatCannotLabelALargeComponentKeepsThePlanSmall(long seed) {
    JobSpec spec = createSpec("msf", seed, Map.of("list_components", "true"));
    JobPlan baseline = runEncoded(spec, 63, createStar("hub", "l".repeat(8), 20_000)).plan();

    JobOutcome outcome = runEncoded(spec, 63, createStar("hub", "l".repeat(1000), 20_000));

    assertTrue(outcome.plan().diskBytes() < 2 * baseline.diskBytes(), outcome.plan().toString());
    assertTrue(outcome.plan().resultBytes() >= countNameBytes(outcome.getTable("components")));
  }

  @Test
  void planCoversALongHubNameInEachAddedEdge() {
    JobSpec spec = createSpec("msf", 1, Map.of()).toBuilder().sideInput("previous", "/old").build();
    LoadedInput input =
        LoadedInput.encodeStringIds(createStar("h".repeat(1000), "leaf", 5000), 1, 63, 3)
            .withSideTable(
                createAlgorithm(spec, 63).listSideDeclarations(spec).getFirst(),
                RecordTable.fromColumns(List.of(new String[] {"a"}, new String[] {"b"})));

    JobOutcome outcome = runLoaded(spec, 63, input, EVERYDAY, 1);

    assertEquals(5000, outcome.getCount("added_count"));
    assertTrue(outcome.plan().resultBytes() >= 2 * 5000 * 1000, outcome.plan().toString());
  }

  @Test
  void forestKeepsItsFirstRoundUnderNewLimits() {
    assertJobContinuesUnderNewLimits(FOREST);
  }

  @Test
  void matchingKeepsItsFirstRoundUnderNewLimits() {
    assertJobContinuesUnderNewLimits(MATCHING);
  }

  private static void assertJobContinuesUnderNewLimits(JobSpec spec) {
    JobInput input = createInput(100_000, 2000);
    ClusterLimits newLimits = createLimits(16, 2500 << 10, 0.75);
    LoadedInput loaded = LoadedInput.encodeStringIds(input, spec.seed(), NameHash.BIT_COUNT, 3);
    JobOutcome expected = runEncoded(spec, NameHash.BIT_COUNT, input);
    if (expected.rounds().getLast().taskMemoryBytes() <= newLimits.taskMemoryBytes()) {
      throw new IllegalStateException("The original plan fits newLimits");
    }

    JobOutcome outcome =
        ReplanningAlgorithm.runJob(
                createAlgorithm(spec, NameHash.BIT_COUNT), spec, loaded, EVERYDAY, newLimits, 1)
            .orElseThrow();

    assertEquals(expected.tables(), outcome.tables());
  }

  /** Returns the one of 5,000 long names that labels their component. */
  private static String findLongNameWithLowHash() {
    JobInput input = createInput(20_000, 5000, vertex -> "%0900d".formatted(vertex));
    return runEncoded(FOREST, 63, input).getTable("components").getString(0, 1);
  }

  @Test
  void fleetMatchingOnNamedSitesIsAcceptedWithinSixRounds() {
    InputStatistics statistics =
        new InputStatistics(
            createInput(1, 1).schema(),
            1_000_000_000,
            65_000_000_000L,
            0,
            0,
            4_300_000,
            List.of(0.0),
            List.of(1.0),
            4_300_000,
            new InputStatistics.Bindings(1_600_000_000, 45_000_000_000L),
            OmittedRows.NONE,
            0,
            0,
            0,
            Map.of());
    JobPlan plan =
        Admission.admitJob(
            new NamedVertexAlgorithm(new MatchingAlgorithm()),
            createSpec("matching", 0, Map.of()),
            statistics,
            createLimits(1000, 68 << 20, 0.02));
    assertTrue(plan.rounds().size() <= 6);
  }

  @Test
  void everydayJobsWithNamesAreAcceptedWithinSixRounds() {
    InputSchema schema = createInput(1, 1).schema();
    for (Algorithm algorithm : List.of(new MsfAlgorithm(), new MatchingAlgorithm())) {
      InputStatistics statistics =
          new InputStatistics(
              schema, 100_000_000, 5_000_000_000L, 0, 0, 4_300_000, List.of(0.0), List.of(1.0));
      JobPlan plan =
          Admission.admitJob(
              new NamedVertexAlgorithm(algorithm),
              createSpec(algorithm.getType(), 0, Map.of()),
              statistics,
              EVERYDAY);
      assertTrue(InProcessEngine.countLimitedRounds(plan) <= 6);
      assertTrue(
          plan.rounds().stream().allMatch(round -> round.taskMemoryBytes() <= WORKER_TASK_BYTES));
    }
  }

  @Test
  void matchingThatTheFirstReleaseLoadedHasTheResultOfANewJob() {
    JobInput input = createInput(150_000, 20_000, NamedVertexAlgorithmTest::getAddress);
    LoadedInput encoded = LoadedInput.encodeStringIds(input, MATCHING.seed(), 63, 3);
    InputStatistics current = encoded.statistics();
    // Release 1.0.0 estimated the count from the text of the addresses.
    InputStatistics stored =
        new InputStatistics(
            input.schema(),
            current.recordCount(),
            current.byteCount(),
            0,
            0,
            current.unseededVertexCount() + 600,
            current.minValues(),
            current.maxValues());
    LoadedInput text = new LoadedInput(LoadedInput.storeUnchanged(input).tasks(), stored);

    JobOutcome expected = runLoaded(MATCHING, 63, encoded, EVERYDAY, 1);

    assertTrue(expected.tables().equals(runLoaded(MATCHING, 63, text, EVERYDAY, 1).tables()));
  }
}
