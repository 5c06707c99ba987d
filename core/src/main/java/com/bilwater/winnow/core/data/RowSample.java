package com.bilwater.winnow.core.data;

/** Selects records of a stream by their offsets, before they are decoded. */
public interface RowSample {
  /**
   * Writes the ascending indexes of the selected ones of {@code rowCount} consecutive records to
   * {@code rows}, and returns their count.
   *
   * @param firstRow the stream offset of the record with index 0
   */
  int selectRows(long firstRow, int rowCount, int[] rows);
}
