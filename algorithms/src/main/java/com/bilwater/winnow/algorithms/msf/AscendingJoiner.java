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
  /** The edges of a larger batch conflict more often, and their entries leave the TLB. */
  private static final int BATCH_EDGES = 512;

  private final UnionFind components;
  private final VertexTable vertices;
  private final ConcurrentLinker linker;
  private final int[] lowerSlots = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherSlots = new int[EdgeBatch.MAX_CAPACITY];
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

  /** Joins the first {@code count} edges of two columns. */
  void joinSlots(int[] lowerColumn, int[] higherColumn, int count) {
    for (int start = 0; start < count; start += BATCH_EDGES) {
      int edgeCount = Math.min(BATCH_EDGES, count - start);
      System.arraycopy(lowerColumn, start, lowerSlots, 0, edgeCount);
      System.arraycopy(higherColumn, start, higherSlots, 0, edgeCount);
      joinBatch(edgeCount);
    }
  }

  private void joinBatch(int edgeCount) {
    int count = edgeCount;
    vertices.getValues(lowerSlots, count, lowerValues);
    vertices.getValues(higherSlots, count, higherValues);
    linker.markUnseenVertices(lowerSlots, lowerValues, count);
    count = selectDifferentParents(count);
    // Links lead to lower slots, so each of these roots is below its edge's higher endpoint.
    components.findRoots(lowerSlots, lowerValues, count);
    int childCount = separateUnseenVertices(count);
    vertices.exchangeValues(children, childCount, unseenValues, links, previousValues);
    count = appendFailedLinks(childCount, count - childCount);
    components.findRoots(higherSlots, higherValues, count);
    linker.joinRoots(lowerSlots, higherSlots, selectDifferentRoots(count));
  }

  /**
   * Joins {@code count} distinct slots to the set of {@code root}. Other threads may only call
   * this, for other slots, so an unseen slot needs no atomic operation.
   */
  void joinMembers(int root, int[] slots, int count) {
    vertices.getValues(slots, count, higherValues);
    int childCount = selectUnseenSlots(slots, count);
    Arrays.fill(links, 0, childCount, ~root);
    vertices.setValues(children, childCount, links);
    components.addSeenVertices(childCount);
    int seenCount = selectOtherLinks(slots, count, ~root);
    components.findRoots(higherSlots, higherValues, seenCount);
    Arrays.fill(lowerSlots, 0, seenCount, root);
    linker.joinRoots(lowerSlots, higherSlots, selectDifferentRoots(seenCount));
  }

  private int selectUnseenSlots(int[] slots, int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      children[selectedCount] = slots[index];
      selectedCount += UnionFind.countUnseen(higherValues[index]);
    }
    return selectedCount;
  }

  /** Selects the slots whose values were neither 0 nor {@code link}, and returns their count. */
  private int selectOtherLinks(int[] slots, int count, int link) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int value = higherValues[index];
      higherSlots[selectedCount] = slots[index];
      higherValues[selectedCount] = value;
      selectedCount += UnionFind.countDifferent(value, link) - UnionFind.countUnseen(value);
    }
    return selectedCount;
  }

  private int selectDifferentParents(int count) {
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
  private int separateUnseenVertices(int count) {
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
  private int appendFailedLinks(int childCount, int edgeCount) {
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

  private int selectDifferentRoots(int count) {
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
