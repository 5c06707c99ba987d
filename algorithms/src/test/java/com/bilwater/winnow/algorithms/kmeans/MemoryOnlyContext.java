package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.testing.CheckedTaskMemory;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A context for components that need task memory but no records. */
final class MemoryOnlyContext implements TaskContext, AutoCloseable {
  private final CheckedTaskMemory memory;

  MemoryOnlyContext(long byteCount) {
    memory = new CheckedTaskMemory(Arena.ofConfined(), byteCount, byteCount);
  }

  /** Copies coordinates that are indexed by dimension first; all weights are 1. */
  PointSet createPoints(double[][] coordinates) {
    PointBatch batch = new PointBatch(coordinates, new double[coordinates[0].length]);
    PointSet points = new PointSet(memory, coordinates.length, coordinates[0].length);
    for (int row = 0; row < coordinates[0].length; row++) {
      points.addPoint(batch.getPoint(row, new double[coordinates.length]), 1);
    }
    return points;
  }

  @Override
  public TaskMemory getMemory() {
    return memory;
  }

  @Override
  public List<Run> getInputs() {
    return List.of();
  }

  @Override
  public RecordReader openInputs(
      int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
    throw new UnsupportedOperationException("openInputs");
  }

  @Override
  public List<Run> getBroadcast() {
    return List.of();
  }

  @Override
  public RecordReader openBroadcast(int fromIndex, int toIndex, int bufferBytes) {
    throw new UnsupportedOperationException("openBroadcast");
  }

  @Override
  public RecordWriter startRun(OutputKind kind, int partition) {
    throw new UnsupportedOperationException("startRun");
  }

  @Override
  public int getThreadCount() {
    return 1;
  }

  @Override
  public void runInParallel(int count, IntConsumer body) {
    IntStream.range(0, count).forEach(body);
  }

  @Override
  public void checkCancellation() {
    // Never cancelled.
  }

  @Override
  public void close() {
    memory.close();
  }
}
