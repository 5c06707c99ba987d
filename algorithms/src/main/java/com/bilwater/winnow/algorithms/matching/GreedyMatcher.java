package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import java.util.function.Consumer;

/** Extends a matching with each edge of a window whose endpoints are both unmatched. */
final class GreedyMatcher implements WindowSink {
  private final VertexSet matched;
  private final PairWriter writer;
  private final EdgeSelector selector = new EdgeSelector();

  GreedyMatcher(VertexSet matched, PairWriter writer) {
    this.matched = matched;
    this.writer = writer;
  }

  @Override
  public Consumer<EdgeBatch> createPruner() {
    EdgeSelector threadSelector = new EdgeSelector();
    VertexLookup lookup = matched.createLookup();
    return edges -> threadSelector.keepLiveEdges(edges, lookup);
  }

  @Override
  public void selectEdges(EdgeBatch edges) {
    selector.keepMatchedEdges(edges, matched);
  }

  @Override
  public void writeEdges(EdgeBatch edges) {
    writer.writePairs(edges);
  }
}
