package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;

/**
 * Adds one thread's ids to a set. If threads share the set, each searches it without a lock, and
 * takes the lock only for the ids that it did not find.
 */
final class VertexCollector {
  private final VertexSet vertices;
  private final boolean shared;
  private final VertexLookup lookup;
  private final RowSelection absentRows = new RowSelection(EdgeBatch.MAX_CAPACITY);
  private final long[] absentIds = new long[EdgeBatch.MAX_CAPACITY];

  VertexCollector(VertexSet vertices, boolean shared) {
    this.vertices = vertices;
    this.shared = shared;
    lookup = shared ? vertices.createLookup() : vertices;
  }

  void addIds(long[] ids, int count) {
    if (!shared) {
      vertices.addIds(ids, count);
      return;
    }
    lookup.flagAbsentIds(ids, count, absentRows.getFlags());
    int absentCount = absentRows.selectFlaggedRows(count);
    if (absentCount > 0) {
      absentRows.gatherValues(ids, absentIds);
      synchronized (vertices) {
        vertices.addIds(absentIds, absentCount);
      }
    }
  }
}
