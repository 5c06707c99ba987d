package com.bilwater.winnow.algorithms.msf;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createMulticoreLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.bilwater.winnow.algorithms.msf.GraphShape.Ids;
import com.bilwater.winnow.algorithms.msf.GraphShape.Weights;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.statistics.InputSchema;
import java.util.List;
import java.util.Map;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.alg.connectivity.ConnectivityInspector;
import org.jgrapht.alg.spanning.KruskalMinimumSpanningTree;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.WeightedPseudograph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MsfAlgorithmTest {
  private static final ClusterLimits SIXTEEN_WORKERS = createLimits(16, WORKER_TASK_BYTES, 0.75);
  private static final ClusterLimits SMALL_FRACTION = createLimits(64, WORKER_TASK_BYTES, 0.1);
  private static final List<ClusterLimits> CLUSTERS =
      List.of(
          createLimits(2, WORKER_TASK_BYTES, 1),
          SIXTEEN_WORKERS,
          SMALL_FRACTION,
          createLimits(4, 1200 << 10, 1));

  private static JobOutcome runJob(
      JobInput input, ClusterLimits limits, Map<String, String> parameters) {
    long seed = limits.workerCount();
    return InProcessEngine.runJob(
        new MsfAlgorithm(), createSpec("msf", seed, parameters), input, limits, seed);
  }

  private static void assertCorrectOnAllClusters(JobInput input) {
    ExpectedForest expected = ExpectedForest.computeForest(input);
    CLUSTERS.forEach(limits -> expected.assertMatches(runJob(input, limits, Map.of())));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "30, 10", "600, 1000", "5000, 100", "20000, 5000"})
  void agreesWithJGraphT(int edgeCount, int vertexCount) {
    JobInput input =
        GraphShape.RANDOM.createGraph(edgeCount, vertexCount, Weights.UNIFORM, Ids.RANDOM, 1);
    Graph<Long, DefaultWeightedEdge> graph = new WeightedPseudograph<>(DefaultWeightedEdge.class);
    RecordTable rows = input.records();
    for (int row = 0; row < edgeCount; row++) {
      Graphs.addEdgeWithVertices(
          graph, rows.getLong(row, 0), rows.getLong(row, 1), rows.getDouble(row, 2));
    }
    var expected = new KruskalMinimumSpanningTree<>(graph).getSpanningTree();

    JobOutcome outcome = runJob(input, SIXTEEN_WORKERS, Map.of());

    assertThat(outcome.getResult().getRowCount()).isEqualTo(expected.getEdges().size());
    assertThat(outcome.getValue("total_weight")).isCloseTo(expected.getWeight(), within(1e-9));
    assertThat(outcome.getCount("vertex_count")).isEqualTo(graph.vertexSet().size());
    assertThat(outcome.getCount("component_count"))
        .isEqualTo(new ConnectivityInspector<>(graph).connectedSets().size());
  }

  @ParameterizedTest
  @EnumSource
  void solvesEveryShape(GraphShape shape) {
    assertCorrectOnAllClusters(shape.createGraph(30_000, 2000, Weights.FEW_VALUES, Ids.DENSE, 2));
    assertCorrectOnAllClusters(shape.createGraph(20_000, 500, Weights.UNIFORM, Ids.RANDOM, 3));
  }

  @ParameterizedTest
  @EnumSource
  void solvesEveryWeightDistribution(Weights weights) {
    assertCorrectOnAllClusters(GraphShape.RANDOM.createGraph(40_000, 3000, weights, Ids.DENSE, 4));
  }

  @ParameterizedTest
  @EnumSource
  void breaksTiesBySignedIds(Ids ids) {
    assertCorrectOnAllClusters(GraphShape.RANDOM.createGraph(30_000, 6000, Weights.EQUAL, ids, 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 511, 4097, 40_960, 150_000})
  void solvesPathsAtASmallInputFraction(int edgeCount) {
    JobInput input = GraphShape.PATH.createGraph(edgeCount, 1, Weights.FEW_VALUES, Ids.DENSE, 6);
    ExpectedForest.computeForest(input).assertMatches(runJob(input, SMALL_FRACTION, Map.of()));
  }

  /** Reservations link such edges into chains that are as long as a wave. */
  @ParameterizedTest
  @CsvSource({"PATH, ASCENDING", "PATH, DESCENDING", "STAR, DESCENDING", "DUPLICATES, EQUAL"})
  void mergesLongChainsOnSeveralThreads(GraphShape shape, Weights weights) {
    JobInput input = shape.createGraph(300_000, 200_000, weights, Ids.DENSE, 10);
    ExpectedForest.computeForest(input)
        .assertMatches(
            InProcessEngine.runJob(
                new MsfAlgorithm(planner -> MsfPlanCoverageTest.allowThreads(planner.choosePlan())),
                createSpec("msf", 1, Map.of()),
                input,
                createMulticoreLimits(2, 4, WORKER_TASK_BYTES, 1),
                1));
  }

  @Test
  void countsTheVerticesOfEdgesOutsideTheWeightRange() {
    JobInput input =
        GraphShape.RANDOM.createGraph(20_000, 15_000, Weights.FEW_VALUES, Ids.RANDOM, 7);
    for (ClusterLimits limits : CLUSTERS) {
      ExpectedForest.computeForest(input, 0, 2)
          .assertMatches(runJob(input, limits, Map.of("min_weight", "-0.0", "max_weight", "2")));
    }
    ExpectedForest.computeForest(input, 4, 9)
        .assertMatches(runJob(input, SIXTEEN_WORKERS, Map.of("min_weight", "4")));
  }

  @Test
  void comparesWeightLimitsInThePrecisionOfTheSource() {
    double[] weights = {Math.nextDown(0.7f), 0.7f, 1.1f, Math.nextUp(1.1f)};
    JobInput path = JobInput.createEdges(new long[] {1, 2, 3, 4}, new long[] {2, 3, 4, 5}, weights);
    JobInput floatPath = new JobInput(path.schema().withWeightBits(Float.SIZE), path.records());
    Map<String, String> limits = Map.of("min_weight", "0.7", "max_weight", "1.1");

    ExpectedForest.computeForest(path, 0.7f, 1.1f)
        .assertMatches(runJob(floatPath, SIXTEEN_WORKERS, limits));
    assertThat(runJob(path, SIXTEEN_WORKERS, limits).getCount("component_count")).isEqualTo(5);
  }

  @Test
  void refusesAWeightRangeWithoutWeights() {
    JobInput input = GraphShape.PATH.createGraph(3, 1, Weights.ABSENT, Ids.DENSE, 8);
    assertThatThrownBy(() -> runJob(input, SIXTEEN_WORKERS, Map.of("max_weight", "2")))
        .hasMessageContaining("max_weight is '2' but the input has no weight column");
  }

  @Test
  void keepsEdgesOfTheLargestFiniteWeight() {
    assertCorrectOnAllClusters(
        JobInput.createEdges(
            new long[] {1, 2, 7},
            new long[] {2, 3, 7},
            new double[] {Double.MAX_VALUE, -Double.MAX_VALUE, 0}));
  }

  @Test
  void countsDeclaredIsolatedVertices() {
    JobInput path = GraphShape.PATH.createGraph(3, 1, Weights.ASCENDING, Ids.DENSE, 8);
    JobInput input =
        new JobInput(new InputSchema(path.schema().columns(), true, false, 10), path.records());

    JobOutcome outcome = runJob(input, SIXTEEN_WORKERS, Map.of());

    assertThat(outcome.getCount("vertex_count")).isEqualTo(10);
    assertThat(outcome.getCount("component_count")).isEqualTo(7);
  }

  @Test
  void givesASmallJobFewTasksAndLittleMemory() {
    JobInput input = GraphShape.RANDOM.createGraph(10_000, 8000, Weights.UNIFORM, Ids.RANDOM, 9);
    for (ClusterLimits limits : CLUSTERS) {
      JobOutcome outcome = runJob(input, limits, Map.of());
      assertThat(outcome.taskCount()).isLessThanOrEqualTo(2);
      assertThat(outcome.plan().rounds().getFirst().taskMemoryBytes()).isLessThan(4 << 20);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "k, 3, 'k'",
    "min_weight, NaN, NaN",
    "min_weight, 1e999, 1e999",
    "min_weight, 6, max_weight"
  })
  void refusesInvalidParameters(String name, String value, String expectedText) {
    var spec = createSpec("msf", 0, Map.of(name, value, "max_weight", "5"));
    assertThatThrownBy(() -> new MsfAlgorithm().validateSpec(spec))
        .isInstanceOf(WinnowException.class)
        .hasMessageContaining(expectedText);
  }
}
