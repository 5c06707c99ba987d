package com.bilwater.winnow.core.data;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The UTF-8 values of one column of a batch, concatenated in row order. */
public final class StringColumn {
  private static final int COPY_STEP_BYTES = 2 * Long.BYTES;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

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
   * ends are in {@code bounds}. Short values are copied in whole words, so {@code source} needs 16
   * bytes after each range.
   */
  public void setValues(
      int firstRow, int count, byte[] source, long[] bounds, int firstStart, int firstEnd) {
    int offset = offsets[firstRow];
    for (int index = 0; index < count; index++) {
      int start = (int) bounds[firstStart + index];
      int length = (int) bounds[firstEnd + index] - start;
      ensureCapacity(offset + length + COPY_STEP_BYTES);
      byte[] target = bytes;
      copyStep(source, start, target, offset);
      if (length > COPY_STEP_BYTES) {
        copyStep(source, start + COPY_STEP_BYTES, target, offset + COPY_STEP_BYTES);
        if (length > 2 * COPY_STEP_BYTES) {
          System.arraycopy(source, start, target, offset, length);
        }
      }
      offset += length;
      offsets[firstRow + index + 1] = offset;
    }
  }

  private static void copyStep(byte[] source, int start, byte[] target, int offset) {
    WORDS.set(target, offset, (long) WORDS.get(source, start));
    WORDS.set(target, offset + Long.BYTES, (long) WORDS.get(source, start + Long.BYTES));
  }

  void ensureCapacity(int byteCount) {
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
