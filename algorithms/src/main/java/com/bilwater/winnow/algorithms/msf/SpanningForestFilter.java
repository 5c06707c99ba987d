package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.SortedEdgeSink;
import com.bilwater.winnow.algorithms.graph.VertexTable;
import java.util.function.Consumer;

/**
 * Reduces a sorted stream of edges to its minimum spanning forest with Kruskal's algorithm.
 *
 * <p>A discarded edge is the maximum of a cycle, so the global forest does not need it. An excluded
 * edge (see {@link MsfTask#excludedKey}) joins nothing, and is kept only if it is the first to
 * mention a vertex, so that the last task can count vertices. The output on n vertices thus has at
 * most n records.
 *
 * <p>The union-find uses union by size and path compression. A vertex's value is 0 until it is
 * seen, then its set's size while it is a root, and then the complement of its parent's slot.
 */
final class SpanningForestFilter implements SortedEdgeSink {
  private final MsfTask task;
  private final VertexTable vertices;
  private final Consumer<EdgeBatch> output;
  private final long[] localIds = new long[EdgeBatch.MAX_CAPACITY];
  private final int[] lowerSlots = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherSlots = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] candidates = new int[EdgeBatch.MAX_CAPACITY];
  private long vertexCount;

  SpanningForestFilter(MsfTask task, VertexTable vertices, Consumer<EdgeBatch> output) {
    this.task = task;
    this.vertices = vertices;
    this.output = output;
  }

  /** Returns the number of distinct vertices in the edges accepted since the last reset. */
  long getVertexCount() {
    return vertexCount;
  }

  /** Forgets all accepted edges. */
  void resetForest() {
    if (vertexCount > 0) {
      vertices.clear();
      vertexCount = 0;
    }
  }

  @Override
  public void pruneEdges(EdgeBatch edges) {
    keepCandidates(edges, selectDisconnected(findCandidates(edges)));
  }

  @Override
  public void acceptEdges(EdgeBatch edges) {
    keepCandidates(edges, joinCandidates(edges.getKeys(), findCandidates(edges)));
    output.accept(edges);
  }

  private int findCandidates(EdgeBatch edges) {
    resolveSlots(edges.getLowerIds(), edges.getSize(), lowerSlots);
    resolveSlots(edges.getHigherIds(), edges.getSize(), higherSlots);
    return selectDifferentParents(edges.getSize());
  }

  private void resolveSlots(long[] ids, int count, int[] slots) {
    vertices.findOrAddSlots(
        task.groups().getLocalIds(task.partition(), ids, count, localIds), count, slots);
  }

  /**
   * Rejects the edges whose endpoints are seen and share a parent. The loop has no branch, so its
   * cache misses overlap, and it leaves the endpoints of the other edges in the cache.
   */
  private int selectDifferentParents(int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int lowerValue = vertices.getValue(lowerSlots[index]);
      int higherValue = vertices.getValue(higherSlots[index]);
      int difference =
          getParent(lowerSlots[index], lowerValue) ^ getParent(higherSlots[index], higherValue);
      candidates[selectedCount] = index;
      selectedCount += (-difference >>> 31) | countUnseen(lowerValue);
    }
    return selectedCount;
  }

  /** Returns the parent of a vertex, or its own {@code slot} if it is a root. */
  private static int getParent(int slot, int value) {
    return slot ^ ((slot ^ ~value) & (value >> 31));
  }

  /** Returns 1 if {@code value} is 0, and otherwise 0. */
  private static int countUnseen(int value) {
    return ((value - 1) & ~value) >>> 31;
  }

  private int selectDisconnected(int candidateCount) {
    int selectedCount = 0;
    for (int candidate = 0; candidate < candidateCount; candidate++) {
      int index = candidates[candidate];
      if (findRoot(lowerSlots[index]) != findRoot(higherSlots[index])
          || lowerSlots[index] == higherSlots[index]) {
        candidates[selectedCount++] = index;
      }
    }
    return selectedCount;
  }

  private int joinCandidates(long[] keys, int candidateCount) {
    long excludedKey = task.excludedKey();
    int selectedCount = 0;
    for (int candidate = 0; candidate < candidateCount; candidate++) {
      int index = candidates[candidate];
      if (keys[index] == excludedKey
          ? markVertices(lowerSlots[index], higherSlots[index])
          : joinRoots(findRoot(lowerSlots[index]), findRoot(higherSlots[index]))) {
        candidates[selectedCount++] = index;
      }
    }
    return selectedCount;
  }

  private void keepCandidates(EdgeBatch edges, int candidateCount) {
    if (candidateCount < edges.getSize()) {
      for (int index = 0; index < candidateCount; index++) {
        edges.copyEdge(index, edges, candidates[index]);
      }
      edges.setSize(candidateCount);
    }
  }

  private int findRoot(int slot) {
    int root = getParent(slot, vertices.getValue(slot));
    int child = slot;
    for (int value = vertices.getValue(root); value < 0; value = vertices.getValue(root)) {
      vertices.setValue(child, value);
      child = root;
      root = ~value;
    }
    return root;
  }

  private boolean joinRoots(int first, int second) {
    if (first == second) {
      return false;
    }
    int firstSize = vertices.getValue(first);
    int secondSize = vertices.getValue(second);
    int unseenCount = countUnseen(firstSize) + countUnseen(secondSize);
    int swapBits = (first ^ second) & ((firstSize - secondSize) >> 31);
    vertices.setValue(first ^ swapBits, firstSize + secondSize + unseenCount);
    vertices.setValue(second ^ swapBits, ~(first ^ swapBits));
    vertexCount += unseenCount;
    return true;
  }

  /** Marks two vertices as seen, and returns whether either is new. */
  private boolean markVertices(int first, int second) {
    long previousCount = vertexCount;
    markVertex(first);
    markVertex(second);
    return vertexCount > previousCount;
  }

  private void markVertex(int slot) {
    if (vertices.getValue(slot) == 0) {
      vertices.setValue(slot, 1);
      vertexCount++;
    }
  }
}
