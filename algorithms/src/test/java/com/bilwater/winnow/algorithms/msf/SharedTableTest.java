package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.testing.CheckedTaskMemory;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** A giant component forms after half of the edges, and its bitmap rejects most later ones. */
  @ParameterizedTest
  @ValueSource(ints = {50, 5000, 100_000})
  void concurrentJoinsGiveTheComponentsOfSequentialOnes(int vertexCount) {
    VertexDomain domain = new VertexDomain(0, vertexCount - 1, vertexCount);
    int[] endpoints =
        new SplittableRandom(vertexCount).ints(4L * vertexCount, 0, vertexCount).toArray();
    try (CheckedTaskMemory memory = new CheckedTaskMemory(Arena.ofShared(), 1 << 20, 1)) {
      UnionFind expected = new UnionFind(new VertexTable(memory, domain));
      for (int edge = 0; edge < endpoints.length / 2; edge++) {
        expected.joinSets(endpoints[2 * edge], endpoints[2 * edge + 1]);
      }
      UnionFind actual = new UnionFind(new VertexTable(memory, domain));
      List<UnionFind> views = Stream.generate(actual::createView).limit(THREAD_COUNT).toList();

      views.parallelStream().forEach(view -> joinEdges(view, endpoints));

      assertThat(UnionFind.countSeenVertices(views)).isEqualTo(expected.getSeenCount());
      assertThat(listFirstMembers(actual, vertexCount))
          .isEqualTo(listFirstMembers(expected, vertexCount));
      GiantComponent giant = actual.getGiantComponent();
      int giantRoot = actual.findRoot(giant.getMemberSlot());
      int[] otherSlots = new int[vertexCount];
      int otherCount = giant.getOtherSlots().listSetBits(0, vertexCount, otherSlots);
      assertThat(otherCount).isLessThan(vertexCount / 2);
      assertThat(
              Arrays.stream(otherSlots, 0, otherCount)
                  .filter(slot -> actual.findRoot(slot) != giantRoot)
                  .count())
          .isEqualTo(
              IntStream.range(0, vertexCount)
                  .filter(slot -> actual.findRoot(slot) != giantRoot)
                  .count());
    }
  }

  private static void joinEdges(UnionFind sets, int[] endpoints) {
    ConcurrentLinker linker = new ConcurrentLinker(sets);
    int[] firstRoots = new int[BATCH_SIZE];
    int[] secondRoots = new int[BATCH_SIZE];
    for (int start = 0; start < endpoints.length; start += 2 * BATCH_SIZE) {
      int end = Math.min(endpoints.length, start + 2 * BATCH_SIZE);
      int count = 0;
      for (int index = start; index < end; index += 2) {
        firstRoots[count] = sets.findRoot(endpoints[index]);
        secondRoots[count] = sets.findRoot(endpoints[index + 1]);
        count += firstRoots[count] == secondRoots[count] ? 0 : 1;
      }
      linker.joinRoots(firstRoots, secondRoots, count);
      sets.getGiantComponent().recordMissedEdges((end - start) / 2 - count, sets);
    }
  }

  /** Returns the lowest vertex of each vertex's set. */
  private static int[] listFirstMembers(UnionFind sets, int vertexCount) {
    Map<Integer, Integer> firstMembers = new HashMap<>();
    return IntStream.range(0, vertexCount)
        .map(slot -> firstMembers.computeIfAbsent(sets.findRoot(slot), _ -> slot))
        .toArray();
  }
}
