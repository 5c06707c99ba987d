package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.ParallelEdgeSink;
import com.bilwater.winnow.algorithms.graph.ParallelMerge;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.round.TaskContext;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.List;

/** Runs an {@link Operation.Select}: it merges the selections of its splits into one sorted run. */
final class SelectTask implements ParallelEdgeSink {
  private final MsfTask task;
  private final Operation.Select select;
  private final TaskContext context;
  private final TaskOutput output;

  /** A copy of the run, if several splits form one that has join runs. */
  private final EdgeBuffer mergedEdges;

  SelectTask(MsfTask task, Operation.Select select, TaskContext context) {
    this.task = task;
    this.select = select;
    this.context = context;
    output = new TaskOutput(task, context);
    mergedEdges =
        new EdgeBuffer(context.getMemory(), task.groups().domain(), select.getJoinRunCapacity());
  }

  /** Returns the encoded summary. */
  byte[] selectEdges() {
    VertexDomain domain = task.groups().domain();
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    List<EdgeSelector> selectors =
        task.splits().runSplits(context, select.getSplitBytes(domain), this::selectSplit);
    output.expectEdges(
        selectors.stream().mapToLong(selector -> selector.getEdges().getSize()).sum());
    if (select.threadCount() == 1) {
      selectors.getFirst().sortEdges(this::writeEdges);
    } else {
      ParallelMerge.mergeBuffers(
          context, domain, selectors.stream().map(EdgeSelector::getEdges).toList(), this);
    }
    output.endRun();
    byte[] summary =
        output.encodeSummary(
            Collections.min(selectors.stream().map(EdgeSelector::getLimit).toList()),
            selectors.getFirst().sampleInputKeys());
    if (select.writesJoinRun() && select.threadCount() == 1) {
      // A selection fills at most half of its buffer.
      EdgeBuffer edges = selectors.getFirst().getEdges();
      writeJoinRuns(edges, edges.getFreeMemory());
    } else if (select.writesJoinRun()) {
      context.getMemory().releaseTo(allocatedBytes);
      long scratchBytes = mergedEdges.getSize() * EdgeBuffer.getEdgeBytes(domain);
      writeJoinRuns(mergedEdges, context.getMemory().allocateBytes("join runs", scratchBytes));
    }
    return summary;
  }

  private void writeJoinRuns(EdgeBuffer edges, MemorySegment scratch) {
    for (boolean tiled : List.of(false, true)) {
      int partition = tiled ? JoinRuns.TILED_PARTITION : JoinRuns.PARTITION;
      List<Long> sizes =
          select.joinRunSizes().stream()
              .filter(size -> (size >= select.minTiledSize()) == tiled)
              .toList();
      new JoinRunWriter(
              task.groups().domain(),
              tiled,
              task.outputPageRows(),
              () -> context.startRun(task.outputKind(), partition),
              context::checkCancellation)
          .writeRuns(edges, sizes, output.getQuantileStep(), scratch);
    }
  }

  private EdgeSelector selectSplit(TaskContext split) {
    EdgeSelector selector = new EdgeSelector(task, select, split);
    selector.selectEdges();
    if (select.threadCount() > 1) {
      selector.sortEdges(_ -> {});
    }
    return selector;
  }

  @Override
  public void writeEdges(EdgeBatch edges) {
    mergedEdges.appendEdges(edges, 0);
    output.writeEdges(edges, task.partition());
  }
}
