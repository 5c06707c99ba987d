package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Collections;
import java.util.List;

/** Writes a run row by row. Pages can grow from a small size, so that a prefix is cheap to read. */
public final class RowWriter {
  private final RecordWriter writer;
  private final RecordBatch batch;
  private int pageRows;
  private int row;
  private int stringBytes;

  public RowWriter(RecordWriter writer, RecordBatch batch, int firstPageRows) {
    this.writer = writer;
    this.batch = batch;
    pageRows = Math.min(firstPageRows, batch.getCapacity());
  }

  /** Returns a batch for a run of at most {@code maxRowCount} rows. */
  public static RecordBatch createBatch(List<ColumnType> types, long maxRowCount) {
    return new RecordBatch(
        types, Math.clamp(maxRowCount, 1, RecordBatch.getMaxCapacity(types.size())));
  }

  /** Returns a batch whose columns have one {@code type}. */
  public static RecordBatch createBatch(ColumnType type, int columnCount, long maxRowCount) {
    return createBatch(Collections.nCopies(columnCount, type), maxRowCount);
  }

  /** Returns a reader buffer that holds two pages of a run of at most {@code maxRowCount} rows. */
  public static int getReadBufferBytes(int columnCount, long maxRowCount) {
    int pageRows = Math.clamp(maxRowCount, 1, RecordBatch.getMaxCapacity(columnCount));
    return 2 * TaskContext.getMaxPageBytes(pageRows, columnCount);
  }

  public void setLong(int column, long value) {
    batch.getLongs(column)[row] = value;
  }

  public void setDouble(int column, double value) {
    batch.getDoubles(column)[row] = value;
  }

  public void copyString(int column, StringColumn source, int sourceRow) {
    int length = source.getLength(sourceRow);
    batch.getStrings(column).setValue(row, source.getBytes(), source.getOffset(sourceRow), length);
    stringBytes += length;
  }

  public void setString(int column, byte[] value) {
    batch.getStrings(column).setValue(row, value, 0, value.length);
    stringBytes += value.length;
  }

  public void setDoubles(int firstColumn, double[] values) {
    for (int index = 0; index < values.length; index++) {
      setDouble(firstColumn + index, values[index] + 0.0);
    }
  }

  public void endRow() {
    if (++row == pageRows || stringBytes >= RecordBatch.MAX_STRING_BYTES) {
      flushRows();
      pageRows = Math.min(2 * pageRows, batch.getCapacity());
    }
  }

  public void flushRows() {
    batch.setRowCount(row);
    writer.writeBatch(batch);
    row = 0;
    stringBytes = 0;
  }
}
