package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A map task: scans a part of the input and shuffles the live edges of {@code window}. Its splits
 * share both vertex sets, and each sorted run merges one buffer of every split.
 *
 * @param matchedCount the size of the broadcast set of matched vertices
 * @param vertexPartitionCount if positive, the task also shuffles the unmatched vertices that it
 *     sees, in this many partitions, unless it abandons a speculative window
 * @param runCapacity the edges of one split's buffer
 * @param recount if present, the task also shuffles its state
 */
record FilterTask(
    MatchingGraph graph,
    EdgeWindow window,
    long matchedCount,
    int vertexPartitionCount,
    ScanBuffer scanBuffer,
    long runCapacity,
    int pageRows,
    TaskSplits splits,
    @Nullable EdgeRecount recount)
    implements MatchingTask {
  /** Returns the memory of a task besides its edge buffers, for any {@code matchedCount}. */
  static long getMaxFixedBytes(MatchingGraph graph, ScanBuffer scanBuffer, int splitCount) {
    return getFixedBytes(graph, scanBuffer, splitCount, graph.domain().maxVertexCount(), 0);
  }

  private static long getFixedBytes(
      MatchingGraph graph,
      ScanBuffer scanBuffer,
      int splitCount,
      long matchedCount,
      long unmatchedCount) {
    return graph.getVertexSetBytes(matchedCount)
        + graph.getVertexSetBytes(unmatchedCount)
        + splitCount * ((long) scanBuffer.byteCount() + TaskMemory.ALIGNMENT_BYTES)
        + WindowMerge.getParallelBytes(graph, splitCount, splitCount);
  }

  /** Returns the records that a task holds besides its edge buffers and its output page. */
  static long getFixedRecords(ScanBuffer scanBuffer, int splitCount) {
    return splitCount * scanBuffer.recordCount()
        + WindowMerge.getParallelRecords(splitCount, splitCount);
  }

  TaskPlan createPlan(List<Run> inputs) {
    int splitCount = splits.getSplitCount();
    return createPlan(
        inputs,
        getFixedBytes(graph, scanBuffer, splitCount, matchedCount, getUnmatchedCapacity(inputs))
            + splitCount * getBufferBytes(),
        getFixedRecords(scanBuffer, splitCount) + splitCount * runCapacity + pageRows,
        splitCount);
  }

  private long getBufferBytes() {
    return runCapacity * EdgeBuffer.getEdgeBytes(graph.getBufferDomain());
  }

  private long getUnmatchedCapacity(List<Run> inputs) {
    return vertexPartitionCount == 0
        ? 0
        : Math.clamp(
            graph.domain().maxVertexCount() - matchedCount, 0, 2 * Runs.countRecords(inputs));
  }

  /**
   * Returns how many edges at the end of a task's run follow the window, or nothing if the window
   * was not speculative or a split had too many live rows.
   */
  static OptionalLong decodeSpeculativeEdgeCount(byte[] summary) {
    return summary.length == 0
        ? OptionalLong.empty()
        : OptionalLong.of(ByteBuffer.wrap(summary).getLong());
  }

  @Override
  public byte[] runTask(TaskContext context) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    VertexSet matched = graph.createVertexSet(context.getMemory(), matchedCount);
    VertexSet unmatched =
        graph.createVertexSet(context.getMemory(), getUnmatchedCapacity(context.getInputs()));
    if (matchedCount > 0) {
      matched.mergeBroadcast(context, scanBuffer.byteCount());
    }
    Edge limitEdge =
        window instanceof EdgeWindow.LightEdges
            ? WindowLimit.readLimit(context, scanBuffer.byteCount())
            : null;
    boolean shared = splits.getSplitCount() > 1;
    List<SplitScanner> scanners =
        splits.runSplits(
            context,
            scanBuffer.byteCount() + getBufferBytes(),
            split ->
                new SplitScanner(
                    this,
                    split,
                    shared ? matched.createLookup() : matched,
                    vertexPartitionCount > 0 ? new VertexCollector(unmatched, shared) : null,
                    limitEdge));
    byte[] summary;
    try {
      summary = writeOutput(context, scanners, unmatched);
    } finally {
      scanners.forEach(SplitScanner::closeReader);
    }
    if (recount != null) {
      context.getMemory().releaseTo(allocatedBytes);
      recount.writeState(context, scanners.stream().map(SplitScanner::getCounter).toList());
    }
    return summary;
  }

  private byte[] writeOutput(
      TaskContext context, List<SplitScanner> scanners, VertexSet unmatched) {
    boolean speculative = scanners.getFirst().isSpeculating();
    boolean abandoned = false;
    long speculativeEdgeCount;
    do {
      context.runInParallel(scanners.size(), split -> scanners.get(split).fillBuffer());
      if (speculative && !scanners.stream().allMatch(SplitScanner::isSpeculating)) {
        abandoned = true;
        context.runInParallel(scanners.size(), split -> scanners.get(split).abandonSpeculation());
      }
      speculativeEdgeCount = new SortedRunWriter(context, this).writeRun(scanners);
    } while (!scanners.stream().allMatch(SplitScanner::isExhausted));
    for (int partition = 0; partition < vertexPartitionCount && !abandoned; partition++) {
      unmatched.writeState(
          partition, vertexPartitionCount, context.startRun(OutputKind.SHUFFLE_STATE, partition));
    }
    return speculative && !abandoned
        ? ByteBuffer.allocate(Long.BYTES).putLong(speculativeEdgeCount).array()
        : new byte[0];
  }
}
