package com.bilwater.winnow.formats.parquet;

import java.lang.foreign.MemorySegment;
import java.util.List;

/** Reads the row groups of one split into batches. */
interface RowGroupReader {
  /**
   * Reads {@code rowCount} rows from {@code chunks}, which are in file order.
   *
   * @param readAheadEndByte a hint that the bytes after the last chunk are needed up to this offset
   */
  void readRowGroup(
      List<SelectedChunk> chunks, long rowCount, long readAheadEndByte, MemorySegment workspace);

  /** Writes the rows of the last, partial batch. */
  void flushBatch();
}
