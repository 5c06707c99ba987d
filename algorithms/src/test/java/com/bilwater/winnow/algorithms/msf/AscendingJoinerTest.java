package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import java.lang.foreign.Arena;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AscendingJoinerTest {
  private static final int VERTEX_COUNT = 60_000;
  private static final int THREAD_COUNT = 4;
  private static final int BATCH_ROWS = 64;
  private static final long MIN_ID = -7;

  private record Pair(int lower, int higher) {}

  /** Near the critical degree, a lost link almost always splits a component. */
  @ParameterizedTest
  @CsvSource({"40000, 3, true", "40000, 60000, true", "40000, 60000, false", "150000, 60000, true"})
  void threadsFindTheComponentsOfASequentialJoin(
      int edgeCount, int maxDistance, boolean ascending) {
    SplittableRandom random = new SplittableRandom(edgeCount);
    List<Pair> pairs =
        Stream.generate(() -> random.nextInt(1, VERTEX_COUNT))
            .limit(edgeCount)
            .map(
                higher ->
                    new Pair(higher - 1 - random.nextInt(Math.min(higher, maxDistance)), higher))
            .sorted(Comparator.comparingInt(pair -> ascending ? pair.higher() : 0))
            .toList();
    VertexDomain domain = new VertexDomain(MIN_ID, MIN_ID + VERTEX_COUNT - 1, VERTEX_COUNT);
    UnionFind actual = createComponents(domain);
    List<UnionFind> views = Stream.generate(actual::createView).limit(THREAD_COUNT).toList();
    UnionFind expected = createComponents(domain);
    pairs.forEach(pair -> expected.joinSets(pair.lower(), pair.higher()));

    IntStream.range(0, THREAD_COUNT)
        .parallel()
        .forEach(thread -> joinShare(pairs, thread, views.get(thread)));

    Map<Integer, Integer> actualRoots = new HashMap<>();
    for (int slot = 0; slot < VERTEX_COUNT; slot++) {
      int root = actual.findRoot(slot);
      assertThat(actualRoots.computeIfAbsent(expected.findRoot(slot), _ -> root)).isEqualTo(root);
    }
    Set<Integer> distinctRoots = new HashSet<>(actualRoots.values());
    assertThat(distinctRoots.size()).isEqualTo(actualRoots.size());
    assertThat(UnionFind.countSeenVertices(views)).isEqualTo(expected.getSeenCount());
  }

  private static UnionFind createComponents(VertexDomain domain) {
    return new UnionFind(
        new VertexTable(Arena.ofAuto().allocate(VertexTable.getRequiredBytes(domain), 64), domain));
  }

  private static void joinShare(List<Pair> pairs, int thread, UnionFind view) {
    AscendingJoiner joiner = new AscendingJoiner(view, MIN_ID, BATCH_ROWS);
    EdgeBatch edges = new EdgeBatch(BATCH_ROWS);
    for (int index = thread; index < pairs.size(); index += THREAD_COUNT) {
      edges.getLowerIds()[edges.getSize()] = MIN_ID + pairs.get(index).lower();
      edges.getHigherIds()[edges.getSize()] = MIN_ID + pairs.get(index).higher();
      edges.setSize(edges.getSize() + 1);
      if (edges.getSize() == BATCH_ROWS) {
        joiner.joinEdges(edges);
        edges.setSize(0);
      }
    }
    joiner.joinEdges(edges);
  }
}
