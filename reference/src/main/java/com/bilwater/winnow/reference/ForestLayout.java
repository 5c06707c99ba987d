package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.stream.IntStream;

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

  /** All cores find the current roots of this many edges, before one thread joins them. */
  private static final int WINDOW_EDGE_COUNT = 1 << 17;

  /** Throws {@link InvalidResultException} if the edges have a cycle. */
  static ForestLayout create(GraphResult forest, VertexIndex vertices) {
    EdgeList edges = forest.getEdges();
    // These become the roots of the two trees that each edge joins; the first comes first in the
    // line.
    int[] firsts = vertices.listSlots(edges.sources, edges.size);
    int[] seconds = vertices.listSlots(edges.targets, edges.size);
    int[] offsets = new int[edges.size];
    // A union-find, in which a root has its tree's negated size.
    int[] parents = new int[vertices.getSlotCount()];
    Arrays.fill(parents, -1);
    for (int start = 0; start < edges.size; start += PREFETCH_EDGE_COUNT) {
      int end = Math.min(edges.size, start + PREFETCH_EDGE_COUNT);
      if (start % WINDOW_EDGE_COUNT == 0) {
        int windowStart = start;
        int windowSize = Math.min(WINDOW_EDGE_COUNT, edges.size - start);
        IntStream.range(0, windowSize / PREFETCH_EDGE_COUNT)
            .parallel()
            .map(group -> windowStart + group * PREFETCH_EDGE_COUNT)
            .forEach(
                first ->
                    advanceToAncestors(
                        parents, firsts, seconds, first, first + PREFETCH_EDGE_COUNT, 3));
      }
      advanceToAncestors(parents, firsts, seconds, start, end, 1);
      for (int index = start; index < end; index++) {
        int first = findRoot(parents, firsts[index]);
        int second = findRoot(parents, seconds[index]);
        if (first == second) {
          throw new InvalidResultException(
              "Result edge " + forest.describeEdge(index) + " closes a cycle");
        }
        firsts[index] = parents[first] <= parents[second] ? first : second;
        seconds[index] = first ^ second ^ firsts[index];
        offsets[index] = -parents[firsts[index]];
        parents[firsts[index]] += parents[seconds[index]];
        parents[seconds[index]] = firsts[index];
      }
    }
    return assignPositions(parents, firsts, seconds, offsets);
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
    int[] links = new int[positionCount];
    Arrays.fill(links, NO_LINK);
    for (int index = offsets.length - 1; index >= 0; index--) {
      int position = positions[firsts[index]] + offsets[index];
      positions[seconds[index]] = position;
      links[position - 1] = index;
    }
    return new ForestLayout(positions, links, treeCount);
  }
}
