package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.graph.WeightKeys;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.ArrayList;
import java.util.List;

/**
 * Rejects edges that are heavier than every edge on the forest path between their endpoints.
 *
 * <p>Kruskal's algorithm concatenates the vertex lists of the components that it joins, so a path
 * maximum is a range maximum over the gaps of the final list. Each vertex stores its block and the
 * maxima to both ends of that block, so a query takes one cache miss per endpoint.
 */
final class PathMaximumFilter {
  private static final int BLOCK_SIZE = 64;
  private static final int UNCONNECTED = Integer.MAX_VALUE;

  private final VertexTable vertices;
  private final UnionFind components;

  /** Per slot: the head and tail of a root's list, the next slot, and the gap before it. */
  private final int[] lists;

  /** Per slot: the block, the maximum gap before the vertex, and the maximum gap after it. */
  private final int[] labels;

  private final List<int[]> blockMaxima = new ArrayList<>();
  private final int[][] slots = new int[2][EdgeBatch.MAX_CAPACITY];
  private final int[][] values = new int[2][EdgeBatch.MAX_CAPACITY];

  PathMaximumFilter(TaskMemory memory, VertexDomain domain) {
    vertices = new VertexTable(memory, domain);
    components = new UnionFind(vertices);
    lists =
        new int
            [Math.toIntExact(
                4 * (domain.isDense() ? domain.getIdCount() : 2 * domain.maxVertexCount() + 8))];
    labels = new int[lists.length];
    for (int slot = 0; slot < lists.length / 4; slot++) {
      lists[4 * slot] = slot;
      lists[4 * slot + 1] = slot;
      lists[4 * slot + 2] = -1;
      lists[4 * slot + 3] = UNCONNECTED;
      labels[4 * slot + 2] = UNCONNECTED;
    }
  }

  /** A monotonic map of keys to 32 bits; edges that it makes equal are kept. */
  private static int roundKey(long key) {
    int bits = Float.floatToRawIntBits((float) WeightKeys.decodeWeight(key));
    return bits ^ ((bits >> 31) >>> 1);
  }

  /** Adds the next edges of the sorted forest. */
  void addForestEdges(EdgeBatch edges) {
    findSlots(edges);
    for (int side = 0; side < 2; side++) {
      vertices.getValues(slots[side], edges.getSize(), values[side]);
      components.findRoots(slots[side], values[side], edges.getSize());
      loadEntries(lists, slots[side], edges.getSize(), values[side]);
    }
    for (int index = 0; index < edges.getSize(); index++) {
      int first = components.findRoot(slots[0][index]);
      int second = components.findRoot(slots[1][index]);
      int head = lists[4 * first];
      int tail = lists[4 * second + 1];
      lists[4 * lists[4 * first + 1] + 2] = lists[4 * second];
      lists[4 * lists[4 * first + 1] + 3] = roundKey(edges.getKeys()[index]);
      components.joinSets(first, second);
      int root = components.findRoot(first);
      lists[4 * root] = head;
      lists[4 * root + 1] = tail;
    }
  }

  void buildIndex() {
    int[] maxima = new int[lists.length / 4 / BLOCK_SIZE + 1];
    int[] order = new int[lists.length / 4];
    int[] gaps = new int[order.length];
    int count = 0;
    for (int root = 0; root < order.length; root++) {
      if (lists[4 * root] != lists[4 * root + 1] && vertices.getValue(root) > 0) {
        for (int slot = lists[4 * root]; slot >= 0; slot = lists[4 * slot + 2]) {
          order[count] = slot;
          gaps[count++] = lists[4 * slot + 3];
        }
      }
    }
    for (int start = 0; start < count; start += BLOCK_SIZE) {
      int length = Math.min(BLOCK_SIZE, count - start);
      int prefixMaximum = Integer.MIN_VALUE;
      int suffixMaximum = Integer.MIN_VALUE;
      for (int index = 0; index < length; index++) {
        labels[4 * order[start + index]] = start / BLOCK_SIZE;
        labels[4 * order[start + index] + 1] = prefixMaximum;
        prefixMaximum = Math.max(prefixMaximum, gaps[start + index]);
        suffixMaximum = Math.max(suffixMaximum, gaps[start + length - 1 - index]);
        labels[4 * order[start + length - 1 - index] + 2] = suffixMaximum;
      }
      maxima[start / BLOCK_SIZE] = prefixMaximum;
    }
    blockMaxima.add(maxima);
    for (int width = 1; 2 * width <= maxima.length; width *= 2) {
      int[] previous = blockMaxima.getLast();
      int[] level = new int[previous.length - width];
      for (int block = 0; block < level.length; block++) {
        level[block] = Math.max(previous[block], previous[block + width]);
      }
      blockMaxima.add(level);
    }
  }

  void pruneEdges(EdgeBatch edges) {
    findSlots(edges);
    loadEntries(labels, slots[0], edges.getSize(), values[0]);
    loadEntries(labels, slots[1], edges.getSize(), values[1]);
    int keptCount = 0;
    for (int index = 0; index < edges.getSize(); index++) {
      int leftSide = (values[1][index] - values[0][index]) >>> 31;
      int left = 4 * slots[leftSide][index];
      int right = 4 * slots[1 - leftSide][index];
      int innerBlocks = labels[right] - labels[left] - 1;
      int maximum = innerBlocks < 0 ? UNCONNECTED : Math.max(labels[left + 2], labels[right + 1]);
      if (innerBlocks > 0) {
        int[] level = blockMaxima.get(31 - Integer.numberOfLeadingZeros(innerBlocks));
        maximum =
            Math.max(
                maximum,
                Math.max(
                    level[labels[left] + 1],
                    level[labels[right] - Integer.highestOneBit(innerBlocks)]));
      }
      if (roundKey(edges.getKeys()[index]) <= maximum) {
        edges.copyEdge(keptCount++, edges, index);
      }
    }
    edges.setSize(keptCount);
  }

  private void findSlots(EdgeBatch edges) {
    vertices.findSlots(edges.getLowerIds(), edges.getSize(), slots[0]);
    vertices.findSlots(edges.getHigherIds(), edges.getSize(), slots[1]);
  }

  private static void loadEntries(int[] table, int[] slots, int count, int[] entries) {
    for (int index = 0; index < count; index++) {
      entries[index] = table[4 * slots[index]];
    }
  }
}
