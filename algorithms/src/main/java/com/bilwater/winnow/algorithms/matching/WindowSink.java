package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import java.util.function.Consumer;

/** Consumes the edges of a {@link WindowMerge}, whose keys are their weights. */
interface WindowSink {
  /**
   * Returns one thread's function that removes edges which {@link #selectEdges} would ignore. It
   * sees them in no order, and never while that method runs.
   */
  default Consumer<EdgeBatch> createPruner() {
    return _ -> {};
  }

  /** Sees the next edges in the window's order, and leaves only those to write. */
  default void selectEdges(EdgeBatch edges) {}

  /** Writes selected edges, in order. Other threads may be pruning. */
  void writeEdges(EdgeBatch edges);
}
