package com.bilwater.winnow.algorithms.graph;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.testing.CheckedTaskMemory;
import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
  void drainsEdgesInOrder(Keys keys) {
    for (VertexDomain domain : DOMAINS) {
      for (int edgeCount : new int[] {1, 11, 4096, 4097, 70_000}) {
        List<Edge> edges = createEdges(keys, domain, edgeCount);
        List<Edge> expected = edges.stream().sorted().toList();
        EdgeBuffer buffer = createBuffer(domain, edges);
        EdgeSorter sorter = new EdgeSorter(buffer, () -> {});
        List<Edge> drained = new ArrayList<>();

        sorter.drainEdges(createSink(drained));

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

  @ParameterizedTest
  @EnumSource
  void blockMergeOfUnevenRunsEqualsSorting(Keys keys) {
    for (VertexDomain domain : DOMAINS) {
      List<Edge> edges = createEdges(keys, domain, 30_000).stream().sorted().toList();
      for (int[] shape : new int[][] {{1, 1024}, {3, 1}, {16, 1024}, {200, 7}, {60, 300}}) {
        assertThat(mergeEdges(edges, domain, shape[0], shape[1])).isEqualTo(edges);
      }
    }
  }

  @Test
  void blockMergeAcceptsNoRunsAndMoreDuplicatesThanOneBatchHolds() {
    assertThat(mergeEdges(List.of(), DOMAINS.getFirst(), 0, 1)).isEmpty();
    List<Edge> edges = Collections.nCopies(30_000, new Edge(7, 0, 1));
    assertThat(mergeEdges(edges, DOMAINS.getFirst(), 9000, 4)).isEqualTo(edges);
  }

  @Test
  void readsTheRunsInTurnWhileTheirBatchesAreEmpty() {
    EdgeBuffer window =
        new EdgeBuffer(new CheckedTaskMemory(Arena.ofAuto(), 1 << 20, 1), DOMAINS.getFirst(), 12);
    List<Integer> readRuns = new ArrayList<>();
    BlockMerge.RunSource source =
        run -> {
          readRuns.add(run);
          return readRuns.size() > 6 ? null : createBatch(List.of());
        };

    new BlockMerge(window, 3, 4).mergeEdges(source, createSink(new ArrayList<>()));

    assertThat(readRuns).containsExactly(0, 1, 2, 0, 1, 2, 0, 1, 2);
  }

  /** Distributes sorted {@code edges} over runs of uneven sizes, and merges them. */
  private static List<Edge> mergeEdges(
      List<Edge> edges, VertexDomain domain, int runCount, int slotEdges) {
    SplittableRandom random = new SplittableRandom(runCount);
    List<ArrayDeque<Edge>> runs = Stream.generate(ArrayDeque<Edge>::new).limit(runCount).toList();
    edges.forEach(edge -> runs.get(random.nextInt(1 + random.nextInt(runCount))).add(edge));
    EdgeBuffer window =
        new EdgeBuffer(
            new CheckedTaskMemory(Arena.ofAuto(), 2 << 20, 1), domain, (long) runCount * slotEdges);
    BlockMerge.RunSource source =
        run ->
            runs.get(run).isEmpty()
                ? null
                : createBatch(
                    Stream.generate(runs.get(run)::poll)
                        .limit(random.nextInt(1 + BlockMerge.getReadEdges(slotEdges)))
                        .takeWhile(Objects::nonNull)
                        .toList());
    List<Edge> merged = new ArrayList<>();
    new BlockMerge(window, runCount, slotEdges).mergeEdges(source, createSink(merged));
    return merged;
  }

  private static SortedEdgeSink createSink(List<Edge> target) {
    return batch ->
        IntStream.range(0, batch.getSize()).mapToObj(batch::getEdge).forEach(target::add);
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

  private static EdgeBatch createBatch(List<Edge> edges) {
    EdgeBatch batch = new EdgeBatch(edges.size());
    for (int index = 0; index < edges.size(); index++) {
      batch.getKeys()[index] = edges.get(index).key();
      batch.getLowerIds()[index] = edges.get(index).lowerId();
      batch.getHigherIds()[index] = edges.get(index).higherId();
    }
    batch.setSize(edges.size());
    return batch;
  }

  private static EdgeBuffer createBuffer(VertexDomain domain, List<Edge> edges) {
    EdgeBuffer buffer =
        new EdgeBuffer(new CheckedTaskMemory(Arena.ofAuto(), 2 << 20, 1), domain, edges.size());
    buffer.appendEdges(createBatch(edges), 0);
    return buffer;
  }
}
