package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.testing.CheckedTaskMemory;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedTableTest {
  private static final int THREAD_COUNT = 4;
  private static final int BATCH_SIZE = 64;
  private static final int ID_COUNT = 1000 * BATCH_SIZE;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void threadsThatAddTheSameIdsFindTheSameDistinctSlots(boolean packed) {
    VertexDomain domain = new VertexDomain(Long.MIN_VALUE, Long.MAX_VALUE, ID_COUNT);
    long[] ids = new SplittableRandom(1).longs(ID_COUNT).toArray();
    try (CheckedTaskMemory memory = new CheckedTaskMemory(Arena.ofShared(), 4 << 20, 1)) {
      VertexValues table =
          packed ? new PackedVertexTable(memory, domain) : new VertexTable(memory, domain);

      List<int[]> slots =
          IntStream.range(0, THREAD_COUNT)
              .parallel()
              .mapToObj(_ -> addIds(table.createView(), ids))
              .toList();

      assertThat(slots)
          .allSatisfy(threadSlots -> assertThat(threadSlots).isEqualTo(slots.getFirst()));
      assertThat(Arrays.stream(slots.getFirst()).distinct().count()).isEqualTo(ID_COUNT);
    }
  }

  private static int[] addIds(VertexValues view, long[] ids) {
    int[] slots = new int[ids.length];
    int[] batchSlots = new int[BATCH_SIZE];
    for (int start = 0; start < ids.length; start += BATCH_SIZE) {
      view.findValues(
          Arrays.copyOfRange(ids, start, start + BATCH_SIZE),
          BATCH_SIZE,
          batchSlots,
          new int[BATCH_SIZE]);
      Arrays.stream(batchSlots).forEach(slot -> view.setValue(slot, 7));
      System.arraycopy(batchSlots, 0, slots, start, BATCH_SIZE);
    }
    return slots;
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 5000, 100_000})
  void concurrentJoinsGiveTheComponentsOfSequentialOnes(int vertexCount) {
    VertexDomain domain = new VertexDomain(0, vertexCount - 1, vertexCount);
    int[] endpoints =
        new SplittableRandom(vertexCount).ints(2L * vertexCount, 0, vertexCount).toArray();
    try (CheckedTaskMemory memory = new CheckedTaskMemory(Arena.ofShared(), 1 << 20, 1)) {
      UnionFind expected = new UnionFind(new VertexTable(memory, domain));
      VertexTable shared = new VertexTable(memory, domain);
      List<UnionFind> views =
          Stream.<UnionFind>generate(() -> new ConcurrentUnionFind(shared.createView()))
              .limit(THREAD_COUNT)
              .toList();

      long linkCount = views.parallelStream().mapToLong(view -> joinEdges(view, endpoints)).sum();

      assertThat(linkCount).isEqualTo(joinEdges(expected, endpoints));
      assertThat(UnionFind.countSeenVertices(views)).isEqualTo(expected.getSeenCount());
      assertThat(joinEdges(views.getFirst(), endpoints)).isZero();
    }
  }

  private static long joinEdges(UnionFind sets, int[] endpoints) {
    return IntStream.range(0, endpoints.length / 2)
        .filter(edge -> sets.joinSets(endpoints[2 * edge], endpoints[2 * edge + 1]))
        .count();
  }
}
