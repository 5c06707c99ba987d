package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.testing.CheckedTaskContext;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BitmapJoinerTest {
  private static final int VERTEX_COUNT = 60_001;
  private static final int THREAD_COUNT = 4;
  private static final int BATCH_ROWS = 64;
  private static final long MIN_ID = -7;

  private record Pair(int lower, int higher) {}

  /** Near the critical degree, a lost link almost always splits a component. */
  @ParameterizedTest
  @CsvSource({
    "40000, 3, true",
    "40000, 60000, true",
    "40000, 60000, false",
    "150000, 60000, true",
    "150000, 60000, false",
    "90000, 3000, true",
    "150000, 40, true"
  })
  void threadsFindTheComponentsOfASequentialJoin(
      int edgeCount, int maxDistance, boolean ascending) {
    List<Pair> pairs = createPairs(edgeCount, maxDistance, ascending);
    List<UnionFind> views = createViews();
    List<BitmapJoiner> joiners = BitmapJoiner.createJoiners(views, MIN_ID);

    IntStream.range(0, THREAD_COUNT)
        .parallel()
        .forEach(thread -> joinShare(pairs, thread, THREAD_COUNT, joiners.get(thread)));
    finishJoins(joiners);

    assertSequentialComponents(pairs, views);
  }

  @Test
  void joinsMostVerticesOfAGiantComponentWithoutTheTable() {
    List<Pair> pairs = createPairs(180_000, VERTEX_COUNT, true);
    List<UnionFind> views = createViews();
    List<BitmapJoiner> joiners = BitmapJoiner.createJoiners(views, MIN_ID);

    joinShare(pairs, 0, 1, joiners.getFirst());
    long tableVertexCount = UnionFind.countSeenVertices(views);
    finishJoins(joiners);

    assertThat(tableVertexCount).isLessThan(VERTEX_COUNT / 2);
    assertThat(views.getFirst().getGiantComponent().isEmpty()).isFalse();
    assertSequentialComponents(pairs, views);
  }

  /** The component of the lowest ids is chosen, and a later one is far larger. */
  @Test
  void leavesTheChoiceOfTheGiantComponentOpenIfTheFirstStaysSmall() {
    int smallSize = VERTEX_COUNT / 10;
    List<Pair> pairs =
        IntStream.range(1, VERTEX_COUNT)
            .filter(higher -> higher != smallSize)
            .mapToObj(higher -> new Pair(higher < smallSize ? 0 : smallSize, higher))
            .toList();
    List<UnionFind> views = createViews();
    List<BitmapJoiner> joiners = BitmapJoiner.createJoiners(views, MIN_ID);

    joinShare(pairs, 0, 1, joiners.getFirst());
    finishJoins(joiners);

    assertThat(views.getFirst().getGiantComponent().isEmpty()).isTrue();
    assertSequentialComponents(pairs, views);
  }

  private static List<Pair> createPairs(int edgeCount, int maxDistance, boolean ascending) {
    SplittableRandom random = new SplittableRandom(edgeCount);
    return Stream.generate(() -> random.nextInt(1, VERTEX_COUNT))
        .limit(edgeCount)
        .map(higher -> new Pair(higher - 1 - random.nextInt(Math.min(higher, maxDistance)), higher))
        .sorted(Comparator.comparingInt(pair -> ascending ? pair.higher() : 0))
        .toList();
  }

  private static List<UnionFind> createViews() {
    return Stream.generate(createComponents()::createView).limit(THREAD_COUNT).toList();
  }

  private static void finishJoins(List<BitmapJoiner> joiners) {
    try (CheckedTaskContext context = CheckedTaskContext.createWithoutInputs(64, THREAD_COUNT)) {
      BitmapJoiner.finishJoins(context, joiners);
    }
  }

  private static void assertSequentialComponents(List<Pair> pairs, List<UnionFind> views) {
    UnionFind actual = views.getFirst();
    UnionFind expected = createComponents();
    pairs.forEach(pair -> expected.joinSets(pair.lower(), pair.higher()));
    Map<Integer, Integer> actualRoots = new HashMap<>();
    for (int slot = 0; slot < VERTEX_COUNT; slot++) {
      int root = actual.findRoot(slot);
      assertThat(actualRoots.computeIfAbsent(expected.findRoot(slot), _ -> root)).isEqualTo(root);
    }
    Set<Integer> distinctRoots = new HashSet<>(actualRoots.values());
    assertThat(distinctRoots.size()).isEqualTo(actualRoots.size());
    assertThat(UnionFind.countSeenVertices(views)).isEqualTo(expected.getSeenCount());
    GiantComponent giant = actual.getGiantComponent();
    if (!giant.isEmpty()) {
      int[] members = new int[VERTEX_COUNT];
      int memberCount = giant.getOtherSlots().listClearBits(0, VERTEX_COUNT, members);
      assertThat(IntStream.of(members).limit(memberCount).map(expected::findRoot).distinct())
          .containsExactly(expected.findRoot(giant.getMemberSlot()));
    }
  }

  private static UnionFind createComponents() {
    VertexDomain domain = new VertexDomain(MIN_ID, MIN_ID + VERTEX_COUNT - 1, VERTEX_COUNT);
    return new UnionFind(
        new VertexTable(Arena.ofAuto().allocate(VertexTable.getRequiredBytes(domain), 64), domain));
  }

  private static void joinShare(
      List<Pair> pairs, int thread, int threadCount, BitmapJoiner joiner) {
    EdgeBatch edges = new EdgeBatch(BATCH_ROWS);
    for (int index = thread; index < pairs.size(); index += threadCount) {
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
