package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;

/**
 * Joins edges on dense ids, none of them a self-loop, whose higher ids roughly ascend. Any order
 * gives the same sets, and other threads may join at the same time, as in a {@link
 * ConcurrentLinker}.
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
  private final long minId;
  private final int[] lowerSlots;
  private final int[] higherSlots;
  private final int[] lowerValues;
  private final int[] higherValues;

  // The unseen higher endpoints of a batch, their links, and their values before the linking.
  private final int[] children;
  private final int[] links;
  private final int[] previousValues;
  private final int[] unseenValues;

  AscendingJoiner(UnionFind components, long minId, int batchCapacity) {
    this.components = components;
    this.minId = minId;
    vertices = components.getVertices();
    linker = new ConcurrentLinker(components);
    lowerSlots = new int[batchCapacity];
    higherSlots = new int[batchCapacity];
    lowerValues = new int[batchCapacity];
    higherValues = new int[batchCapacity];
    children = new int[batchCapacity];
    links = new int[batchCapacity];
    previousValues = new int[batchCapacity];
    unseenValues = new int[batchCapacity];
  }

  void joinEdges(EdgeBatch edges) {
    int count = edges.getSize();
    VertexTable.subtractMinId(minId, edges.getLowerIds(), count, lowerSlots);
    VertexTable.subtractMinId(minId, edges.getHigherIds(), count, higherSlots);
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
