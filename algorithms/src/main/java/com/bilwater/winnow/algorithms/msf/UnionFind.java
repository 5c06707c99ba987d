package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import java.util.List;

/**
 * Disjoint sets of the slots of a {@link VertexTable}, with union by size and path splitting.
 *
 * <p>A vertex's value is 0 until it is seen, then its set's size while it is a root, and then the
 * complement of its parent's slot.
 */
sealed class UnionFind permits ConcurrentUnionFind {
  /** Paths that are longer are followed one at a time, so that each shortens the next. */
  private static final int MAX_OVERLAPPED_LEVELS = 8;

  protected final VertexTable vertices;
  protected long seenCount;

  private final int[] pendingIndexes = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] grandchildren = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] ancestors = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] ancestorValues = new int[EdgeBatch.MAX_CAPACITY];

  private int largestRoot;
  private int largestSize;

  UnionFind(VertexTable vertices) {
    this.vertices = vertices;
  }

  /** Returns the number of vertices that were joined or marked through any of {@code views}. */
  static long countSeenVertices(List<UnionFind> views) {
    return views.stream().mapToLong(UnionFind::getSeenCount).sum();
  }

  VertexTable getVertices() {
    return vertices;
  }

  /** Returns a positive value that no root exceeds. */
  int getMaxRootValue() {
    return Math.max(1, largestSize);
  }

  /** Loads the values of {@code count} slots into the cache, with overlapping misses. */
  void prefetchValues(int[] slots, int count) {
    vertices.getValues(slots, count, ancestorValues);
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
    int pendingCount = selectChildren(values, count);
    for (int level = 0; level < MAX_OVERLAPPED_LEVELS && pendingCount > 0; level++) {
      vertices.getValues(ancestors, pendingCount, ancestorValues);
      pendingCount = advancePaths(slots, pendingCount);
      splitPaths(pendingCount);
    }
    for (int pending = 0; pending < pendingCount; pending++) {
      slots[pendingIndexes[pending]] = findRoot(ancestors[pending]);
    }
  }

  private int selectChildren(int[] values, int count) {
    int pendingCount = 0;
    for (int index = 0; index < count; index++) {
      pendingIndexes[pendingCount] = index;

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
      int grandchild = slots[index];
      slots[index] = ancestors[pending];
      pendingIndexes[remainingCount] = index;
      grandchildren[remainingCount] = grandchild;
      ancestors[remainingCount] = ~value;
      remainingCount += value >>> 31;
    }
    return remainingCount;
  }

  private void splitPaths(int pendingCount) {
    for (int pending = 0; pending < pendingCount; pending++) {
      vertices.setValue(grandchildren[pending], ~ancestors[pending]);
    }
  }

  int findRoot(int slot) {
    int root = slot;
    int value = vertices.getValue(root);
    while (value < 0) {
      int child = root;
      root = ~value;
      value = vertices.getValue(root);
      if (value < 0) {
        vertices.setValue(child, value);
      }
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
    boolean firstIsNew = markVertex(firstSlot);
    return markVertex(secondSlot) || firstIsNew;
  }

  boolean markVertex(int slot) {
    if (vertices.getValue(slot) != 0) {
      return false;
    }
    vertices.setValue(slot, 1);
    seenCount++;
    return true;
  }
}
