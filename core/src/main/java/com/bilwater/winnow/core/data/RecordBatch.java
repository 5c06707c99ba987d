package com.bilwater.winnow.core.data;

import java.util.List;
import java.util.Objects;

/**
 * A reusable group of records, stored by column in primitive arrays that fit the CPU cache.
 *
 * <p>Only the first {@link #getRowCount()} elements of each column are meaningful.
 */
public final class RecordBatch {
  /** Producers end a batch once one of its string columns holds this many bytes. */
  public static final int MAX_STRING_BYTES = 64 * 1024;

  private static final int MAX_ROW_COUNT = 4096;
  private static final int MAX_VALUE_COUNT = 16 * 1024;
  private static final int SMALL_STRING_ROW_COUNT = 32;

  private final List<ColumnType> types;
  private final Object[] columns;
  private final int capacity;
  private int rowCount;

  /** Creates a batch of {@link #getMaxCapacity} rows. */
  public RecordBatch(List<ColumnType> types) {
    this(types, getMaxCapacity(types.size()));
  }

  public RecordBatch(List<ColumnType> types, int capacity) {
    this.types = List.copyOf(types);
    this.capacity = capacity;
    columns = new Object[types.size()];
    for (int column = 0; column < columns.length; column++) {
      columns[column] =
          switch (types.get(column)) {
            case INT64 -> new long[capacity];
            case FLOAT64 -> new double[capacity];
            case STRING -> new StringColumn(capacity);
          };
    }
  }

  /**
   * Creates a batch for a reader that keeps it for long. Its numbers take at most 32 KiB or one
   * row, and so does each column of string ids.
   */
  public static RecordBatch createSmallBatch(List<ColumnType> types) {
    int capacity = Math.ceilDiv(getMaxCapacity(types.size()), 4);
    return new RecordBatch(
        types,
        types.contains(ColumnType.STRING) ? Math.min(capacity, SMALL_STRING_ROW_COUNT) : capacity);
  }

  /** Returns the row count of the largest stored page with {@code columnCount} columns. */
  public static int getMaxCapacity(int columnCount) {
    return Math.clamp(MAX_VALUE_COUNT / Math.max(1, columnCount), 1, MAX_ROW_COUNT);
  }

  public List<ColumnType> getTypes() {
    return types;
  }

  public int getCapacity() {
    return capacity;
  }

  public int getRowCount() {
    return rowCount;
  }

  public void setRowCount(int rowCount) {
    this.rowCount = Objects.checkIndex(rowCount, capacity + 1);
  }

  public long[] getLongs(int column) {
    return (long[]) columns[column];
  }

  public double[] getDoubles(int column) {
    return (double[]) columns[column];
  }

  public StringColumn getStrings(int column) {
    return (StringColumn) columns[column];
  }
}
