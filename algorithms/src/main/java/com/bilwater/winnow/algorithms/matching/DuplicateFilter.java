package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;

/** Keeps the first of each edge's duplicates in a stream that is sorted by {@link RankOrder}. */
final class DuplicateFilter {
  private boolean hasPreviousEdge;
  private long previousRank;
  private long previousLowerId;

  void removeDuplicates(EdgeBatch edges) {
    int distinctCount = 0;
    for (int index = 0; index < edges.getSize(); index++) {
      long rank = edges.getKeys()[index];
      long lowerId = edges.getLowerIds()[index];
      if (rank != previousRank || lowerId != previousLowerId || !hasPreviousEdge) {
        edges.copyEdge(distinctCount++, edges, index);
      }
      hasPreviousEdge = true;
      previousRank = rank;
      previousLowerId = lowerId;
    }
    edges.setSize(distinctCount);
  }
}
