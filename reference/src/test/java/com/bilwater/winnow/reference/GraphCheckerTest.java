package com.bilwater.winnow.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.statistics.InputSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jgrapht.Graph;
import org.jgrapht.alg.matching.GreedyMaximumCardinalityMatching;
import org.jgrapht.alg.shortestpath.BFSShortestPath;
import org.jgrapht.alg.spanning.KruskalMinimumSpanningTree;
import org.jgrapht.graph.SimpleWeightedGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraphCheckerTest {
  private static final int SEED_COUNT = 40;

  /** Has self-loops, duplicates and equal weights. Odd seeds have sparse ids, and 0 among them. */
  private static List<Edge> generateEdges(
      int seed, int vertexCount, int edgeCount, int weightCount) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] ids = random.longs(vertexCount).toArray();
    Arrays.setAll(ids, index -> seed % 2 == 0 ? index - 5 : Long.signum(index) * ids[index]);
    return Stream.generate(
            () ->
                new Edge(
                    ids[random.nextInt(ids.length)],
                    ids[random.nextInt(ids.length)],
                    random.nextInt(weightCount) - 2))
        .limit(edgeCount)
        .toList();
  }

  private static List<Edge> generateEdges(int seed) {
    return generateEdges(seed, 2 + seed, seed * 37 % 100, 5);
  }

  /** Keeps the lightest of each set of duplicates, weighted by its rank in the edge order. */
  private static Graph<Long, Edge> createRankedGraph(List<Edge> edges) {
    Graph<Long, Edge> graph = new SimpleWeightedGraph<>(Edge.class);
    for (Edge edge : new TreeSet<>(edges)) {
      if (edge.lowerId() != edge.higherId()) {
        graph.addVertex(edge.lowerId());
        graph.addVertex(edge.higherId());
        if (graph.addEdge(edge.lowerId(), edge.higherId(), edge)) {
          graph.setEdgeWeight(edge, graph.edgeSet().size());
        }
      }
    }
    return graph;
  }

  private static ForestChecker.Report checkForest(List<Edge> input, List<Edge> result) {
    ForestChecker checker =
        new ForestChecker(new GraphResult(ListInput.ofEdges(result)), WeightRange.ALL);
    return checker.finishCheck(scanInTwoParts(checker, input));
  }

  private static MatchingChecker.Report checkMatching(List<Edge> input, List<Edge> result) {
    return checkMatching(input, result, false);
  }

  private static MatchingChecker.Report checkMatching(
      List<Edge> input, List<Edge> result, boolean weightOrder) {
    MatchingChecker checker =
        new MatchingChecker(
            new GraphResult(ListInput.ofEdges(result)), WeightRange.ALL, weightOrder);
    Evidence evidence = scanInTwoParts(checker, input);
    MatchingChecker.Report report = checker.finishCheck(evidence);
    checker.recheckInput(ListInput.ofEdges(input), evidence);
    return report;
  }

  private static Evidence scanInTwoParts(Checker checker, List<Edge> input) {
    int middle = input.size() / 2;
    return checker
        .scanInput(ListInput.ofEdges(input.subList(0, middle)))
        .combineWith(checker.scanInput(ListInput.ofEdges(input.subList(middle, input.size()))));
  }

  private static List<Edge> computeForest(Graph<Long, Edge> graph) {
    return new KruskalMinimumSpanningTree<>(graph)
        .getSpanningTree().getEdges().stream().sorted().toList();
  }

  /** Matches {@code edges} greedily in their order. */
  private static List<Edge> computeMatching(List<Edge> edges) {
    Set<Long> matchedIds = new HashSet<>();
    List<Edge> pairs = new ArrayList<>();
    for (Edge edge : edges) {
      List<Long> ids = List.of(edge.lowerId(), edge.higherId());
      if (edge.lowerId() != edge.higherId() && ids.stream().noneMatch(matchedIds::contains)) {
        matchedIds.addAll(ids);
        pairs.add(edge);
      }
    }
    return pairs;
  }

  @Test
  void acceptsKruskalForestAndRejectsEverySubstitution() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<Edge> input = generateEdges(seed);
      Graph<Long, Edge> graph = createRankedGraph(input);
      List<Edge> forest = computeForest(graph);
      ForestChecker.Report report = checkForest(input, forest);
      assertThat(report.inputEdgeCount()).isEqualTo(input.size());
      assertThat(report.forestVertexCount()).isEqualTo(graph.vertexSet().size());
      for (int index = 0; index < input.size() && !forest.isEmpty(); index++) {
        List<Edge> modified = new ArrayList<>(forest);
        modified.set(index % forest.size(), input.get(index));
        modified.sort(null);
        if (!modified.equals(forest)) {
          assertThatThrownBy(() -> checkForest(input, modified), "seed %d", seed)
              .isInstanceOf(InvalidResultException.class);
        }
      }
    }
  }

  /** The forest has several edges per bucket, and paths across many blocks of links. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 7", "2, 1000000", "3, 1000000"})
  void acceptsOneMoreInputEdgeOnlyIfItExceedsThePathMaximum(int seed, int weightCount) {
    List<Edge> input = generateEdges(seed, 12_000, 20_000, weightCount);
    Graph<Long, Edge> graph = createRankedGraph(input);
    List<Edge> forest = computeForest(graph);
    assertThat(checkForest(input, forest).edgeCount()).isEqualTo(forest.size());
    Checker checker =
        new ForestChecker(new GraphResult(ListInput.ofEdges(forest)), WeightRange.ALL);
    var paths =
        new BFSShortestPath<>(createRankedGraph(forest))
            .getPaths(forest.get(forest.size() / 2).lowerId());
    for (Edge other : input.subList(0, 300)) {
      long source = paths.getSourceVertex();
      long target = other.higherId();
      if (source == target || !graph.containsVertex(target)) {
        continue;
      }
      var path = paths.getPath(target);
      Edge maximum = path == null ? null : Collections.max(path.getEdgeList());
      for (int offset = -1; offset <= 1; offset++) {
        Edge edge = new Edge(source, target, maximum == null ? 1e9 : maximum.weight() + offset);
        Throwable failure =
            catchThrowable(() -> checker.scanInput(ListInput.ofEdges(List.of(edge))));
        assertThat(failure instanceof InvalidResultException)
            .as("%s against %s", edge, maximum)
            .isEqualTo(maximum == null || edge.compareTo(maximum) < 0);
      }
    }
  }

  /** The forest has several windows of edges, and a second table of upper bounds. */
  @Test
  void checksLargeForest() {
    int vertexCount = 1_100_000;
    List<Edge> forest =
        IntStream.range(1, vertexCount)
            .mapToObj(id -> new Edge((Hashing.mixBits(id) >>> 1) % id, id, id))
            .toList();
    Checker checker =
        new ForestChecker(new GraphResult(ListInput.ofEdges(forest)), WeightRange.ALL);
    assertThat(checker.finishCheck(checker.scanInput(ListInput.ofEdges(forest))))
        .hasFieldOrPropertyWithValue("treeCount", 1L);
    // The greatest edge on a path is the one that added its higher endpoint.
    for (int id = 1000; id < vertexCount; id += 9973) {
      assertThat(
              checker
                  .scanInput(ListInput.ofEdges(List.of(new Edge(id / 2, id, id + 0.5))))
                  .recordCount())
          .isOne();
      BatchInput lighterEdge = ListInput.ofEdges(List.of(new Edge(id / 2, id, id - 0.5)));
      assertThatThrownBy(() -> checker.scanInput(lighterEdge)).hasMessageContaining("not minimum");
    }
  }

  @Test
  void namesEachForestDefect() {
    Edge first = new Edge(1, 2, 1);
    Edge second = new Edge(2, 3, 2);
    Edge third = new Edge(1, 3, 3);
    List<Edge> input = List.of(first, second, third);
    assertThat(checkForest(input, List.of(first, second)))
        .isEqualTo(new ForestChecker.Report(3, 2, 3, 3, 1));
    assertThatThrownBy(() -> checkForest(input, List.of(second, first)))
        .hasMessageContaining("precedes");
    assertThatThrownBy(() -> checkForest(input, input)).hasMessageContaining("closes a cycle");
    assertThatThrownBy(() -> checkForest(input, List.of(first)))
        .hasMessageContaining("not spanning");
    assertThatThrownBy(() -> checkForest(input, List.of(first, third)))
        .hasMessageContaining("not minimum");
    assertThatThrownBy(() -> checkForest(input, List.of(new Edge(2, 3, 0), first)))
        .hasMessageContaining("not in the input");
  }

  @Test
  void acceptsGreedyMatchingAndRejectsItsSubset() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<Edge> input = generateEdges(seed);
      List<Edge> pairs =
          List.copyOf(
              new GreedyMaximumCardinalityMatching<>(createRankedGraph(input), false)
                  .getMatching()
                  .getEdges());
      assertThat(checkMatching(input, pairs).pairCount()).isEqualTo(pairs.size());
      if (!pairs.isEmpty()) {
        assertThatThrownBy(() -> checkMatching(input, pairs.subList(1, pairs.size())))
            .hasMessageContaining("not maximal");
      }
    }
  }

  @Test
  void acceptsOnlyTheGreedyMatchingByWeightOfASmallInput() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<Edge> input = generateEdges(seed);
      List<Edge> sortedEdges = input.stream().sorted().toList();
      List<Edge> expected = computeMatching(sortedEdges);
      assertThat(checkMatching(input, expected, true).pairCount()).isEqualTo(expected.size());
      List<Edge> other =
          computeMatching(List.copyOf(createRankedGraph(input).edgeSet()).reversed()).stream()
              .sorted()
              .toList();
      if (!other.equals(expected)) {
        assertThat(checkMatching(input, other, false).pairCount()).isEqualTo(other.size());
        assertThatThrownBy(() -> checkMatching(input, other, true))
            .hasMessageContaining("not in weight order");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "5000, false", "16384, true"})
  void requiresAGreedyPrefixOfALargeInput(int prefixEdgeCount, boolean expectedValid) {
    List<Edge> input = generateEdges(1, 8_000, 70_000, 1_000_000);
    List<Edge> order = new ArrayList<>(createRankedGraph(input).edgeSet());
    Collections.shuffle(order.subList(prefixEdgeCount, order.size()), new SplittableRandom(1));
    Throwable failure = catchThrowable(() -> checkMatching(input, computeMatching(order), true));
    assertThat(String.valueOf(failure)).contains(expectedValid ? "null" : "not in weight order");
  }

  @Test
  void namesEachMatchingDefect() {
    List<Edge> input =
        List.of(new Edge(1, 2, 5), new Edge(2, 1, 1), new Edge(2, 3, 2), new Edge(2, 2, 0));
    assertThatThrownBy(() -> checkMatching(input, input.subList(0, 1)))
        .hasMessageContaining("lighter duplicate");
    assertThatThrownBy(() -> checkMatching(input, input.subList(1, 3)))
        .hasMessageContaining("already matched");
    assertThatThrownBy(() -> checkMatching(input, input.subList(3, 4)))
        .hasMessageContaining("already matched");
    assertThatThrownBy(() -> checkMatching(input, List.of(new Edge(2, 9, 1))))
        .hasMessageContaining("not in the input");
  }

  @Test
  void rejectsTheHeaviestMatchingOfAnInputInDescendingOrder() {
    List<Edge> input =
        generateEdges(1, 2_000, 70_000, 1_000_000).stream().sorted().toList().reversed();
    List<Edge> heaviest =
        computeMatching(List.copyOf(createRankedGraph(input).edgeSet()).reversed());
    List<Edge> heavierPairs =
        heaviest.stream().map(edge -> new Edge(edge.lowerId(), edge.higherId(), 2e6)).toList();
    Graph<Long, Edge> pairs = createRankedGraph(heavierPairs);
    List<Edge> rows =
        Stream.concat(
                heavierPairs.stream(),
                input.stream().filter(edge -> !pairs.containsEdge(edge.lowerId(), edge.higherId())))
            .toList();
    assertThat(rows).hasSizeGreaterThan(65_536);
    assertThat(checkMatching(rows, heavierPairs, false).pairCount()).isEqualTo(heaviest.size());

    assertThatThrownBy(() -> checkMatching(rows, heavierPairs, true))
        .hasMessageContaining("not in weight order");
  }

  @ParameterizedTest
  @CsvSource({
    "9.0.0.1 9.0.0.1;10.0.0.1 9.0.0.1, null",
    "10.0.0.1 9.0.0.1;9.0.0.1 9.0.0.1, follows a greater vertex",
    "9.0.0.1 10.0.0.1;10.0.0.1 10.0.0.1, is not the lowest vertex",
    "host-b host-b;host-a host-b, null"
  })
  void ordersTheAddressesOfAComponentTableByNumber(String rows, String expectedFailure) {
    List<Column> columns = Collections.nCopies(2, new Column("vertex", ColumnType.STRING));
    BatchInput table =
        new ListInput<>(
            new InputSchema(columns, false, false, 0),
            List.of(rows.split(";")),
            (batch, row, text) -> {
              for (int column = 0; column < columns.size(); column++) {
                byte[] id = text.split(" ", -1)[column].getBytes(UTF_8);
                batch.getStrings(column).setValue(row, id, 0, id.length);
              }
            });

    Throwable failure = catchThrowable(() -> new ComponentChecker(new GraphResult(table)));

    assertThat(String.valueOf(failure)).contains(expectedFailure);
  }

  @ParameterizedTest
  @CsvSource({"9, not in weight order", "1, null"})
  void checksTheWeightOrderOfTiedEdgesWithStringIds(double pairWeight, String expectedFailure) {
    List<Edge> pairs = new ArrayList<>();
    List<Edge> rows = new ArrayList<>();
    for (int source = 0; source < 600; source++) {
      for (int target = source + 1; target < 600; target++) {
        boolean matched = source % 2 == 0 && target == source + 1;
        (matched ? pairs : rows).add(new Edge(source, target, matched ? pairWeight : 1));
      }
    }
    rows.addAll(pairs);
    BatchInput input = createNamedEdges(rows);
    MatchingChecker checker =
        new MatchingChecker(new GraphResult(createNamedEdges(pairs)), WeightRange.ALL, true);
    Evidence evidence = checker.scanInput(input);

    assertThat(String.valueOf(catchThrowable(() -> checker.recheckInput(input, evidence))))
        .contains(expectedFailure);
  }

  @ParameterizedTest
  @CsvSource({"70000, not in weight order", "1, null"})
  void distinguishesTheUnmatchedNeighborsOfAHubWithStringIds(
      int neighborCount, String expectedFailure) {
    List<Edge> pairs = List.of(new Edge(0, 1, 1000));
    List<Edge> rows = new ArrayList<>(pairs);
    for (int index = 0; index < 70_000; index++) {
      rows.add(new Edge(0, 2 + index % neighborCount, 1));
    }
    BatchInput input = createNamedEdges(rows);
    MatchingChecker checker =
        new MatchingChecker(new GraphResult(createNamedEdges(pairs)), WeightRange.ALL, true);
    Evidence evidence = checker.scanInput(input);

    assertThat(String.valueOf(catchThrowable(() -> checker.recheckInput(input, evidence))))
        .contains(expectedFailure);
  }

  private static BatchInput createNamedEdges(List<Edge> edges) {
    Column name = new Column("vertex", ColumnType.STRING);
    return new ListInput<>(
        new InputSchema(
            List.of(name, name, new Column("weight", ColumnType.FLOAT64)), true, false, 0),
        edges,
        (batch, row, edge) -> {
          for (int column = 0; column < 2; column++) {
            byte[] id = ("v" + (column == 0 ? edge.lowerId() : edge.higherId())).getBytes(UTF_8);
            batch.getStrings(column).setValue(row, id, 0, id.length);
          }
          batch.getDoubles(2)[row] = edge.weight();
        });
  }
}
