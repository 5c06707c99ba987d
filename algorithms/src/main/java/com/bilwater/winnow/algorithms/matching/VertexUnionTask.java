package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A reduce task that counts one partition of the vertices that were unmatched when the round began.
 *
 * @param writesIds whether it also commits their ids
 */
record VertexUnionTask(
    MatchingGraph graph,
    long matchedCount,
    int partitionCount,
    boolean writesIds,
    ScanBuffer scanBuffer)
    implements MatchingTask {
  static long decodeVertexCount(byte[] summary) {
    return ByteBuffer.wrap(summary).getLong();
  }

  TaskPlan createPlan(List<Run> inputs) {
    return createPlan(
        inputs, graph.getVertexSetBytes(getCapacity()) + scanBuffer.byteCount(), 0, 1);
  }

  /** A partition is a range of the set's cells, so the set has the capacity of all partitions. */
  private long getCapacity() {
    return Math.max(0, graph.domain().maxVertexCount() - matchedCount);
  }

  @Override
  public byte[] runTask(TaskContext context) {
    long maxMemberCount = countPossibleMembers(context);
    VertexSet vertices = graph.createVertexSet(context.getMemory(), getCapacity());
    // The input-fraction cap does not count state, so only the buffer's bytes limit the reader.
    try (RecordReader reader =
        context.openInputs(0, context.getInputs().size(), scanBuffer.byteCount(), Long.MAX_VALUE)) {
      vertices.mergeState(reader, maxMemberCount);
    }
    if (writesIds) {
      vertices.writeIds(context.startRun(OutputKind.ROUND_STATE, 0));
    }
    return ByteBuffer.allocate(Long.BYTES).putLong(vertices.countMembers()).array();
  }

  /**
   * Returns an upper bound on the count. If the ids have no gaps, a few map tasks reach it
   * together, and the other workers are never contacted.
   */
  private long countPossibleMembers(TaskContext context) {
    if (!graph.hasDenseIds()) {
      return Long.MAX_VALUE;
    }
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    DenseVertexSet matched = new DenseVertexSet(context.getMemory(), graph.domain());
    if (matchedCount > 0) {
      matched.mergeBroadcast(context, scanBuffer.byteCount());
    }
    long absentCount =
        matched.countAbsentIds(context.getInputs().getFirst().partition(), partitionCount);
    context.getMemory().releaseTo(allocatedBytes);
    return absentCount;
  }
}
