package com.bilwater.winnow.algorithms.matching;

import static com.bilwater.winnow.algorithms.matching.NeighborTable.NEIGHBOR_COUNT;
import static com.bilwater.winnow.algorithms.matching.NeighborTable.NONE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Enlarges the matching of a {@link NeighborTable} along augmenting paths, which it finds by a
 * breadth-first search from each unmatched vertex. A matched vertex stays matched.
 *
 * <p>Each phase lets a search visit more pairs and add more weight, so short and light paths come
 * first. The search does not contract blossoms, and stops after O(n) visits, so it may miss paths.
 * journal/matching-maximize-pairs.md has the measurements behind the constants.
 */
final class PathSearch {
  /** A path may add {@code costLimit} times the mean weight of a greedy pair. */
  private record Phase(int visitLimit, float costLimit) {}

  private static final int MAX_VISIT_LIMIT = 4096;
  private static final List<Phase> PHASES =
      List.of(
          new Phase(16, 3),
          new Phase(64, 6),
          new Phase(256, 12),
          new Phase(1024, 48),
          new Phase(MAX_VISIT_LIMIT, Float.POSITIVE_INFINITY));

  /** The search tries to divide the unmatched vertices by this, at any weight. */
  private static final int TARGET_REDUCTION = 12;

  private static final int MAX_VISITS_PER_VERTEX = 8;

  // Once it has reached the target, it continues within these limits.
  private static final int PREFERRED_VISITS_PER_VERTEX = 1;
  private static final double PREFERRED_MEAN_COST = 1.4;

  /** Small graphs get this many more visits, which take a few tens of milliseconds. */
  private static final long BASE_VISIT_COUNT = 1 << 20;

  private static final int TREE_CAPACITY = MAX_VISIT_LIMIT + NEIGHBOR_COUNT;

  private final NeighborTable table;
  private final LinkCodec codec;
  private final int numberCount;
  private final MemorySegment visitedBits;
  private final Runnable cancellationCheck;

  // Tree node 0 has the root as its outer vertex. Every other node is a pair, whose inner vertex
  // is a neighbor of its parent's outer vertex.
  private final int[] innerVertices = new int[TREE_CAPACITY];
  private final int[] outerVertices = new int[TREE_CAPACITY];
  private final int[] parents = new int[TREE_CAPACITY];
  private final int[] innerLinks = new int[TREE_CAPACITY];
  private final int[] outerLinks = new int[TREE_CAPACITY];

  /** The cost that the path to a node's outer vertex adds, less the cost that it removes. */
  private final float[] pathCosts = new float[TREE_CAPACITY];

  private int nodeCount;

  PathSearch(TaskContext context, NeighborTable table, int numberCount) {
    this.table = table;
    this.numberCount = numberCount;
    codec = table.getCodec();
    cancellationCheck = context::checkCancellation;
    visitedBits =
        context
            .getMemory()
            .allocateBytes("visited vertices", getRequiredBytes(numberCount))
            .fill((byte) 0);
  }

  static long getRequiredBytes(long numberCount) {
    return TaskMemory.alignSize(Math.ceilDiv(numberCount, Byte.SIZE));
  }

  /** Enlarges a matching of {@code greedyPairCount} pairs, whose mean cost is 1. */
  void augmentMatching(long greedyPairCount, long unmatchedCount) {
    long vertexCount = 2 * greedyPairCount + unmatchedCount;
    long targetPairCount = (vertexCount - unmatchedCount / TARGET_REDUCTION) / 2;
    long pairCount = greedyPairCount;
    double totalCost = (double) greedyPairCount;
    long visitCount = -BASE_VISIT_COUNT;
    for (Phase phase : PHASES) {
      for (int root = table.findUnmatched(1, numberCount);
          root < numberCount;
          root = table.findUnmatched(root + 1, numberCount)) {
        if (pairCount < targetPairCount
            ? visitCount > MAX_VISITS_PER_VERTEX * vertexCount
            : visitCount > PREFERRED_VISITS_PER_VERTEX * vertexCount
                || totalCost > PREFERRED_MEAN_COST * pairCount) {
          return;
        }
        cancellationCheck.run();
        int lastNode = searchPath(root, phase);
        visitCount += nodeCount - 1;
        if (lastNode != 0) {
          pairCount++;
          totalCost += pathCosts[lastNode];
          flipPath(lastNode);
        }
      }
    }
  }

