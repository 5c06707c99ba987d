package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.EdgeSorter;
import com.bilwater.winnow.algorithms.graph.SortedEdgeSink;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one split of a {@link FilterTask}, one buffer of the window's live edges at a time. */
final class SplitScanner {
  private final FilterTask task;
  private final RankOrder order;
  private final EdgeSelector selector = new EdgeSelector();
  private final EdgeReader edgeReader;
  private final EdgeBuffer buffer;
  private final EdgeSorter sorter;
  private final RecordReader reader;
  private final VertexLookup matched;
  private final @Nullable Edge limitEdge;
  private final EdgeRecount.@Nullable Counter counter;
  private @Nullable VertexCollector unmatched;
  private long speculativeRows;

  /** The first edge of the reader's batch that is not in the buffer. */
  private int pendingStart;

  private boolean exhausted;

  /**
   * Opens the inputs of {@code split}.
   *
   * @param unmatched receives the endpoints outside {@code matched}, if present
   * @param limitEdge the last edge of a window in weight order, if it has one
   */
  SplitScanner(
      FilterTask task,
      TaskContext split,
      VertexLookup matched,
      @Nullable VertexCollector unmatched,
      @Nullable Edge limitEdge) {
    this.task = task;
    this.matched = matched;
    this.unmatched = unmatched;
    this.limitEdge = limitEdge;
    EdgeRecount recount = task.recount();
    counter = recount == null ? null : recount.createCounter();
    order = task.graph().getRankOrder();
    speculativeRows =
        task.window() instanceof EdgeWindow.RankRange range ? range.speculativeRows() : 0;
    edgeReader = new EdgeReader(task.graph().weighted(), EdgeBatch.MAX_CAPACITY);
    buffer = new EdgeBuffer(split.getMemory(), task.graph().getBufferDomain(), task.runCapacity());
    sorter = new EdgeSorter(buffer, split::checkCancellation);
    reader = task.scanBuffer().openInputs(split, 0);
  }

  /** Reads until the buffer is full or the split ends. A split that keeps speculating ends. */
  void fillBuffer() {
    EdgeBatch edges = edgeReader.getEdges();
    pendingStart = buffer.appendEdges(edges, pendingStart);
    while (pendingStart == edges.getSize() && !exhausted) {
      exhausted = !edgeReader.readEdges(reader);
      if (!exhausted) {
        filterEdges(edges);
        order.assignRanks(edges);
        pendingStart = buffer.appendEdges(edges, 0);
      }
    }
  }

  private void filterEdges(EdgeBatch edges) {
    WeightRange weightRange = task.graph().weightRange();
    if (counter != null) {
      counter.addEdges(edges);
    }
    if (unmatched != null) {
      selector.keepLiveEdges(edges, matched, unmatched);
    }
    if (isSpeculating()) {
      // No edge of an earlier window is live, so the ranks need no lower limit.
      weightRange.removeExcludedEdges(edges);
      if (buffer.getSize() + edges.getSize() <= speculativeRows) {
        return;
      }
      abandonSpeculation();
    }
    if (task.window() instanceof EdgeWindow.RankRange(long minRank, long maxRank, long _)) {
      selector.keepRankRange(edges, order, minRank, maxRank);
    } else if (limitEdge != null) {
      selector.keepLightEdges(edges, limitEdge);
    }
    // A rank is cheaper than a set lookup, so the lookups come second where possible.
    if (unmatched == null && task.matchedCount() > 0) {
      selector.keepLiveEdges(edges, matched);
    }
    weightRange.removeExcludedEdges(edges);
  }

  boolean isSpeculating() {
    return speculativeRows > 0;
  }

  /** Removes any buffered edges that follow the window, and stops collecting vertices. */
  void abandonSpeculation() {
    if (!isSpeculating()) {
      return;
    }
    speculativeRows = 0;
    unmatched = null;
    EdgeBatch edges = new EdgeBatch(EdgeBatch.MAX_CAPACITY);
    long size = buffer.getSize();
    buffer.truncate(0);
    for (long position = 0; position < size; position += edges.getCapacity()) {
      buffer.readEdges(position, (int) Math.min(edges.getCapacity(), size - position), edges);
      selector.keepKeysUpTo(edges, task.window().maxRank());
      buffer.appendEdges(edges, 0);
    }
  }

  boolean isExhausted() {
    return exhausted;
  }

  EdgeRecount.Counter getCounter() {
    return Objects.requireNonNull(counter);
  }

  EdgeBuffer getBuffer() {
    return buffer;
  }

  /**
   * Moves the buffered edges to {@code sink} in the window's order: with assigned ranks and
   * duplicates, or else by weight without duplicates. The sink may append them to the buffer.
   */
  void drainEdges(SortedEdgeSink sink) {
    if (task.window() instanceof EdgeWindow.LightEdges) {
      DuplicateFilter filter = new DuplicateFilter();
      sorter.drainEdges(
          edges -> {
            filter.removeDuplicates(edges);
            order.restoreEdges(edges);
            buffer.appendEdges(edges, 0);
          });
    }
    sorter.drainEdges(sink);
  }

  void closeReader() {
    reader.close();
  }
}
