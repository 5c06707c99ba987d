package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Reads and writes the candidates or centers that one round commits and the next broadcasts. */
public final class CenterRuns {
  private static final double MAX_COORDINATE = Math.scalb(1.0, PointSpace.MAX_EXPONENT + 8);

  private CenterRuns() {}

  /** Returns the task memory that {@link #readBroadcast} needs. */
  public static long getRequiredBytes(int dimensionCount, long capacity) {
    return PointSet.getRequiredBytes(dimensionCount, capacity)
        + getBufferBytes(dimensionCount, capacity);
  }

  private static int getBufferBytes(int dimensionCount, long count) {
    long runBytes =
        Math.min(TaskContext.SCAN_BUFFER_BYTES, PointSet.getRequiredBytes(dimensionCount, count));
    return (int) Math.max(runBytes, RowWriter.getReadBufferBytes(dimensionCount + 1, count));
  }

  /**
   * Reads the broadcast, which is either earlier output or the initial centers as they were loaded.
   *
   * @param spareCapacity how many points the caller may add
   */
  public static PointSet readBroadcast(TaskContext context, PointSpace space, int spareCapacity) {
    List<Run> runs = context.getBroadcast();
    return readRuns(
        context, space, runs, spareCapacity, bytes -> context.openBroadcast(0, runs.size(), bytes));
  }

  /** Reads the centers in the task's first {@code inputCount} inputs. */
  public static PointSet readInputs(TaskContext context, PointSpace space, int inputCount) {
    return readRuns(
        context,
        space,
        context.getInputs().subList(0, inputCount),
        0,
        bytes -> context.openInputs(0, inputCount, bytes, Long.MAX_VALUE));
  }

  private static PointSet readRuns(
      TaskContext context,
      PointSpace space,
      List<Run> runs,
      int spareCapacity,
      IntFunction<RecordReader> readerFactory) {
    int count = (int) Runs.countRecords(runs);
    int dimensionCount = space.dimensionCount();
    TaskMemory memory = context.getMemory();
    PointSet centers = new PointSet(memory, dimensionCount, count + spareCapacity);
    if (count == 0) {
      return centers;
    }
    boolean loaded = runs.getFirst().stage() == 0;

    long allocatedBytes = memory.getAllocatedBytes();
    RecordReader records = readerFactory.apply(getBufferBytes(dimensionCount, count));
    double[] point = new double[dimensionCount];
    try (PointReader reader =
        loaded
            ? new PointReader(
                space, records, PointBatch.getMaxRowCount(dimensionCount), false, null, null)
            : PointReader.openState(records, dimensionCount)) {
      while (reader.readBatch()) {
        for (int row = 0; row < reader.getBatch().rowCount; row++) {
          reader.getBatch().getPoint(row, point);
          if (loaded) {
            // Admission before release 3.0.0 did not check this.
            for (double coordinate : point) {
              checkInitialCoordinate(coordinate, space);
            }
            space.projectCenter(point);
          }
          centers.addPoint(point, reader.getBatch().weights[row]);
        }
      }
    }
    memory.releaseTo(allocatedBytes);
    return centers;
  }

  /** Throws if a scaled coordinate of an initial center is too large for squared distances. */
  public static void checkInitialCoordinate(double coordinate, PointSpace space) {
    if (Math.abs(coordinate) > MAX_COORDINATE) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "An initial center or a site has a coordinate of magnitude above %s, so its squared distance to the input overflows; correct --initial-centers, --candidates or --previous"
              .formatted(Math.scalb(MAX_COORDINATE, -space.coordinateExponent())));
    }
  }

  /** Commits {@code points} and their weights; {@code order} gives the index at each position. */
  public static void writePoints(TaskContext context, PointSet points, IntUnaryOperator order) {
    writePoints(context.startRun(OutputKind.ROUND_STATE, 0), points, order, Integer.MAX_VALUE);
  }

  /** Writes {@code points} and their weights in pages that start at {@code firstPageRows} rows. */
  public static void writePoints(
      RecordWriter run, PointSet points, IntUnaryOperator order, int firstPageRows) {
    double[] point = new double[points.getDimensionCount()];
    RecordBatch batch =
        RowWriter.createBatch(ColumnType.FLOAT64, point.length + 1, points.getCount());
    RowWriter writer = new RowWriter(run, batch, firstPageRows);
    for (int position = 0; position < points.getCount(); position++) {
      int index = order.applyAsInt(position);
      writer.setDoubles(0, points.getPoint(index, point));
      writer.setDouble(point.length, points.getWeight(index));
      writer.endRow();
    }
    writer.flushRows();
  }
}
