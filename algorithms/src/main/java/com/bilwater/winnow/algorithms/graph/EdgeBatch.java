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
    keys = new long[capacity];
    lowerIds = new long[capacity];
    higherIds = new long[capacity];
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

  /** Keeps the edges that precede {@code limit}, in their order. */
  public void keepEdgesBefore(Edge limit) {
    keepEdges(limit, 0);
  }

  /** Keeps the edges that equal or follow {@code limit}, in their order. */
  public void keepEdgesFrom(Edge limit) {
    keepEdges(limit, 1);
  }

  private void keepEdges(Edge limit, int inversionBit) {
    long limitKey = limit.key();
    int keptCount = 0;
    for (int index = 0; index < size; index++) {
      int precedesBit = countLess(keys[index], limitKey);
      if (keys[index] == limitKey) {
        precedesBit =
            lowerIds[index] == limit.lowerId()
                ? countLess(higherIds[index], limit.higherId())
                : countLess(lowerIds[index], limit.lowerId());
      }
      copyEdge(keptCount, this, index);
      keptCount += precedesBit ^ inversionBit;
    }
    size = keptCount;
  }

  /** Returns 1 if {@code first} is less than {@code second}, or else 0, without a branch. */
  private static int countLess(long first, long second) {
    long difference = first - second;
    return (int) ((difference ^ ((first ^ second) & (difference ^ first))) >>> 63);
  }

  /** Returns a copy of one edge; not for per-edge loops. */
  public Edge getEdge(int index) {
    return new Edge(keys[index], lowerIds[index], higherIds[index]);
  }
}
