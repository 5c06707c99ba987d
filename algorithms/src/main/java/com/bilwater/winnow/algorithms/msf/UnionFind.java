package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Disjoint sets of the slots of a {@link VertexTable}, with union by size and path splitting.
 *
 * <p>A vertex's value is 0 until it is seen, then its set's size while it is a root, and then the
 * complement of its parent's slot, which as an unsigned integer exceeds {@link #MAX_ROOT_VALUE}.
 * Several threads may find roots at once, each in its {@linkplain #createView view}. They join sets
 * through a {@link ConcurrentLinker}, which understates sizes.
 */
final class UnionFind {
  /** Paths that are longer are followed one at a time, so that each shortens the next. */
  private static final int MAX_OVERLAPPED_LEVELS = 8;

  /** The highest value that is not the complement of a slot; about 1.17 billion. */
  static final int MAX_ROOT_VALUE = ~(int) VertexTable.SLOT_LIMIT;

  /** Sizes stay below the reservations of a {@link ConcurrentLinker}, and leave room for labels. */
  static final int MAX_SIZE = 1 << 24;

  static final int NO_ROOT = -1;

  private final VertexTable vertices;
  private final GiantComponent giantComponent;
  private long seenCount;

  private final int[] pendingIndexes = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] grandchildren = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] ancestors = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] ancestorValues = new int[EdgeBatch.MAX_CAPACITY];

  private final int[][] scratch = {pendingIndexes, grandchildren, ancestors, ancestorValues};
  private int largestSize;

  UnionFind(VertexTable vertices) {
    this(vertices, new GiantComponent(vertices));
  }

  private UnionFind(VertexTable vertices, GiantComponent giantComponent) {
    this.vertices = vertices;
    this.giantComponent = giantComponent;
  }

  /** Returns a view of these sets for one of several threads. */
  UnionFind createView() {
    return new UnionFind(vertices.createView(), giantComponent);
  }

  GiantComponent getGiantComponent() {
    return giantComponent;
  }

  /** Returns four arrays of a batch's capacity, which the batch methods of this view overwrite. */
  int[][] getScratch() {
    return scratch;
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

  void addSeenVertices(int count) {
    seenCount += count;
  }

  /** Returns the roots of those of {@code slots} that are seen. */
  int[] findSeenRoots(IntStream slots) {
    return slots.filter(slot -> vertices.getValue(slot) != 0).map(this::findRoot).toArray();
  }

  /**
   * Returns the root that first reaches the highest count, and that count; or {@link #NO_ROOT} and
   * 0.
   */
  static Map.Entry<Integer, Integer> findMostFrequentRoot(int[] roots) {
    Map<Integer, Integer> counts = new HashMap<>();
    Map.Entry<Integer, Integer> mode = Map.entry(NO_ROOT, 0);
    for (int root : roots) {
      if (counts.merge(root, 1, Integer::sum) > mode.getValue()) {
        mode = Map.entry(root, mode.getValue() + 1);
      }
    }
    return mode;
  }

  void clear() {
    if (seenCount > 0) {
      vertices.clear();
      giantComponent.clear();
      seenCount = 0;
      largestSize = 0;
    }
  }

  /** Returns the parent of a vertex, or its own {@code slot} if it is a root. */
  static int getParent(int slot, int value) {
    return slot ^ ((slot ^ ~value) & -countLink(value));
  }

  /** Returns 1 if {@code value} names a parent, and otherwise 0. */
  static int countLink(int value) {
    return (value | (MAX_ROOT_VALUE - value)) >>> 31;
  }

  /** Returns 1 if the slots differ, and otherwise 0. */
  static int countDifferent(int firstSlot, int secondSlot) {
    return 1 - countUnseen(firstSlot ^ secondSlot);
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
      pendingCount += countLink(values[index]);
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
      remainingCount += countLink(value);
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
    while (countLink(value) != 0) {
      int child = root;
      root = ~value;
      value = vertices.getValue(root);
      if (countLink(value) != 0) {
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
    int size = Math.min(MAX_SIZE, firstSize + secondSize + unseenCount);
    vertices.setValue(first ^ swapBits, size);
    vertices.setValue(second ^ swapBits, ~(first ^ swapBits));
    seenCount += unseenCount;
    largestSize = Math.max(largestSize, size);
    return true;
  }

  /** Marks two vertices as seen, and returns whether either is new. */
  boolean markVertices(int firstSlot, int secondSlot) {
    boolean firstIsNew = markVertex(firstSlot);
    return markVertex(secondSlot) || firstIsNew;
  }

  /** Marks a vertex as seen, and returns whether it is new. */
  boolean markVertex(int slot) {
    if (vertices.getValue(slot) != 0) {
      return false;
    }
    vertices.setValue(slot, 1);
    seenCount++;
    return true;
  }
}