  /** Returns the tree node at which an augmenting path from {@code root} ends, or else 0. */
  private int searchPath(int root, Phase phase) {
    innerVertices[0] = root;
    outerVertices[0] = root;
    nodeCount = 1;
    markVisited(root);
    // Vertex 0 stands for a missing or too costly link.
    markVisited(0);
    int lastNode = 0;
    for (int start = 0; start < nodeCount && nodeCount < phase.visitLimit() && lastNode == 0; ) {
      int end = nodeCount;
      // Only fills the cache.
      table.readMateLinks(outerVertices, start, end, outerLinks);
      addChildren(start, end, phase);
      table.readMateLinks(innerVertices, end, nodeCount, outerLinks);
      lastNode = followMates(end);
      start = end;
    }
    for (int node = 0; node < nodeCount; node++) {
      clearVisited(innerVertices[node]);
      clearVisited(outerVertices[node]);
    }
    return lastNode;
  }

  /**
   * Adds the inner vertices of the next level. It may hold one pair in both directions, but no path
   * has two nodes of one level.
   */
  private void addChildren(int start, int end, Phase phase) {
    int count = nodeCount;
    for (int node = start; node < end && count < phase.visitLimit(); node++) {
      int outerVertex = outerVertices[node];
      float pathCost = pathCosts[node];
      for (int slot = 0; slot < NEIGHBOR_COUNT; slot++) {
        int link = table.getNeighborLink(outerVertex, slot);
        float cost = pathCost + codec.getCost(link);
        int vertex =
            codec.getNumber(link) & ~(Float.floatToRawIntBits(phase.costLimit() - cost) >> 31);
        innerLinks[count] = link;
        innerVertices[count] = vertex;
        parents[count] = node;
        pathCosts[count] = cost;
        count += markVisited(vertex);
      }
    }
    nodeCount = count;
  }

  /** Completes the nodes from {@code start} on; returns the cheapest without a mate, or else 0. */
  private int followMates(int start) {
    int lastNode = 0;
    for (int node = start; node < nodeCount; node++) {
      outerVertices[node] = codec.getNumber(outerLinks[node]);
      pathCosts[node] -= codec.getCost(outerLinks[node]);
      markVisited(outerVertices[node]);
      if (outerLinks[node] == NONE && (lastNode == 0 || pathCosts[node] < pathCosts[lastNode])) {
        lastNode = node;
      }
    }
    return lastNode;
  }

  private void flipPath(int lastNode) {
    for (int node = lastNode; node != 0; node = parents[node]) {
      int outerVertex = outerVertices[parents[node]];
      table.replaceMate(outerVertex, innerLinks[node]);
      table.replaceMate(innerVertices[node], codec.replaceNumber(innerLinks[node], outerVertex));
    }
  }

  /** Returns 1 if {@code vertex} was not yet visited, or else 0. */
  private int markVisited(int vertex) {
    long cell = visitedBits.get(JAVA_LONG_UNALIGNED, getCellOffset(vertex));
    visitedBits.set(JAVA_LONG_UNALIGNED, getCellOffset(vertex), cell | (1L << vertex));
    return (int) (~cell >>> vertex) & 1;
  }

  /** Also clears the other vertices of the cell. */
  private void clearVisited(int vertex) {
    visitedBits.set(JAVA_LONG_UNALIGNED, getCellOffset(vertex), 0);
  }

  private static long getCellOffset(int vertex) {
    return Integer.toUnsignedLong(vertex) / Long.SIZE * Long.BYTES;
  }
}
