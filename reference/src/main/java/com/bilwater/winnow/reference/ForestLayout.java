package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.concurrent.ForkJoinTask;

/**
 * The vertices of a sorted forest in a line, in which the greatest edge on the path between two
 * vertices is the greatest of the links between their positions.
 *
 * <p>Adding the edges in order joins two trees at a time. Their lines are concatenated, and the
 * edge becomes the link between them. It is greater than every link within them, and is on every
 * path from one to the other. Position 0 stands for all vertices outside the forest.
 *
 * @param positions by vertex slot
 * @param links element p is the index of the edge between positions p and p + 1, or {@link
 *     #NO_LINK} between trees
 */
@SuppressWarnings("ArrayRecordComponent")
record ForestLayout(int[] positions, int[] links, int treeCount) {
  static final int NO_LINK = Integer.MAX_VALUE;

  private static final int PREFETCH_EDGE_COUNT = 128;

  /** While one thread joins this many edges, the others move the next ones toward their roots. */
  private static final int WINDOW_EDGE_COUNT = 1 << 16;

  /** Throws {@link InvalidResultException} if the edges have a cycle. */
  static ForestLayout create(GraphResult forest, VertexIndex vertices) {
    EdgeList edges = forest.getEdges();
    int[][] arrays =
        ParallelScan.allocateArrays(edges.size, edges.size, edges.size, vertices.getSlotCount());
    // These become the roots of the two trees that each edge joins, in their order in the line.
    int[] firsts = vertices.listSlots(edges.sources, arrays[0]);
    int[] seconds = vertices.listSlots(edges.targets, arrays[1]);
    int[] offsets = arrays[2];
    // A union-find, in which a root has its tree's negated size.
    int[] parents = arrays[3];
    ParallelScan.forEachRange(parents.length, (start, end) -> Arrays.fill(parents, start, end, -1));
    for (int start = 0; start < edges.size; start += WINDOW_EDGE_COUNT) {
      int windowEnd = (int) Math.min(edges.size, (long) start + WINDOW_EDGE_COUNT);
      // A racing read of parents is harmless, because every value that it ever had leads to the
      // same root.
      ForkJoinTask<?> nextWindow =
          ForkJoinTask.adapt(
                  () ->
                      ParallelScan.forEachRange(
                          Math.min(WINDOW_EDGE_COUNT, edges.size - windowEnd),
                          (from, to) ->
                              advanceToAncestors(
                                  parents, firsts, seconds, windowEnd + from, windowEnd + to, 3)))
              .fork();
      for (int from = start; from < windowEnd; from += PREFETCH_EDGE_COUNT) {
        int to = Math.min(windowEnd, from + PREFETCH_EDGE_COUNT);
        advanceToAncestors(parents, firsts, seconds, from, to, 1);
        int index = joinTrees(parents, firsts, seconds, offsets, from, to);
        if (index < to) {
          throw new InvalidResultException(
              "Result edge " + forest.describeEdge(index) + " closes a cycle");
        }
      }
      nextWindow.join();
    }
    return assignPositions(parents, firsts, seconds, offsets);
  }

  /** Returns the first of the edges that closes a cycle, or else {@code end}. */
  private static int joinTrees(
      int[] parents, int[] firsts, int[] seconds, int[] offsets, int start, int end) {
    for (int index = start; index < end; index++) {
      int first = findRoot(parents, firsts[index]);
      int second = findRoot(parents, seconds[index]);
      if (first == second) {
        return index;
      }
      int swapMask = (first ^ second) & ((parents[second] - parents[first]) >> 31);
      first ^= swapMask;
      second ^= swapMask;
      firsts[index] = first;
      seconds[index] = second;
      offsets[index] = -parents[first];
      parents[first] += parents[second];
      parents[second] = first;
    }
    return end;
  }

  /** Moves endpoints up their trees in loops without branches, so that the cache misses overlap. */
  private static void advanceToAncestors(
      int[] parents, int[] firsts, int[] seconds, int start, int end, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      for (int index = start; index < end; index++) {
        firsts[index] = getParentOrRoot(parents, firsts[index]);
        seconds[index] = getParentOrRoot(parents, seconds[index]);
      }
    }
  }

  private static int getParentOrRoot(int[] parents, int vertex) {
    int parent = parents[vertex];
    return parent ^ ((parent ^ vertex) & (parent >> 31));
  }

  private static int findRoot(int[] parents, int start) {
    int vertex = start;
    while (parents[vertex] >= 0) {
      parents[vertex] = getParentOrRoot(parents, parents[vertex]);
      vertex = parents[vertex];
    }
    return vertex;
  }

  /** A root is first in its tree's line, so undoing the joins in reverse positions every vertex. */
  private static ForestLayout assignPositions(
      int[] parents, int[] firsts, int[] seconds, int[] offsets) {
    int[] positions = parents;
    int positionCount = 1;
    int treeCount = 0;
    for (int slot = 0; slot < parents.length; slot++) {
      int size = -parents[slot];
      positions[slot] = size > 1 ? positionCount : 0;
      positionCount += size > 1 ? size : 0;
      treeCount += size > 1 ? 1 : 0;
    }
    // From here on, an offset is the position after its edge's link.
    for (int end = offsets.length; end > 0; end -= PREFETCH_EDGE_COUNT) {
      undoJoins(positions, firsts, seconds, offsets, Math.max(0, end - PREFETCH_EDGE_COUNT), end);
    }
    int[] links = new int[positionCount];
    ParallelScan.forEachRange(
        links.length, (start, end) -> Arrays.fill(links, start, end, NO_LINK));
    ParallelScan.forEachRange(
        offsets.length,
        (start, end) -> {
          for (int index = start; index < end; index++) {
            links[offsets[index] - 1] = index;
          }
        });
    return new ForestLayout(positions, links, treeCount);
  }

  private static void undoJoins(
      int[] positions, int[] firsts, int[] seconds, int[] offsets, int start, int end) {
    for (int index = end - 1; index >= start; index--) {
      offsets[index] += positions[firsts[index]];
      positions[seconds[index]] = offsets[index];
    }
  }
}
