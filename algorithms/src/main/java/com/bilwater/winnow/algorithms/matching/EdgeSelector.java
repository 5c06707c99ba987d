package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import java.util.stream.IntStream;

/** Removes edges from a batch without data-dependent branches. The others keep their order. */
final class EdgeSelector {
  private static final int[] ALL_ROWS = IntStream.range(0, EdgeBatch.MAX_CAPACITY).toArray();

  private final int[] rows = new int[EdgeBatch.MAX_CAPACITY];
  private final long[] ranks = new long[EdgeBatch.MAX_CAPACITY];

  /** Keeps the edges whose rank is between {@code minRank} and {@code maxRank}, inclusive. */
  void keepRankRange(EdgeBatch edges, RankOrder order, long minRank, long maxRank) {
    order.computeRanks(edges, ranks);
    long width = maxRank - minRank;
    int edgeCount = edges.getSize();
    int rowCount = 0;
    for (int index = 0; index < edgeCount; index++) {
      long offset = ranks[index] - minRank;
      rows[rowCount] = index;
      // The sign bit is set if the unsigned offset is at most the width.
      rowCount += (int) (((~offset | width) & ((offset ^ width) | ~(width - offset))) >>> 63);
    }
    keepRows(edges, rowCount);
  }

  /** Keeps the edges that do not follow {@code limit} in the weight order. */
  void keepLightEdges(EdgeBatch edges, Edge limit) {
    long[] keys = edges.getKeys();
    long limitKey = limit.key();
    int edgeCount = edges.getSize();
    int rowCount = 0;
    for (int index = 0; index < edgeCount; index++) {
      if (keys[index] < limitKey
          || (keys[index] == limitKey && edges.getEdge(index).compareTo(limit) <= 0)) {
        rows[rowCount++] = index;
      }
    }
    keepRows(edges, rowCount);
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
