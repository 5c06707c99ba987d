package com.bilwater.winnow.algorithms.graph;

/**
 * Consumes the blocks of a {@link ParallelMerge} one wave at a time. A wave is a sequence of blocks
 * in the edge order, numbered from 0. Each step is complete for a whole wave before the next step
 * starts, except that {@link #prepareBlock} directly follows {@link #pruneEdges}.
 */
public interface ParallelEdgeSink {
  /**
   * In parallel, and beside {@link #commitBlock}: removes any of the edges just read from a run
   * that earlier waves have ruled out. They then take no room in a wave.
   */
  default void pruneReadEdges(int thread, EdgeBatch edges) {}

  /** In parallel: removes any of a block's unsorted edges that earlier waves have ruled out. */
  default void pruneEdges(int thread, EdgeBatch edges) {}

  /** In parallel, on the same thread: sees the block once it is sorted, and may remove edges. */
  default void prepareBlock(int thread, int block, EdgeBatch edges) {}

  /** In parallel: sees the block after the whole wave has been prepared. */
  default void commitBlock(int thread, int block, EdgeBatch edges) {}

  /** In order, while no other method runs: leaves only the edges to write. */
  default void finishBlock(int block, EdgeBatch edges) {}

  /** In order, while the next wave is pruned and prepared. */
  void writeEdges(EdgeBatch edges);
}
