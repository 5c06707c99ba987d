package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.ParallelEdgeSink;
import com.bilwater.winnow.algorithms.graph.ParallelMerge;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.List;

/** Writes the buffers of a task's splits to the shuffle as one sorted run. */
final class SortedRunWriter implements ParallelEdgeSink {
  private final TaskContext context;
  private final FilterTask task;
  private final RankOrder order;
  private final EdgeWriter writer;
  private final RecordWriter run;
  private final DuplicateFilter filter = new DuplicateFilter();
  private long speculativeEdgeCount;

  SortedRunWriter(TaskContext context, FilterTask task) {
    this.context = context;
    this.task = task;
    order = task.graph().getRankOrder();
    writer = new EdgeWriter(task.graph().weighted(), task.pageRows());
    run = context.startRun(OutputKind.SHUFFLE_RECORDS, 0);
  }

  /** Empties the buffers into the run, and returns how many of its edges follow the window. */
  long writeRun(List<SplitScanner> scanners) {
    if (scanners.size() == 1) {
      scanners.getFirst().drainEdges(this::writeEdges);
    } else {
      List<EdgeBuffer> buffers = scanners.stream().map(SplitScanner::getBuffer).toList();
      context.runInParallel(
          scanners.size(),
          split ->
              scanners.get(split).drainEdges(edges -> buffers.get(split).appendEdges(edges, 0)));
      long allocatedBytes = context.getMemory().getAllocatedBytes();
      ParallelMerge.mergeBuffers(context, task.graph().getBufferDomain(), buffers, this);
      context.getMemory().releaseTo(allocatedBytes);
      buffers.forEach(buffer -> buffer.truncate(0));
    }
    writer.flushPage(run);
    return speculativeEdgeCount;
  }

  @Override
  public void pruneEdges(int thread, EdgeBatch edges) {}

  @Override
  public void finishBlock(int block, EdgeBatch edges) {}

  @Override
  public void writeEdges(EdgeBatch edges) {
    if (task.window() instanceof EdgeWindow.RankRange range) {
      filter.removeDuplicates(edges);
      long[] ranks = edges.getKeys();
      int size = edges.getSize();
      speculativeEdgeCount +=
          BinarySearch.findLargest(size, count -> ranks[size - (int) count] > range.maxRank());
      order.restoreEdges(edges);
    }
    writer.writeEdges(edges, run);
  }
}
