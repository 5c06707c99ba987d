package com.bilwater.winnow.algorithms.matching;

import static com.bilwater.winnow.algorithms.matching.NeighborTable.NEIGHBOR_COUNT;
import static com.bilwater.winnow.algorithms.matching.NeighborTable.NONE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Enlarges the matching of a {@link NeighborTable} along augmenting paths, which it finds by a
 * breadth-first search from each unmatched vertex. A matched vertex stays matched.
 *
 * <p>A search waits for two cache misses per level. So the trees of several roots, from distant
 * ranges of the vertex numbers, grow together as one forest, in which each vertex belongs to the
 * first tree that reaches it.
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

  private static final int MAX_TREE_COUNT = 64;

  /** A forest covers so small a part of the vertices that its trees rarely block each other. */
  private static final int MIN_VERTICES_PER_NODE = 128;

  private static final int FOREST_CAPACITY = MAX_VISIT_LIMIT + MAX_TREE_COUNT * NEIGHBOR_COUNT;

  private final NeighborTable table;
  private final LinkCodec codec;
  private final int numberCount;
  private final MemorySegment visitedBits;

  /** Replaces a bitmap that does not fit. It holds only the vertices of one forest. */
  private final @Nullable Set<Integer> visitedVertices;

  private final Runnable cancellationCheck;

  // The first nodes are the trees' roots, which are outer vertices. Every other node is a pair,
  // whose inner vertex is a neighbor of its parent's outer vertex.
  private final int[] innerVertices = new int[FOREST_CAPACITY];
  private final int[] outerVertices = new int[FOREST_CAPACITY];
  private final int[] parents = new int[FOREST_CAPACITY];
  private final int[] innerLinks = new int[FOREST_CAPACITY];
  private final int[] outerLinks = new int[FOREST_CAPACITY];

  /** The cost that the path to a node's outer vertex adds, less the cost that it removes. */
  private final float[] pathCosts = new float[FOREST_CAPACITY];

  private final int[] nodeTrees = new int[FOREST_CAPACITY];

  /** By tree, how many nodes it may still add. */
  private final int[] remainingVisits = new int[MAX_TREE_COUNT];

  /** By tree, the node at which an augmenting path ends, or else 0. */
  private final int[] lastNodes = new int[MAX_TREE_COUNT];

  private int treeCount;
  private int nodeCount;
  private long pairCount;
  private double totalCost;

  PathSearch(TaskContext context, NeighborTable table, int numberCount, boolean usesBitmap) {
    visitedVertices = usesBitmap ? null : new HashSet<>();
    this.table = table;
    this.numberCount = numberCount;
    codec = table.getCodec();
    cancellationCheck = context::checkCancellation;
    visitedBits =
        context
            .getMemory()
            .allocateBytes("visited vertices", usesBitmap ? getRequiredBytes(numberCount) : 0)
            .fill((byte) 0);
  }

  static long getRequiredBytes(long numberCount) {
    return TaskMemory.alignSize(Math.ceilDiv(numberCount, Byte.SIZE));
  }

  /** Enlarges a matching of {@code greedyPairCount} pairs, whose mean cost is 1. */
  void augmentMatching(long greedyPairCount, long unmatchedCount) {
    long vertexCount = 2 * greedyPairCount + unmatchedCount;
    long targetPairCount = (vertexCount - unmatchedCount / TARGET_REDUCTION) / 2;
    pairCount = greedyPairCount;
    totalCost = (double) greedyPairCount;
    long visitCount = -BASE_VISIT_COUNT;
    for (Phase phase : PHASES) {
      int[] nextRoots = new int[countRanges(phase, vertexCount)];
      Arrays.setAll(nextRoots, range -> getRangeStart(range, nextRoots.length));
      while (selectRoots(nextRoots, phase)) {
        if (pairCount < targetPairCount
            ? visitCount > MAX_VISITS_PER_VERTEX * vertexCount
            : visitCount > PREFERRED_VISITS_PER_VERTEX * vertexCount
                || totalCost > PREFERRED_MEAN_COST * pairCount) {
          return;
        }
        cancellationCheck.run();
        growForest(phase);
        visitCount += nodeCount - treeCount;
        flipPaths();
      }
    }
  }

  private static int countRanges(Phase phase, long vertexCount) {
    long forestNodeCount = Math.min(MAX_VISIT_LIMIT, vertexCount / MIN_VERTICES_PER_NODE);
    return Math.clamp(forestNodeCount / phase.visitLimit(), 1, MAX_TREE_COUNT);
  }

  private int getRangeStart(int range, int rangeCount) {
    return 1 + (int) ((numberCount - 1L) * range / rangeCount);
  }

  /** Starts a tree at the next unmatched vertex of each range; returns false if there is none. */
  private boolean selectRoots(int[] nextRoots, Phase phase) {
    treeCount = 0;
    for (int range = 0; range < nextRoots.length; range++) {
      int end = getRangeStart(range + 1, nextRoots.length);
      int root = table.findUnmatched(nextRoots[range], end);
      nextRoots[range] = Math.min(end, root + 1);
      if (root < end) {
        innerVertices[treeCount] = root;
        outerVertices[treeCount] = root;
        pathCosts[treeCount] = 0;
        nodeTrees[treeCount] = treeCount;
        remainingVisits[treeCount] = phase.visitLimit() - 1;
        lastNodes[treeCount++] = 0;
      }
    }
    return treeCount > 0;
  }

  private void growForest(Phase phase) {
    nodeCount = treeCount;
    // Vertex 0 stands for a missing or too costly link.
    markVisited(0);
    for (int tree = 0; tree < treeCount; tree++) {
      markVisited(outerVertices[tree]);
    }
    for (int start = 0; start < nodeCount; ) {
      int end = nodeCount;
      // Only fills the cache.
      table.readMateLinks(outerVertices, start, end, outerLinks);
      addChildren(start, end, phase);
      table.readMateLinks(innerVertices, end, nodeCount, outerLinks);
      followMates(end);
      start = end;
    }
    clearVisited();
  }

  /**
   * Adds the inner vertices of the next level. It may hold one pair in both directions, but no path
   * has two nodes of one level.
   */
  private void addChildren(int start, int end, Phase phase) {
    int count = nodeCount;
    for (int node = start; node < end; node++) {
      int tree = nodeTrees[node];
      if (remainingVisits[tree] <= 0) {
        continue;
      }
      int firstChild = count;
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
        nodeTrees[count] = tree;
        count += markVisited(vertex);
      }
      remainingVisits[tree] -= count - firstChild;
    }
    nodeCount = count;
  }

  /** Completes the nodes from {@code start} on. A tree ends at its cheapest node without a mate. */
  private void followMates(int start) {
    for (int node = start; node < nodeCount; node++) {
      outerVertices[node] = codec.getNumber(outerLinks[node]);
      pathCosts[node] -= codec.getCost(outerLinks[node]);
      markVisited(outerVertices[node]);
      int tree = nodeTrees[node];
      if (outerLinks[node] == NONE
          && (lastNodes[tree] == 0 || pathCosts[node] < pathCosts[lastNodes[tree]])) {
        lastNodes[tree] = node;
        remainingVisits[tree] = 0;
      }
    }
  }

  private void flipPaths() {
    for (int tree = 0; tree < treeCount; tree++) {
      int lastNode = lastNodes[tree];
      if (lastNode != 0 && hasUnchangedPairs(lastNode)) {
        pairCount++;
        totalCost += pathCosts[lastNode];
        flipPath(lastNode);
      }
    }
  }

  /**
   * Returns false if the path of another tree has used one of this path's pairs in the other
   * direction.
   */
  private boolean hasUnchangedPairs(int lastNode) {
    int node = lastNode;
    while (node >= treeCount
        && codec.getNumber(table.getMateLink(innerVertices[node])) == outerVertices[node]) {
      node = parents[node];
    }
    return node < treeCount;
  }

  private void flipPath(int lastNode) {
    for (int node = lastNode; node >= treeCount; node = parents[node]) {
      int outerVertex = outerVertices[parents[node]];
      table.replaceMate(outerVertex, innerLinks[node]);
      table.replaceMate(innerVertices[node], codec.replaceNumber(innerLinks[node], outerVertex));
    }
  }

  /** Returns 1 if {@code vertex} was not yet visited, or else 0. */
  private int markVisited(int vertex) {
    if (visitedVertices != null) {
      return visitedVertices.add(vertex) ? 1 : 0;
    }
    long cell = visitedBits.get(JAVA_LONG_UNALIGNED, getCellOffset(vertex));
    visitedBits.set(JAVA_LONG_UNALIGNED, getCellOffset(vertex), cell | (1L << vertex));
    return (int) (~cell >>> vertex) & 1;
  }

  /** Clears every cell that has a vertex of the forest. */
  private void clearVisited() {
    if (visitedVertices != null) {
      visitedVertices.clear();
      return;
    }
    for (int node = 0; node < nodeCount; node++) {
      visitedBits.set(JAVA_LONG_UNALIGNED, getCellOffset(innerVertices[node]), 0);
      visitedBits.set(JAVA_LONG_UNALIGNED, getCellOffset(outerVertices[node]), 0);
    }
  }

  private static long getCellOffset(int vertex) {
    return Integer.toUnsignedLong(vertex) / Long.SIZE * Long.BYTES;
  }
}
