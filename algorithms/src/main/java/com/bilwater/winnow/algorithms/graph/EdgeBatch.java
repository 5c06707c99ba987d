package com.bilwater.winnow.algorithms.graph;

/**
 * A reusable group of undirected edges on the heap, stored by column.
 *
 * <p>The edge order is (key, lower id, higher id), each compared as a signed integer. A key is an
 * {@linkplain WeightKeys encoded weight} or a rank.
 */
public final class EdgeBatch {
  /** The largest useful capacity: one stored page, and small enough for the L2 cache. */
  public static final int MAX_CAPACITY = 4096;

  private final long[] keys;
  private final long[] lowerIds;
  private final long[] higherIds;
  private int size;

  public EdgeBatch(int capacity) {
    this(new long[capacity], new long[capacity], new long[capacity]);
  }

  /**
   * Creates an empty batch on columns of the caller. Its capacity is the length of {@code keys}.
   */
  public EdgeBatch(long[] keys, long[] lowerIds, long[] higherIds) {
    this.keys = keys;
    this.lowerIds = lowerIds;
    this.higherIds = higherIds;
  }

  public long[] getKeys() {
    return keys;
  }

  public long[] getLowerIds() {
    return lowerIds;
  }

  public long[] getHigherIds() {
    return higherIds;
  }

  public int getCapacity() {
    return keys.length;
  }

  public int getSize() {
    return size;
  }

  public void setSize(int size) {
    this.size = size;
  }

  /** Overwrites edge {@code index} with edge {@code sourceIndex} of {@code source}. */
  public void copyEdge(int index, EdgeBatch source, int sourceIndex) {
    keys[index] = source.keys[sourceIndex];
    lowerIds[index] = source.lowerIds[sourceIndex];
    higherIds[index] = source.higherIds[sourceIndex];
  }

  /** Keeps the edges at the first {@code count} of {@code indexes}, which ascend. */
  public void keepEdges(int[] indexes, int count) {
    if (count < size) {
      gatherValues(keys, indexes, count);
      gatherValues(lowerIds, indexes, count);
      gatherValues(higherIds, indexes, count);
      size = count;
    }
  }

  private static void gatherValues(long[] values, int[] indexes, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = values[indexes[index]];
    }
  }

  /** Removes the edges at the first {@code count} of {@code indexes}, which ascend and are few. */
  public void removeEdges(int[] indexes, int count) {
    for (int removed = 0; removed < count; removed++) {
      int start = indexes[removed] + 1;
      int end = removed + 1 < count ? indexes[removed + 1] : size;
      moveEdges(start, start - removed - 1, end - start);
    }
    size -= count;
  }

  private void moveEdges(int source, int target, int count) {
    System.arraycopy(keys, source, keys, target, count);
    System.arraycopy(lowerIds, source, lowerIds, target, count);
    System.arraycopy(higherIds, source, higherIds, target, count);
  }

  /** Removes the first {@code count} edges. */
  public void removeFirstEdges(int count) {
    size -= count;
    moveEdges(count, 0, size);
  }

  /** Keeps the edges that precede {@code limit}, in their order. Overwrites {@code indexes}. */
  public void keepEdgesBefore(Edge limit, int[] indexes) {
    int count = selectKeysUpTo(limit.key(), indexes);
    keepEdges(indexes, removeLaterTies(limit, indexes, count));
  }

  private int selectKeysUpTo(long maxKey, int[] indexes) {
    int count = 0;
    for (int index = 0; index < size; index++) {
      indexes[count] = index;
      count += 1 - countLess(maxKey, keys[index]);
    }
    return count;
  }

  private int removeLaterTies(Edge limit, int[] indexes, int count) {
    long limitKey = limit.key();
    int keptCount = 0;
    for (int position = 0; position < count; position++) {
      int index = indexes[position];
      if (keys[index] != limitKey
          || (lowerIds[index] == limit.lowerId()
              ? higherIds[index] < limit.higherId()
              : lowerIds[index] < limit.lowerId())) {
        indexes[keptCount++] = index;
      }
    }
    return keptCount;
  }

  /** Returns 1 if {@code first} is less than {@code second}, or else 0, without a branch. */
  public static int countLess(long first, long second) {
    long difference = first - second;
    return (int) ((difference ^ ((first ^ second) & (difference ^ first))) >>> 63);
  }

  /** Makes {@code edge} the only one. */
  public void setSingleEdge(Edge edge) {
    keys[0] = edge.key();
    lowerIds[0] = edge.lowerId();
    higherIds[0] = edge.higherId();
    size = 1;
  }

  /** Returns a copy of one edge; not for per-edge loops. */
  public Edge getEdge(int index) {
    return new Edge(keys[index], lowerIds[index], higherIds[index]);
  }
}
