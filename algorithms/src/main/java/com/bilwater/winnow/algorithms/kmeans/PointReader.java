package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;
import java.util.Collections;

/** Reads input rows as batches of points in a {@link PointSpace}. */
final class PointReader implements AutoCloseable {
  /**
   * The buffers of a scan.
   *
   * @param prefetchRecords the record limit of the reader
   * @param batchRows the capacity of the batch, which also counts against the input-fraction cap
   */
  record Buffers(int bufferBytes, long prefetchRecords, int batchRows) {}

  private final PointSpace space;
  private final RecordReader reader;
  private final RecordBatch records;
  private final PointBatch points;
  private final boolean weighted;

  PointReader(PointSpace space, RecordReader reader, int batchRows, boolean weighted) {
    this.space = space;
    this.reader = reader;
    this.weighted = weighted;
    int columnCount = space.getColumnCount();
    records =
        new RecordBatch(
            Collections.nCopies(columnCount + (weighted ? 1 : 0), ColumnType.FLOAT64), batchRows);
    double[][] coordinates = new double[space.dimensionCount()][];
    for (int dimension = 0; dimension < coordinates.length; dimension++) {
      coordinates[dimension] =
          space.geographic() ? new double[batchRows] : records.getDoubles(dimension);
    }
    points =
        new PointBatch(
            coordinates, weighted ? records.getDoubles(columnCount) : new double[batchRows]);
    Arrays.fill(points.weights, 1);
  }

  /** Opens all inputs of a map task. */
  static PointReader openInputs(TaskContext context, PointSpace space, Buffers buffers) {
    RecordReader reader =
        context.openInputs(
            0, context.getInputs().size(), buffers.bufferBytes(), buffers.prefetchRecords());
    return new PointReader(space, reader, buffers.batchRows(), space.weighted());
  }

  /** Opens points that a task wrote, which need no conversion. Their last column is a weight. */
  static PointReader openState(RecordReader reader, int dimensionCount) {
    return new PointReader(
        new PointSpace(dimensionCount, false, true, 0, 0),
        reader,
        PointBatch.getMaxRowCount(dimensionCount),
        true);
  }

  /** Returns the batch that {@link #readBatch} fills. */
  PointBatch getBatch() {
    return points;
  }

  /** Returns the row number, in the whole input, of the first point of the batch. */
  long getFirstRow() {
    return reader.getBatchOffset();
  }

  /** Reads the next points, or returns false at the end. */
  boolean readBatch() {
    if (!reader.readBatch(records)) {
      return false;
    }
    points.rowCount = records.getRowCount();
    if (space.geographic()) {
      Sphere.convertToVectors(
          records.getDoubles(0), records.getDoubles(1), points.rowCount, points.coordinates);
    }
    for (double[] column : points.coordinates) {
      scaleColumn(column, space.coordinateExponent());
    }
    scaleColumn(points.weights, weighted ? space.weightExponent() : 0);
    return true;
  }

  private void scaleColumn(double[] column, int exponent) {
    if (exponent != 0) {
      double factor = Math.scalb(1.0, exponent);
      for (int row = 0; row < points.rowCount; row++) {
        column[row] *= factor;
      }
    }
  }

  @Override
  public void close() {
    reader.close();
  }
}
