package com.bilwater.winnow.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jgrapht.Graph;
import org.jgrapht.alg.matching.GreedyMaximumCardinalityMatching;
import org.jgrapht.alg.spanning.KruskalMinimumSpanningTree;
import org.jgrapht.graph.SimpleWeightedGraph;
import org.junit.jupiter.api.Test;

class GraphCheckerTest {
  private static final int SEED_COUNT = 40;

  /** Has sparse and negative ids, self-loops, duplicates and many equal weights. */
  private static List<Edge> generateEdges(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] ids = random.longs(2 + seed).toArray();
    return Stream.generate(
            () ->
                new Edge(
                    ids[random.nextInt(ids.length)],
                    ids[random.nextInt(ids.length)],
                    random.nextInt(-2, 3)))
        .limit(random.nextInt(100))
        .toList();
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
    return ForestChecker.checkForest(ListSource.ofEdges(input), new GraphResult(result));
  }

  private static MatchingChecker.Report checkMatching(List<Edge> input, List<Edge> result) {
    return MatchingChecker.checkMatching(ListSource.ofEdges(input), new GraphResult(result));
  }

  @Test
  void acceptsKruskalForestAndRejectsEverySubstitution() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<Edge> input = generateEdges(seed);
      Graph<Long, Edge> graph = createRankedGraph(input);
      List<Edge> forest =
          List.copyOf(new KruskalMinimumSpanningTree<>(graph).getSpanningTree().getEdges());
      ForestChecker.Report report = checkForest(input, forest);
      assertThat(report.inputEdgeCount()).isEqualTo(input.size());
      assertThat(report.forestVertexCount()).isEqualTo(graph.vertexSet().size());
      for (int index = 0; index < input.size() && !forest.isEmpty(); index++) {
        List<Edge> modified = new ArrayList<>(forest);
        modified.set(index % forest.size(), input.get(index));
        if (!modified.equals(forest)) {
          assertThatThrownBy(() -> checkForest(input, modified), "seed %d", seed)
              .isInstanceOf(InvalidResultException.class);
        }
      }
    }
  }

  @Test
  void namesEachForestDefect() {
    Edge first = new Edge(1, 2, 1);
    Edge second = new Edge(2, 3, 2);
    Edge third = new Edge(1, 3, 3);
    List<Edge> input = List.of(first, second, third);
    assertThat(checkForest(input, List.of(second, first)))
        .isEqualTo(new ForestChecker.Report(3, 2, 3, 3, 1));
    assertThatThrownBy(() -> checkForest(input, input)).hasMessageContaining("closes a cycle");
    assertThatThrownBy(() -> checkForest(input, List.of(first)))
        .hasMessageContaining("not spanning");
    assertThatThrownBy(() -> checkForest(input, List.of(first, third)))
        .hasMessageContaining("not minimum");
    assertThatThrownBy(() -> checkForest(input, List.of(first, new Edge(2, 3, 0))))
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
}
