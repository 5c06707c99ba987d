package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import java.util.Arrays;

/**
 * Joins edges on dense slots in the table, none of them a self-loop, whose higher slots roughly
 * ascend. Any order gives the same sets, and other threads may join at the same time, as in a
 * {@link ConcurrentLinker}.
 *
 * <p>In that order the graph grows by one vertex at a time. The new vertex is in the cache, and its
 * first edge links it directly under a root, so an edge costs one cache miss and paths stay short.
 * Components coalesce while only a small part of the edges has been read. See
 * journal/msf-ascending-joins.md.
 */
final class AscendingJoiner {
  private final UnionFind components;
  private final VertexTable vertices;
  private final ConcurrentLinker linker;
  private final int[] lowerValues = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherValues = new int[EdgeBatch.MAX_CAPACITY];

  // The unseen higher endpoints of a batch, their links, and their values before the linking.
  private final int[] children = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] links = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] previousValues = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] unseenValues = new int[EdgeBatch.MAX_CAPACITY];

  AscendingJoiner(UnionFind components) {
    this.components = components;
    vertices = components.getVertices();
    linker = new ConcurrentLinker(components);
  }

  /** Joins {@code edgeCount} edges, and overwrites both arrays. */
  void joinSlots(int[] lowerSlots, int[] higherSlots, int edgeCount) {
    int count = edgeCount;
    vertices.getValues(lowerSlots, count, lowerValues);
    vertices.getValues(higherSlots, count, higherValues);
    linker.markUnseenVertices(lowerSlots, lowerValues, count);
    count = selectDifferentParents(lowerSlots, higherSlots, count);
    // Links lead to lower slots, so each of these roots is below its edge's higher endpoint.
    components.findRoots(lowerSlots, lowerValues, count);
    int childCount = separateUnseenVertices(lowerSlots, higherSlots, count);
    vertices.exchangeValues(children, childCount, unseenValues, links, previousValues);
    count = appendFailedLinks(lowerSlots, higherSlots, childCount, count - childCount);
    components.findRoots(higherSlots, higherValues, count);
    linker.joinRoots(lowerSlots, higherSlots, selectDifferentRoots(lowerSlots, higherSlots, count));
  }

  /**
   * Joins {@code count} distinct slots to the set of {@code root}, and overwrites them. Other
   * threads may only call this, for other slots, so an unseen slot needs no atomic operation.
   */
  void joinMembers(int root, int[] slots, int count) {
    vertices.getValues(slots, count, higherValues);
    int childCount = selectUnseenSlots(slots, count);
    Arrays.fill(links, 0, childCount, ~root);
    vertices.setValues(children, childCount, links);
    components.addSeenVertices(childCount);
    int seenCount = selectOtherLinks(slots, count, ~root);
    components.findRoots(slots, higherValues, seenCount);
    Arrays.fill(links, 0, seenCount, root);
    linker.joinRoots(links, slots, selectDifferentRoots(links, slots, seenCount));
  }

  private int selectUnseenSlots(int[] slots, int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      children[selectedCount] = slots[index];
      selectedCount += UnionFind.countUnseen(higherValues[index]);
    }
    return selectedCount;
  }

  /** Keeps the slots whose values were neither 0 nor {@code link}, and returns their count. */
  private int selectOtherLinks(int[] slots, int count, int link) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int value = higherValues[index];
      slots[selectedCount] = slots[index];
      higherValues[selectedCount] = value;
      selectedCount += UnionFind.countDifferent(value, link) - UnionFind.countUnseen(value);
    }
    return selectedCount;
  }

  private int selectDifferentParents(int[] lowerSlots, int[] higherSlots, int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int lowerSlot = lowerSlots[index];
      int lowerValue = lowerValues[index];
      int higherValue = higherValues[index];
      lowerSlots[selectedCount] = lowerSlot;
      higherSlots[selectedCount] = higherSlots[index];
      lowerValues[selectedCount] = lowerValue;
      higherValues[selectedCount] = higherValue;
      selectedCount +=
          UnionFind.countDifferent(~UnionFind.getParent(lowerSlot, lowerValue), higherValue);
    }
    return selectedCount;
  }

  /** Moves the edges of unseen higher endpoints to {@link #children}, and returns their count. */
  private int separateUnseenVertices(int[] lowerSlots, int[] higherSlots, int count) {
    int childCount = 0;
    for (int index = 0; index < count; index++) {
      int root = lowerSlots[index];
      int higherSlot = higherSlots[index];
      int higherValue = higherValues[index];
      children[childCount] = higherSlot;
      links[childCount] = ~root;
      lowerSlots[index - childCount] = root;
      higherSlots[index - childCount] = higherSlot;
      higherValues[index - childCount] = higherValue;
      childCount += UnionFind.countUnseen(higherValue);
    }
    return childCount;
  }

  /** Appends the edges whose children had been seen meanwhile, and returns the new edge count. */
  private int appendFailedLinks(
      int[] lowerSlots, int[] higherSlots, int childCount, int edgeCount) {
    int count = edgeCount;
    for (int index = 0; index < childCount; index++) {
      lowerSlots[count] = ~links[index];
      higherSlots[count] = children[index];
      higherValues[count] = previousValues[index];
      count += 1 - UnionFind.countUnseen(previousValues[index]);
    }
    components.addSeenVertices(childCount - (count - edgeCount));
    return count;
  }

  private static int selectDifferentRoots(int[] lowerSlots, int[] higherSlots, int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int lowerRoot = lowerSlots[index];
      int higherRoot = higherSlots[index];
      lowerSlots[selectedCount] = lowerRoot;
      higherSlots[selectedCount] = higherRoot;
      selectedCount += UnionFind.countDifferent(lowerRoot, higherRoot);
    }
    return selectedCount;
  }
}
