package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;

/** Removes edges from a batch with few data-dependent branches. The others keep their order. */
final class EdgeSelector {
  private final RowSelection selection = new RowSelection(EdgeBatch.MAX_CAPACITY);
  private final long[] scratch = new long[EdgeBatch.MAX_CAPACITY];

  /** Keeps the edges whose rank is between {@code minRank} and {@code maxRank}, inclusive. */
  void keepRankRange(EdgeBatch edges, RankOrder order, long minRank, long maxRank) {
    order.computeRanks(edges, scratch);
    keepValueRange(edges, scratch, minRank, maxRank);
  }

  /** Keeps the edges that do not follow {@code limit} in the weight order. */
  void keepLightEdges(EdgeBatch edges, Edge limit) {
    long[] keys = edges.getKeys();
    keepKeysUpTo(edges, limit.key());
    byte[] flags = selection.getFlags();
    for (int index = 0; index < edges.getSize(); index++) {
      boolean light = keys[index] < limit.key() || edges.getEdge(index).compareTo(limit) <= 0;
      flags[index] = (byte) (light ? 1 : 0);
    }
    keepFlaggedEdges(edges);
  }

  void keepKeysUpTo(EdgeBatch edges, long maxKey) {
    keepValueRange(edges, edges.getKeys(), Long.MIN_VALUE, maxKey);
  }

  private void keepValueRange(EdgeBatch edges, long[] values, long min, long max) {
    flagValues(values, edges.getSize(), min, max - min, selection.getFlags());
    keepFlaggedEdges(edges);
  }

  private static void flagValues(long[] values, int count, long min, long width, byte[] flags) {
    for (int index = 0; index < count; index++) {
      long offset = values[index] - min;
      // The sign bit is set if the unsigned offset is at most the width. This form is vectorized.
      flags[index] = (byte) (((~offset | width) & ((offset ^ width) | ~(width - offset))) >>> 63);
    }
  }

  /** Keeps the live edges: those with no endpoint in {@code matched}. */
  void keepLiveEdges(EdgeBatch edges, VertexLookup matched) {
    keepAbsentIds(edges, edges.getLowerIds(), matched);
    keepAbsentIds(edges, edges.getHigherIds(), matched);
  }

  /** Keeps the live edges, and adds every endpoint outside {@code matched} to {@code unmatched}. */
  void keepLiveEdges(EdgeBatch edges, VertexLookup matched, VertexCollector unmatched) {
    matched.flagAbsentIds(edges.getHigherIds(), edges.getSize(), selection.getFlags());
    int absentCount = selection.selectFlaggedRows(edges.getSize());
    selection.gatherValues(edges.getHigherIds(), scratch);
    unmatched.addIds(scratch, absentCount);
    keepAbsentIds(edges, edges.getLowerIds(), matched);
    unmatched.addIds(edges.getLowerIds(), edges.getSize());
    keepAbsentIds(edges, edges.getHigherIds(), matched);
  }

  private void keepAbsentIds(EdgeBatch edges, long[] ids, VertexLookup vertices) {
    vertices.flagAbsentIds(ids, edges.getSize(), selection.getFlags());
    keepFlaggedEdges(edges);
  }

  private void keepFlaggedEdges(EdgeBatch edges) {
    int keptCount = selection.selectFlaggedRows(edges.getSize());
    if (keptCount < edges.getSize()) {
      selection.gatherValues(edges.getKeys(), edges.getKeys());
      selection.gatherValues(edges.getLowerIds(), edges.getLowerIds());
      selection.gatherValues(edges.getHigherIds(), edges.getHigherIds());
      edges.setSize(keptCount);
    }
  }

  /** Matches greedily: keeps each edge that is live at its turn, and adds it to {@code matched}. */
  void keepMatchedEdges(EdgeBatch edges, VertexSet matched) {
    matched.addDisjointPairs(
        edges.getLowerIds(), edges.getHigherIds(), edges.getSize(), selection.getFlags());
    keepFlaggedEdges(edges);
  }
}
