package com.bilwater.winnow.algorithms.graph;

/** Consumes edges in ascending order, and can discard later edges before they are sorted. */
@FunctionalInterface
public interface SortedEdgeSink {
  /** Accepts the next edges in order. It may modify the batch, but not keep it. */
  void acceptEdges(EdgeBatch edges);

  /**
   * Removes any of {@code edges}, which are in no order, that {@link #acceptEdges} would ignore
   * because of the edges accepted so far.
   */
  default void pruneEdges(EdgeBatch edges) {}
}
