package com.bilwater.winnow.algorithms.names;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputSchema;
import com.bilwater.winnow.core.job.InputStatistics;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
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
import org.jgrapht.alg.interfaces.SpanningTreeAlgorithm.SpanningTree;
import org.jgrapht.alg.spanning.KruskalMinimumSpanningTree;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.WeightedPseudograph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamedVertexAlgorithmTest {
  private static final ClusterLimits EVERYDAY = createLimits(16, WORKER_TASK_BYTES, 0.75);

  private static final JobSpec FOREST = createSpec("msf", 1, Map.of()).withMaxRounds(12);
  private static final JobSpec MATCHING =
      createSpec("matching", 1, Map.of("list_unmatched", "true"));

  /** Returns names that differ only in case, leading zeros or a suffix, and a few long ones. */
  private static String getName(int vertex) {
    int number = vertex / 6;
    return switch (vertex % 6) {
      case 0 -> "host-" + number;
      case 1 -> "HOST-" + number;
      case 2 -> "0" + number;
      case 3 -> "00" + number + "x";
      case 4 -> "Zürich, \"東京\"+" + number;
      default -> "10.0." + number + (number % 50 == 0 ? ".example".repeat(120) : "");
    };
  }

  private static JobInput createInput(int edgeCount, int vertexCount) {
    SplittableRandom random = new SplittableRandom(edgeCount);
    Supplier<String[]> endpoints =
        () ->
            random
                .ints(edgeCount, 0, vertexCount)
                .mapToObj(NamedVertexAlgorithmTest::getName)
                .toArray(String[]::new);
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

  /** Runs a job on two clusters, and checks that its result is the same subset of the input. */
  private static JobOutcome runJob(
      Algorithm algorithm, JobSpec spec, JobInput input, Graph<String, DefaultWeightedEdge> graph) {
    JobOutcome outcome = InProcessEngine.runJob(algorithm, spec, input, EVERYDAY, 1);
    long memoryBytes = (1200 << 10) + 4L * input.records().getRowCount();
    JobOutcome constrained =
        InProcessEngine.runJob(algorithm, spec, input, createLimits(64, memoryBytes, 0.15), 2);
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

    RecordTable forest =
        runJob(new NamedVertexAlgorithm(new MsfAlgorithm(), hashBits), FOREST, input, graph)
            .getResult();
    SpanningTree<DefaultWeightedEdge> expected =
        new KruskalMinimumSpanningTree<>(graph).getSpanningTree();
    SpanningTree<DefaultWeightedEdge> actual =
        new KruskalMinimumSpanningTree<>(readGraph(forest)).getSpanningTree();
    assertEquals(expected.getEdges().size(), forest.getRowCount());
    assertEquals(expected.getEdges().size(), actual.getEdges().size());
    assertEquals(expected.getWeight(), actual.getWeight());

    JobOutcome matching =
        runJob(new NamedVertexAlgorithm(new MatchingAlgorithm(), hashBits), MATCHING, input, graph);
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
    JobOutcome outcome =
        runJob(
            new NamedVertexAlgorithm(new MatchingAlgorithm()),
            MATCHING,
            input,
            readGraph(input.records()));
    assertEquals(1001, outcome.getResult().getRowCount());
  }

  @Test
  void partitionedDictionaryGivesTheSameUnweightedResult() {
    String[] sources =
        IntStream.range(0, 220_000).mapToObj(row -> "a" + row).toArray(String[]::new);
    String[] targets =
        IntStream.range(0, 220_000).mapToObj(row -> "b" + row).toArray(String[]::new);
    JobInput input = JobInput.createEdges(sources, targets, null);
    Algorithm algorithm = new NamedVertexAlgorithm(new MatchingAlgorithm(), 31);
    RecordTable result =
        InProcessEngine.runJob(algorithm, MATCHING, input, EVERYDAY, 1).getResult();
    assertEquals(sources.length, result.getRowCount());
    for (int row = 0; row < result.getRowCount(); row++) {
      assertEquals(result.getString(row, 0).substring(1), result.getString(row, 1).substring(1));
    }
    assertEquals(
        result,
        InProcessEngine.runJob(algorithm, MATCHING, input, createLimits(1, WORKER_TASK_BYTES, 1), 2)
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

  @Test
  void extraRoundsAreCountedInTheRemedy() {
    Algorithm algorithm = new NamedVertexAlgorithm(new MsfAlgorithm());
    JobInput input = createInput(300, 100);
    WinnowException refusal =
        assertThrows(
            WinnowException.class,
            () -> InProcessEngine.runJob(algorithm, FOREST.withMaxRounds(2), input, EVERYDAY, 1));
    assertEquals(ErrorCode.ROUND_LIMIT_EXCEEDED, refusal.getCode());
    assertTrue(refusal.getMessage().contains("--max-rounds 3"), refusal.getMessage());
    assertEquals(
        3,
        InProcessEngine.runJob(algorithm, FOREST.withMaxRounds(3), input, EVERYDAY, 1)
            .rounds()
            .size());
  }

  @Test
  void excessiveCollisionsFailWithAReason() {
    Algorithm algorithm = new NamedVertexAlgorithm(new MsfAlgorithm(), 4);
    WinnowException failure =
        assertThrows(
            WinnowException.class,
            () -> InProcessEngine.runJob(algorithm, FOREST, createInput(3000, 1000), EVERYDAY, 1));
    assertEquals(ErrorCode.INPUT_LIMIT_EXCEEDED, failure.getCode());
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
      assertTrue(plan.rounds().size() <= 6);
      assertTrue(
          plan.rounds().stream().allMatch(round -> round.taskMemoryBytes() <= WORKER_TASK_BYTES));
    }
  }
}
