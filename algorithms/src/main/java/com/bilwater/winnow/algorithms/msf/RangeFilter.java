package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import java.util.function.Consumer;

/**
 * Limits the sorted batches that a merge reads to its task's range. The slices of its runs extend
 * to the nearest quantiles, and joining an edge costs a fraction of merging it.
 *
 * <p>A merge reads from every run before it passes on any edge, so all edges before the range are
 * joined before the first one of the range is decided.
 */
final class RangeFilter {
  private final Edge start;
  private final Edge end;

  RangeFilter(MsfTask task) {
    start = task.start();
    end = task.end();
  }

  /** Moves the edges before the range to {@code joinEdges}, and removes those after it. */
  void keepRange(EdgeBatch edges, Consumer<EdgeBatch> joinEdges) {
    edges.setSize(countEdgesBefore(edges, end));
    int precedingCount = countEdgesBefore(edges, start);
    if (precedingCount > 0 && precedingCount == edges.getSize()) {
      joinEdges.accept(edges);
      edges.setSize(0);
    } else if (precedingCount > 0) {
      EdgeBatch preceding = new EdgeBatch(precedingCount);
      for (int index = 0; index < precedingCount; index++) {
        preceding.copyEdge(index, edges, index);
      }
      preceding.setSize(precedingCount);
      joinEdges.accept(preceding);
      edges.removeFirstEdges(precedingCount);
    }
  }

  private static int countEdgesBefore(EdgeBatch edges, Edge limit) {
    int low = 0;
    for (int high = edges.getSize(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (edges.getEdge(middle).compareTo(limit) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
