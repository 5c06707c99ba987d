package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.List;

/**
 * A map task whose summary is a HyperLogLog sketch of its distinct edges, with one byte per
 * register. The estimate is a quarter too low with probability below 1e-15.
 */
record EdgeCountTask(MatchingGraph graph, ScanBuffer scanBuffer, TaskSplits splits)
    implements MatchingTask {
  private static final int REGISTER_COUNT = 1024;

  /** Returns the estimate for all {@code sketches} together. It is too high below 3,000. */
  static double estimateEdgeCount(List<byte[]> sketches) {
    double harmonicSum = 0;
    for (byte rank : mergeSketches(sketches)) {
      harmonicSum += Math.scalb(1.0, -rank);
    }
    return (double) REGISTER_COUNT * REGISTER_COUNT / (2 * StrictMath.log(2) * harmonicSum);
  }

  private static byte[] mergeSketches(List<byte[]> sketches) {
    byte[] registers = new byte[REGISTER_COUNT];
    for (byte[] sketch : sketches) {
      for (int index = 0; index < REGISTER_COUNT; index++) {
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
    byte[] registers = new byte[REGISTER_COUNT];
    EdgeReader edgeReader = new EdgeReader(graph.weighted(), EdgeBatch.MAX_CAPACITY);
    EdgeBatch edges = edgeReader.getEdges();
    RankOrder order = graph.getSampleOrder();
    try (RecordReader reader = scanBuffer.openInputs(split, 0)) {
      while (edgeReader.readEdges(reader)) {
        graph.weightRange().removeExcludedEdges(edges);
        order.computeRanks(edges, edges.getKeys());
        addHashes(edges.getKeys(), edges.getSize(), registers);
      }
    }
    return registers;
  }

  private static void addHashes(long[] hashes, int count, byte[] registers) {
    for (int row = 0; row < count; row++) {
      int index = (int) hashes[row] & (REGISTER_COUNT - 1);
      registers[index] =
          (byte) Math.max(registers[index], Long.numberOfLeadingZeros(hashes[row]) + 1);
    }
  }
}
