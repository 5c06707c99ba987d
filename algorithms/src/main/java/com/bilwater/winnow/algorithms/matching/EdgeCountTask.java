package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.List;

/**
 * A map task whose summary is a HyperLogLog sketch of its distinct edges and one of their
 * endpoints, with one byte per register. An estimate is a quarter too low, or a third too high,
 * with probability below 1e-13.
 */
record EdgeCountTask(MatchingGraph graph, ScanBuffer scanBuffer, TaskSplits splits)
    implements MatchingTask {
  private static final int REGISTER_COUNT = 1024;
  private static final int VERTEX_HASH_PURPOSE = 5;

  // The offsets of the sketches in a summary.
  private static final int EDGE_OFFSET = 0;
  private static final int VERTEX_OFFSET = REGISTER_COUNT;

  private static final int SUMMARY_BYTES = 2 * REGISTER_COUNT;

  static double estimateEdgeCount(List<byte[]> summaries) {
    return estimateCount(mergeSketches(summaries), EDGE_OFFSET);
  }

  static double estimateVertexCount(List<byte[]> summaries) {
    return estimateCount(mergeSketches(summaries), VERTEX_OFFSET);
  }

  /** The estimate is too high below 3,000. */
  private static double estimateCount(byte[] registers, int offset) {
    double harmonicSum = 0;
    for (int index = offset; index < offset + REGISTER_COUNT; index++) {
      harmonicSum += Math.scalb(1.0, -registers[index]);
    }
    return (double) REGISTER_COUNT * REGISTER_COUNT / (2 * StrictMath.log(2) * harmonicSum);
  }

  private static byte[] mergeSketches(List<byte[]> sketches) {
    byte[] registers = new byte[SUMMARY_BYTES];
    for (byte[] sketch : sketches) {
      for (int index = 0; index < SUMMARY_BYTES; index++) {
        registers[index] = (byte) Math.max(registers[index], sketch[index]);
      }
    }
    return registers;
  }

  TaskPlan createPlan(List<Run> inputs) {
    int splitCount = splits.getSplitCount();
    return createPlan(
        inputs,
        TaskSplits.getRequiredBytes(splitCount, scanBuffer.byteCount()),
        splitCount * scanBuffer.recordCount(),
        splitCount);
  }

  @Override
  public byte[] runTask(TaskContext context) {
    return mergeSketches(splits.runSplits(context, scanBuffer.byteCount(), this::sketchEdges));
  }

  private byte[] sketchEdges(TaskContext split) {
    byte[] registers = new byte[SUMMARY_BYTES];
    EdgeReader edgeReader = new EdgeReader(graph.weighted(), EdgeBatch.MAX_CAPACITY);
    EdgeBatch edges = edgeReader.getEdges();
    RankOrder order = graph.getSampleOrder();
    try (RecordReader reader = scanBuffer.openInputs(split, 0)) {
      while (edgeReader.readEdges(reader)) {
        graph.weightRange().removeExcludedEdges(edges);
        order.computeRanks(edges, edges.getKeys());
        addHashes(edges.getKeys(), edges.getSize(), registers, EDGE_OFFSET);
        addIds(edges.getLowerIds(), edges.getSize(), registers);
        addIds(edges.getHigherIds(), edges.getSize(), registers);
      }
    }
    return registers;
  }

  /** Replaces {@code ids} with their hashes. */
  private void addIds(long[] ids, int count, byte[] registers) {
    long key = Hashing.deriveKey(graph.seed(), VERTEX_HASH_PURPOSE);
    for (int row = 0; row < count; row++) {
      ids[row] = Hashing.hashLong(key, ids[row]);
    }
    addHashes(ids, count, registers, VERTEX_OFFSET);
  }

  private static void addHashes(long[] hashes, int count, byte[] registers, int offset) {
    for (int row = 0; row < count; row++) {
      int index = offset + ((int) hashes[row] & (REGISTER_COUNT - 1));
      registers[index] =
          (byte) Math.max(registers[index], Long.numberOfLeadingZeros(hashes[row]) + 1);
    }
  }
}
