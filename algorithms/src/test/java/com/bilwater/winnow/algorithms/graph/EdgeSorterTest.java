package com.bilwater.winnow.algorithms.graph;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.testing.CheckedTaskMemory;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EdgeSorterTest {
  private static final List<VertexDomain> DOMAINS =
      List.of(
          new VertexDomain(-1, 1, 3),
          new VertexDomain(-5, (1L << 32) - 6, 1000),
          new VertexDomain(Long.MIN_VALUE, Long.MAX_VALUE, 1000));

  enum Keys {
    EQUAL,
    FEW_VALUES,
    DESCENDING,
    UNIFORM,
    ALL_MAGNITUDES,
    RARE_OUTLIERS
  }

  @ParameterizedTest
  @EnumSource
  void drainsAPrefixAndThenTheRestInOrder(Keys keys) {
    for (VertexDomain domain : DOMAINS) {
      for (int edgeCount : new int[] {1, 11, 4096, 4097, 70_000}) {
        List<Edge> edges = createEdges(keys, domain, edgeCount);
        List<Edge> expected = edges.stream().sorted().toList();
        Edge limit = expected.get(edgeCount / 3);
        EdgeBuffer buffer = createBuffer(domain, edges);
        EdgeSorter sorter = new EdgeSorter(buffer, () -> {});
        List<Edge> drained = new ArrayList<>();
        SortedEdgeSink sink =
            batch ->
                IntStream.range(0, batch.getSize()).mapToObj(batch::getEdge).forEach(drained::add);

        sorter.drainEdgesUpTo(limit, sink);
        assertThat(drained.size()).isEqualTo(expected.lastIndexOf(limit) + 1);
        sorter.drainEdges(sink);

        assertThat(drained).isEqualTo(expected);
        assertThat(buffer.getSize()).isZero();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void sortsInPlaceWhenTheSinkAppendsToTheBuffer(Keys keys) {
    for (VertexDomain domain : DOMAINS) {
      List<Edge> edges = createEdges(keys, domain, 50_000);
      EdgeBuffer buffer = createBuffer(domain, edges);

      new EdgeSorter(buffer, () -> {}).drainEdges(batch -> buffer.appendEdges(batch, 0));

      EdgeBatch sorted = new EdgeBatch(edges.size());
      buffer.readEdges(0, (int) buffer.getSize(), sorted);
      assertThat(IntStream.range(0, sorted.getSize()).mapToObj(sorted::getEdge).toList())
          .isEqualTo(edges.stream().sorted().toList());
    }
  }

  private static List<Edge> createEdges(Keys keys, VertexDomain domain, int edgeCount) {
    SplittableRandom random = new SplittableRandom(edgeCount);
    List<Edge> edges = new ArrayList<>();
    for (int index = 0; index < edgeCount; index++) {
      long key =
          switch (keys) {
            case EQUAL -> 7;
            case FEW_VALUES -> random.nextLong(-2, 3) << 60;
            case DESCENDING -> -index;
            case UNIFORM -> random.nextLong();
            case ALL_MAGNITUDES -> random.nextLong() >> random.nextInt(64);
            case RARE_OUTLIERS -> index % 9973 == 1 ? random.nextLong() : random.nextInt(100);
          };
      edges.add(new Edge(key, drawId(domain, random), drawId(domain, random)));
    }
    return edges;
  }

  private static long drawId(VertexDomain domain, SplittableRandom random) {
    return switch (random.nextInt(4)) {
      case 0 -> domain.minId();
      case 1 -> domain.maxId();
      default -> random.nextLong(domain.minId(), domain.maxId());
    };
  }

  private static EdgeBuffer createBuffer(VertexDomain domain, List<Edge> edges) {
    EdgeBatch batch = new EdgeBatch(edges.size());
    for (int index = 0; index < edges.size(); index++) {
      batch.getKeys()[index] = edges.get(index).key();
      batch.getLowerIds()[index] = edges.get(index).lowerId();
      batch.getHigherIds()[index] = edges.get(index).higherId();
    }
    batch.setSize(edges.size());
    EdgeBuffer buffer =
        new EdgeBuffer(new CheckedTaskMemory(Arena.ofAuto(), 2 << 20, 1), domain, edges.size());
    buffer.appendEdges(batch, 0);
    return buffer;
  }
}
