package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.core.round.TaskContext;
import java.lang.foreign.MemorySegment;

/** Writes a buffered chunk as one run per partition, keeping the order of its edges. */
final class ChunkWriter {
  private final TaskContext context;
  private final VertexGroups groups;
  private final EdgeBuffer chunk;
  private final TaskOutput output;
  private final EdgeBatch batch;
  private final int[] partitions;

  ChunkWriter(TaskContext context, VertexGroups groups, EdgeBuffer chunk, TaskOutput output) {
    this.context = context;
    this.groups = groups;
    this.chunk = chunk;
    this.output = output;
    batch = new EdgeBatch(EdgeBatch.MAX_CAPACITY);
    partitions = new int[batch.getCapacity()];
  }

  /** Writes and empties the chunk, with a counting sort of its positions by partition. */
  void writeChunk() {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    MemorySegment order =
        context.getMemory().allocateBytes("partition order", chunk.getSize() * Integer.BYTES);
    int[] offsets = new int[groups.getPartitionLimit() + 1];
    for (int start = 0; start < chunk.getSize(); start += batch.getSize()) {
      readPartitions(start);
      countPartitions(offsets);
    }
    for (int partition = 1; partition < offsets.length; partition++) {
      offsets[partition] += offsets[partition - 1];
    }
    for (int start = 0; start < chunk.getSize(); start += batch.getSize()) {
      readPartitions(start);
      distributePositions(start, offsets, order);
    }
    int start = 0;
    for (int partition = 0; partition < groups.getPartitionLimit(); partition++) {
      while (start < offsets[partition]) {
        gatherEdges(order, start, Math.min(batch.getCapacity(), offsets[partition] - start));
        output.writeEdges(batch, partition);
        start += batch.getSize();
      }
      output.endRun();
    }
    chunk.truncate(0);
    context.getMemory().releaseTo(allocatedBytes);
  }

  private void readPartitions(int start) {
    context.checkCancellation();
    chunk.readEdges(start, (int) Math.min(batch.getCapacity(), chunk.getSize() - start), batch);
    groups.computePartitions(
        batch.getLowerIds(), batch.getHigherIds(), batch.getSize(), partitions);
  }

  private void countPartitions(int[] offsets) {
    for (int index = 0; index < batch.getSize(); index++) {
      offsets[partitions[index] + 1]++;
    }
  }

  private void distributePositions(int start, int[] offsets, MemorySegment order) {
    for (int index = 0; index < batch.getSize(); index++) {
      order.setAtIndex(JAVA_INT_UNALIGNED, offsets[partitions[index]]++, start + index);
    }
  }

  private void gatherEdges(MemorySegment order, long start, int count) {
    for (int index = 0; index < count; index++) {
      chunk.readEdge(order.getAtIndex(JAVA_INT_UNALIGNED, start + index), batch, index);
    }
    batch.setSize(count);
  }
}
