package com.bilwater.winnow.formats.result;

import com.bilwater.winnow.core.data.RecordReader;

/** Opens a range of the table that is being written, for a writer that may not buffer it. */
@FunctionalInterface
public interface RowSource {
  /** Returns a reader of exactly {@code rowCount} rows, from the row at index {@code firstRow}. */
  RecordReader openRows(long firstRow, long rowCount);

  /** Is called after each row group. Once it returns true, the writer buffers no more rows. */
  default boolean tryReleaseBuffer() {
    return false;
  }
}
