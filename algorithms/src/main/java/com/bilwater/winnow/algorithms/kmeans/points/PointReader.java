package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads input rows as batches of points in a {@link PointSpace}. With a {@link RowSelector}, it
 * collects the selected rows into full batches, because vectorized loops are several times slower
 * on short ones.
 */
public final class PointReader implements AutoCloseable {
  /**
   * The buffers of a scan.
   *
   * @param prefetchRecords the record limit of the reader
   * @param batchRows the capacity of the batch, which also counts against the input-fraction cap
   */
  public record Buffers(int bufferBytes, long prefetchRecords, int batchRows) {}

  private final PointSpace space;
  private final RecordReader reader;
  private final RecordBatch records;
  private final boolean weighted;
  private final @Nullable RowSelector selector;

  /** The columns of {@link #records}. */
  private final PointBatch source;

  private final PointBatch points;

  /** The selected rows of {@link #source}; those in [start, end) are not yet copied. */
  private final int[] rows;

  private int start;
  private int end;
  private boolean exhausted;

  PointReader(
      PointSpace space,
      RecordReader reader,
      int batchRows,
      boolean weighted,
      @Nullable ColumnType idType,
      @Nullable RowSelector selector) {
    this.space = space;
    this.reader = reader;
    this.weighted = weighted;
    this.selector = selector;
    int columnCount = space.getColumnCount();
    List<ColumnType> types =
        new ArrayList<>(Collections.nCopies(columnCount + (weighted ? 1 : 0), ColumnType.FLOAT64));
    if (idType != null) {
      types.add(idType);
    }
    records = new RecordBatch(types, batchRows);
    double[][] columns = new double[columnCount][];
    Arrays.setAll(columns, records::getDoubles);
    source =
        new PointBatch(columns, weighted ? records.getDoubles(columnCount) : new double[batchRows]);
    Arrays.fill(source.weights, 1);
    rows = new int[batchRows];
    double[][] positions = selector == null ? columns : new double[columnCount][batchRows];
    points =
        new PointBatch(
            space.geographic() ? new double[space.dimensionCount()][batchRows] : positions,
            positions,
            selector == null ? source.weights : new double[batchRows]);
  }

  /** Opens all inputs of a map task. */
  public static PointReader openInputs(
      TaskContext context, PointSpace space, Buffers buffers, @Nullable RowSelector selector) {
    RecordReader reader =
        context.openInputs(
            0, context.getInputs().size(), buffers.bufferBytes(), buffers.prefetchRecords());
    return new PointReader(
        space, reader, buffers.batchRows(), space.weighted(), space.idType(), selector);
  }

  /** Opens points that a task wrote, which need no conversion. Their last column is a weight. */
  public static PointReader openState(RecordReader reader, int dimensionCount) {
    return new PointReader(
        new PointSpace(dimensionCount, false, true, 0, 0, null, UnderflowCheck.UNIT),
        reader,
        PointBatch.getMaxRowCount(dimensionCount),
        true,
        null,
        null);
  }

  /** Returns the batch that {@link #readBatch} fills. */
  public PointBatch getBatch() {
    return points;
  }

  /** Returns the row number of the first row of the batch; the reader must have no selector. */
  public long getFirstRow() {
    return reader.getBatchOffset();
  }

  /** Returns the stored rows of the batch, with their ids; the reader must have no selector. */
  public RecordBatch getRecords() {
    return records;
  }

  /** Reads the next points, or returns false at the end. */
  public boolean readBatch() {
    if (selector == null) {
      points.rowCount = readSource() ? source.rowCount : 0;
    } else {
      collectRows(selector);
    }
    if (space.geographic()) {
      Sphere.convertToVectors(
          points.positions[0], points.positions[1], points.rowCount, points.coordinates);
    }
    return points.rowCount > 0;
  }

  private void collectRows(RowSelector rowSelector) {
    points.rowCount = 0;
    while (points.rowCount < rows.length && !exhausted) {
      if (start < end) {
        int count = Math.min(end - start, rows.length - points.rowCount);
        points.appendRows(source, rows, start, count);
        start += count;
      } else if (readSource()) {
        start = 0;
        end = rowSelector.selectRows(source, reader.getBatchOffset(), rows);
      } else {
        exhausted = true;
      }
    }
  }

  private boolean readSource() {
    if (!reader.readBatch(records)) {
      return false;
    }
    source.rowCount = records.getRowCount();
    for (double[] column : source.positions) {
      if (space.coordinateExponent() < 0) {
        requireExactScaling(column);
      }
      scaleColumn(column, space.coordinateExponent());
    }
    scaleColumn(source.weights, weighted ? space.weightExponent() : 0);
    return true;
  }

  /** Distinct coordinates could otherwise become equal. */
  private void requireExactScaling(double[] column) {
    double minMagnitude = Math.scalb(Double.MIN_NORMAL, -space.coordinateExponent());
    for (int row = 0; row < source.rowCount; row++) {
      if (column[row] != 0 && Math.abs(column[row]) < minMagnitude) {
        throw space.underflowCheck().createCoordinateError();
      }
    }
  }

  /** A positive value stays positive, so that {@link UnderflowCheck} notices its underflow. */
  private void scaleColumn(double[] column, int exponent) {
    if (exponent != 0) {
      double factor = Math.scalb(1.0, exponent);
      for (int row = 0; row < source.rowCount; row++) {
        double scaled = column[row] * factor;
        column[row] = scaled == 0 && column[row] > 0 ? Double.MIN_VALUE : scaled;
      }
    }
  }

  @Override
  public void close() {
    reader.close();
  }
}
