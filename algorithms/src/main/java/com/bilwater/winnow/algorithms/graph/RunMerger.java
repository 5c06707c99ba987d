package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Merges sorted runs of edges as streams, with no comparison per edge.
 *
 * <p>It always reads the run whose last edge read is the smallest, which is a lower bound on all
 * unread edges. When the window is full, the edges up to that bound are radix-sorted and emitted;
 * at most one page per run remains. For k runs in pages of p records, the window holds k + 1 pages
 * at least and 2k + 1 at most.
 *
 * @param pageRows the records of the largest page of any run
 * @param prefetchPages the pages that each run's reader buffers; with 1 the window is smallest too
 */
public record RunMerger(int runCount, int pageRows, int prefetchPages) {
  /** Returns the bytes that {@link #mergeRuns} allocates. */
  public long getRequiredBytes(VertexDomain domain) {
    return getWindowCapacity() * EdgeBuffer.getEdgeBytes(domain)
        + (long) runCount * getReaderBytes()
        + (runCount + 1L) * TaskMemory.ALIGNMENT_BYTES;
  }

  /** Returns the most records that the readers and the window hold together. */
  public long getBufferedRecords() {
    return getWindowCapacity() + (long) runCount * prefetchPages * pageRows;
  }

  private long getWindowCapacity() {
    return ((long) runCount * Math.min(prefetchPages, 2) + 1) * pageRows;
  }

  private int getReaderBytes() {
    return prefetchPages * TaskContext.getMaxPageBytes(pageRows, 3);
  }

  /**
   * Merges {@code runCount} inputs of a task, from {@code firstInput} on, into {@code sink}.
   *
   * @param weighted whether the runs have a weight column
   * @param assignKeys sets the keys of each batch read, if the runs are not sorted by weight
   */
  public void mergeRuns(
      TaskContext context,
      int firstInput,
      VertexDomain domain,
      boolean weighted,
      Consumer<EdgeBatch> assignKeys,
      SortedEdgeSink sink) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    List<RecordReader> readers = new ArrayList<>();
    try {
      for (int input = firstInput; input < firstInput + runCount; input++) {
        readers.add(
            context.openInputs(
                input, input + 1, getReaderBytes(), (long) prefetchPages * pageRows));
      }
      EdgeBuffer window = new EdgeBuffer(context.getMemory(), domain, getWindowCapacity());
      mergeReaders(context, readers, new EdgeReader(weighted, pageRows), window, assignKeys, sink);
    } finally {
      readers.forEach(RecordReader::close);
    }
    context.getMemory().releaseTo(allocatedBytes);
  }

  private void mergeReaders(
      TaskContext context,
      List<RecordReader> readers,
      EdgeReader edgeReader,
      EdgeBuffer window,
      Consumer<EdgeBatch> assignKeys,
      SortedEdgeSink sink) {
    EdgeSorter sorter = new EdgeSorter(window, context::checkCancellation);
    // Edges are pruned as they are read, so the sorter need not prune them again.
    @SuppressWarnings("UnnecessaryMethodReference")
    SortedEdgeSink windowSink = sink::acceptEdges;
    EdgeBatch edges = edgeReader.getEdges();
    PriorityQueue<RunCursor> cursors = new PriorityQueue<>();
    for (int startedCount = 0; startedCount < runCount || !cursors.isEmpty(); ) {
      if (window.getRemainingCapacity() < pageRows) {
        sorter.drainEdgesUpTo(cursors.element().lastEdge(), windowSink);
      }
      RecordReader reader =
          startedCount < runCount ? readers.get(startedCount++) : cursors.remove().reader();
      if (edgeReader.readEdges(reader)) {
        assignKeys.accept(edges);
        cursors.add(new RunCursor(edges.getEdge(edges.getSize() - 1), reader));
        sink.pruneEdges(edges);
        if (window.appendEdges(edges, 0) < edges.getSize()) {
          throw new IllegalStateException("Merge window overflowed: an input run is not sorted");
        }
      }
    }
    sorter.drainEdges(windowSink);
  }

  private record RunCursor(Edge lastEdge, RecordReader reader) implements Comparable<RunCursor> {
    @Override
    public int compareTo(RunCursor other) {
      return lastEdge.compareTo(other.lastEdge);
    }
  }
}
