package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;

/**
 * Disjoint sets of the slots of a {@link VertexTable}, with union by size and path compression.
 *
 * <p>A vertex's value is 0 until it is seen, then its set's size while it is a root, and then the
 * complement of its parent's slot.
 */
final class UnionFind {
  private final VertexTable vertices;
  private final int[] pendingIndexes = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] startSlots = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] ancestors = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] ancestorValues = new int[EdgeBatch.MAX_CAPACITY];
  private long seenCount;
  private int largestRoot;
  private int largestSize;

  UnionFind(VertexTable vertices) {
    this.vertices = vertices;
  }

  /** Returns the number of vertices that were joined or marked. */
  long getSeenCount() {
    return seenCount;
  }

  int getLargestSize() {
    return largestSize;
  }

  int getLargestRoot() {
    return largestRoot;
  }

  void clear() {
    if (seenCount > 0) {
      vertices.clear();
      seenCount = 0;
      largestSize = 0;
    }
  }

  /** Returns the parent of a vertex, or its own {@code slot} if it is a root. */
  static int getParent(int slot, int value) {
    return slot ^ ((slot ^ ~value) & (value >> 31));
  }

  /** Returns 1 if {@code value} is that of an unseen vertex, and otherwise 0. */
  static int countUnseen(int value) {
    return ((value - 1) & ~value) >>> 31;
  }

  /**
   * Replaces {@code count} slots, whose current {@code values} are given, by their roots. All paths
   * advance one level at a time, so that their cache misses overlap.
   */
  void findRoots(int[] slots, int[] values, int count) {
    int pendingCount = selectChildren(slots, values, count);
    while (pendingCount > 0) {
      vertices.getValues(ancestors, pendingCount, ancestorValues);
      pendingCount = advancePaths(slots, pendingCount);
      compressPaths(pendingCount);
    }
  }

  private int selectChildren(int[] slots, int[] values, int count) {
    int pendingCount = 0;
    for (int index = 0; index < count; index++) {
      pendingIndexes[pendingCount] = index;
      startSlots[pendingCount] = slots[index];
      ancestors[pendingCount] = ~values[index];
      pendingCount += values[index] >>> 31;
    }
    return pendingCount;
  }

  private int advancePaths(int[] slots, int pendingCount) {
    int remainingCount = 0;
    for (int pending = 0; pending < pendingCount; pending++) {
      int index = pendingIndexes[pending];
      int value = ancestorValues[pending];
      slots[index] = ancestors[pending];
      pendingIndexes[remainingCount] = index;
      startSlots[remainingCount] = startSlots[pending];
      ancestors[remainingCount] = ~value;
      remainingCount += value >>> 31;
    }
    return remainingCount;
  }

  private void compressPaths(int pendingCount) {
    for (int pending = 0; pending < pendingCount; pending++) {
      vertices.setValue(startSlots[pending], ~ancestors[pending]);
    }
  }

  int findRoot(int slot) {
    int root = slot;
    for (int value = vertices.getValue(root); value < 0; value = vertices.getValue(root)) {
      root = ~value;
    }
    return root;
  }

  /** Joins the sets of two vertices, and returns whether they differed. */
  boolean joinSets(int firstSlot, int secondSlot) {
    int first = findRoot(firstSlot);
    int second = findRoot(secondSlot);
    if (first == second) {
      return false;
    }
    int firstSize = vertices.getValue(first);
    int secondSize = vertices.getValue(second);
    int unseenCount = countUnseen(firstSize) + countUnseen(secondSize);
    int swapBits = (first ^ second) & ((firstSize - secondSize) >> 31);
    int size = firstSize + secondSize + unseenCount;
    vertices.setValue(first ^ swapBits, size);
    vertices.setValue(second ^ swapBits, ~(first ^ swapBits));
    seenCount += unseenCount;
    if (size > largestSize) {
      largestSize = size;
      largestRoot = first ^ swapBits;
    }
    return true;
  }

  /** Marks two vertices as seen, and returns whether either is new. */
  boolean markVertices(int firstSlot, int secondSlot) {
    long previousCount = seenCount;
    markVertex(firstSlot);
    markVertex(secondSlot);
    return seenCount > previousCount;
  }

  private void markVertex(int slot) {
    if (vertices.getValue(slot) == 0) {
      vertices.setValue(slot, 1);
      seenCount++;
    }
  }
}
