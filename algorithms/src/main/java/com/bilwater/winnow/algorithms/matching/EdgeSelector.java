package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Removes edges from a batch with few data-dependent branches. The others keep their order. */
final class EdgeSelector {
  private static final int[] ALL_ROWS = IntStream.range(0, EdgeBatch.MAX_CAPACITY).toArray();
  private static final VarHandle FLAG_GROUPS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Moves the low bit of each of 8 bytes into the top byte of the product. */
  private static final long FLAG_PACKING_FACTOR = 0x0102040810204080L;

  private final byte[] flags = new byte[EdgeBatch.MAX_CAPACITY];
  private final int[] rows = new int[EdgeBatch.MAX_CAPACITY];
  private final long[] ranks = new long[EdgeBatch.MAX_CAPACITY];

  /** Keeps the edges whose rank is between {@code minRank} and {@code maxRank}, inclusive. */
  void keepRankRange(EdgeBatch edges, RankOrder order, long minRank, long maxRank) {
    order.computeRanks(edges, ranks);
    keepValueRange(edges, ranks, minRank, maxRank);
  }

  /** Keeps the edges that do not follow {@code limit} in the weight order. */
  void keepLightEdges(EdgeBatch edges, Edge limit) {
    long[] keys = edges.getKeys();
    keepValueRange(edges, keys, Long.MIN_VALUE, limit.key());
    int rowCount = 0;
    for (int index = 0; index < edges.getSize(); index++) {
      if (keys[index] < limit.key() || edges.getEdge(index).compareTo(limit) <= 0) {
        rows[rowCount++] = index;
      }
    }
    keepRows(edges, rowCount);
  }

  private void keepValueRange(EdgeBatch edges, long[] values, long min, long max) {
    flagValues(values, edges.getSize(), min, max - min);
    keepRows(edges, selectFlaggedRows(edges.getSize()));
  }

  private void flagValues(long[] values, int count, long min, long width) {
    for (int index = 0; index < count; index++) {
      long offset = values[index] - min;
      // The sign bit is set if the unsigned offset is at most the width. This form is vectorized.
      flags[index] = (byte) (((~offset | width) & ((offset ^ width) | ~(width - offset))) >>> 63);
    }
  }

  private int selectFlaggedRows(int count) {
    Arrays.fill(flags, count, Math.ceilDiv(count, Long.SIZE) * Long.SIZE, (byte) 0);
    int rowCount = 0;
    for (int start = 0; start < count; start += Long.SIZE) {
      long mask = 0;
      for (int bit = 0; bit < Long.SIZE; bit += Long.BYTES) {
        mask |= (((long) FLAG_GROUPS.get(flags, start + bit) * FLAG_PACKING_FACTOR) >>> 56) << bit;
      }
      for (; mask != 0; mask &= mask - 1) {
        rows[rowCount++] = start + Long.numberOfTrailingZeros(mask);
      }
    }
    return rowCount;
  }

  /** Keeps the live edges: those with no endpoint in {@code matched}. */
  void keepLiveEdges(EdgeBatch edges, VertexSet matched) {
    int rowCount = matched.selectAbsentRows(edges.getLowerIds(), ALL_ROWS, edges.getSize(), rows);
    keepRows(edges, matched.selectAbsentRows(edges.getHigherIds(), rows, rowCount, rows));
  }

  /** Keeps the live edges, and adds every endpoint outside {@code matched} to {@code unmatched}. */
  void keepLiveEdges(EdgeBatch edges, VertexSet matched, VertexSet unmatched) {
    collectAbsentIds(edges.getHigherIds(), edges.getSize(), matched, unmatched);
    int rowCount = collectAbsentIds(edges.getLowerIds(), edges.getSize(), matched, unmatched);
    keepRows(edges, matched.selectAbsentRows(edges.getHigherIds(), rows, rowCount, rows));
  }

  private int collectAbsentIds(long[] ids, int idCount, VertexSet matched, VertexSet unmatched) {
    int rowCount = matched.selectAbsentRows(ids, ALL_ROWS, idCount, rows);
    unmatched.addIds(ids, rows, rowCount);
    return rowCount;
  }

  private void keepRows(EdgeBatch edges, int rowCount) {
    if (rowCount < edges.getSize()) {
      for (int index = 0; index < rowCount; index++) {
        edges.copyEdge(index, edges, rows[index]);
      }
      edges.setSize(rowCount);
    }
  }
}
