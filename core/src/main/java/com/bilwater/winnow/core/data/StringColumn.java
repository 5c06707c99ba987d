package com.bilwater.winnow.core.data;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** The UTF-8 values of one column of a batch, concatenated in row order. */
public final class StringColumn {
  private final int[] offsets;
  private byte[] bytes = new byte[256];

  StringColumn(int capacity) {
    offsets = new int[capacity + 1];
  }

  /** Sets the value of {@code row}. Rows must be set in ascending order, starting at 0. */
  public void setValue(int row, byte[] source, int offset, int length) {
    int start = offsets[row];
    ensureCapacity(start + length);
    System.arraycopy(source, offset, bytes, start, length);
    offsets[row + 1] = start + length;
  }

  /**
   * Sets {@code count} rows from {@code firstRow} on to ranges of {@code source}, whose starts and
   * ends are in {@code bounds}.
   */
  public void setValues(
      int firstRow, int count, byte[] source, long[] bounds, int firstStart, int firstEnd) {
    int totalLength = offsets[firstRow];
    for (int index = 0; index < count; index++) {
      totalLength += (int) (bounds[firstEnd + index] - bounds[firstStart + index]);
      offsets[firstRow + index + 1] = totalLength;
    }
    ensureCapacity(totalLength);
    byte[] target = bytes;
    for (int index = 0; index < count; index++) {
      int offset = offsets[firstRow + index];
      System.arraycopy(
          source,
          (int) bounds[firstStart + index],
          target,
          offset,
          offsets[firstRow + index + 1] - offset);
    }
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(byteCount, 2 * bytes.length));
    }
  }

  /** Replaces all values with {@code rowCount} that are concatenated at {@code offset}. */
  public void setValues(long[] lengths, int rowCount, MemorySegment source, long offset) {
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] = offsets[row] + (int) lengths[row];
    }
    if (offsets[rowCount] > bytes.length) {
      bytes = new byte[Math.max(offsets[rowCount], 2 * bytes.length)];
    }
    MemorySegment.copy(source, ValueLayout.JAVA_BYTE, offset, bytes, 0, offsets[rowCount]);
  }

  /** Returns the backing array, which {@link #setValue} may replace. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the start of {@code row}; the offset of the row count is the total length. */
  public int getOffset(int row) {
    return offsets[row];
  }

  public int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }
}
