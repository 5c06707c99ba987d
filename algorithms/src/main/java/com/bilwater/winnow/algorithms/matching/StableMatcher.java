package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.changes.ChangeWriter;
import com.bilwater.winnow.algorithms.changes.EdgeCursor;
import com.bilwater.winnow.algorithms.changes.LinkSearch;
import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Extends a matching greedily with the edges of a window and with the previous pairs, whose weights
 * count as reduced. It lists each other edge that it matches, and each pair that it skips, as a
 * change.
 */
final class StableMatcher implements WindowSink {
  /** The buffer for the previous pairs. */
  static final int READER_BYTES =
      (int) TaskMemory.alignSize(2L * TaskContext.getMaxPageBytes(LinkSearch.STATE_PAGE_ROWS, 3));

  /**
   * The previous pairs of one round.
   *
   * @param inputCount the task's inputs after the window's runs that have the remaining pairs
   * @param coversAllEdges whether no window follows
   */
  record Options(double threshold, int inputCount, boolean coversAllEdges) {}

  /** The pairs that a task has kept or removed, and the edges that it has added. */
  record Progress(long pairCount, long addedCount) {}

  private final VertexSet matched;
  private final GreedyMatcher greedy;
  private final EdgeCursor pairs;
  private final ChangeWriter changes;
  private final double threshold;
  private final EdgeSelector selector = new EdgeSelector();
  private final EdgeBatch batch = new EdgeBatch(1);

  private StableMatcher(
      VertexSet matched,
      PairWriter writer,
      EdgeCursor pairs,
      ChangeWriter changes,
      double threshold) {
    this.matched = matched;
    greedy = new GreedyMatcher(matched, writer);
    this.pairs = pairs;
    this.changes = changes;
    this.threshold = threshold;
  }

  /**
   * Matches a window, given all {@code matched} vertices. The previous pairs precede every window
   * that is {@code ranked}.
   */
  static Progress matchWindow(
      TaskContext context,
      Options options,
      WindowMerge merge,
      boolean ranked,
      VertexSet matched,
      PairWriter writer) {
    int firstInput = merge.getRunCount();
    try (RecordReader reader =
        context.openInputs(
            firstInput, firstInput + options.inputCount(), READER_BYTES, Long.MAX_VALUE)) {
      EdgeCursor pairs = EdgeCursor.openRecords(reader, LinkSearch.STATE_PAGE_ROWS);
      ChangeWriter changes = new ChangeWriter(context);
      StableMatcher matcher =
          new StableMatcher(matched, writer, pairs, changes, options.threshold());
      matcher.matchPairs(_ -> ranked);
      merge.mergeRuns(context, ranked, matcher);
      matcher.matchPairs(_ -> options.coversAllEdges());
      return new Progress(pairs.getPosition(), changes.finishRun());
    }
  }

  @Override
  public Consumer<EdgeBatch> createPruner() {
    return greedy.createPruner();
  }

  /** Writes the pairs at once, because the previous ones may not fit the batch. */
  @Override
  public void selectEdges(EdgeBatch edges) {
    selector.keepLiveEdges(edges, matched);
    for (int index = 0; index < edges.getSize(); index++) {
      Edge edge = edges.getEdge(index);
      batch.setSingleEdge(edge);
      selector.keepLiveEdges(batch, matched);
      // Only an edge that no pruner may remove advances the pairs, so every attempt ends at the
      // same one.
      if (batch.getSize() > 0) {
        matchPairs(pair -> LinkSearch.precedesEdge(pair, edge, threshold));
        if (tryMatch(edge)) {
          changes.writeAdded(edge);
        }
      }
    }
    edges.setSize(0);
  }

  @Override
  public void writeEdges(EdgeBatch edges) {
    greedy.writeEdges(edges);
  }

  private void matchPairs(Predicate<Edge> isDue) {
    for (; pairs.hasEdge() && isDue.test(pairs.getEdge()); pairs.skipEdge()) {
      if (!tryMatch(pairs.getEdge())) {
        changes.writeRemoved(pairs.getEdge());
      }
    }
  }

  private boolean tryMatch(Edge edge) {
    batch.setSingleEdge(edge);
    greedy.selectEdges(batch);
    greedy.writeEdges(batch);
    return batch.getSize() > 0;
  }
}
