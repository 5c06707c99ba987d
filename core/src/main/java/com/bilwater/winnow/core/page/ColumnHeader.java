package com.bilwater.winnow.core.page;

import static com.bilwater.winnow.core.page.PageFormat.INT64;

import java.lang.foreign.MemorySegment;

/**
 * Describes one column of a page. Every column is a sequence of integers: the values, the decimal
 * significands, the IEEE 754 bits or the string lengths. Integer {@code i} is {@code base +
 * (packed[i] << shift)}, plus integer {@code i - 1} in a delta column.
 *
 * @param typeIndex the ordinal of the column type
 * @param bitWidth bits per packed value: 0 to 56, or 64 for integers stored unchanged
 * @param exponent the decimal digits after the point, or {@link DecimalEncoding#NO_EXPONENT}
 * @param extraBytes the size of the decimal exceptions or string bytes after the packed values
 * @param initialValue the integer that precedes the first one of a delta column
 */
record ColumnHeader(
    int typeIndex,
    boolean delta,
    int bitWidth,
    int shift,
    int exponent,
    int extraBytes,
    long base,
    long initialValue) {
  static final int BYTES = 24;

  private static final int DELTA_FLAG = 0x80;

  static ColumnHeader readFrom(MemorySegment source, long offset) {
    long word = source.get(INT64, offset);
    return new ColumnHeader(
        (int) word & (DELTA_FLAG - 1),
        (word & DELTA_FLAG) != 0,
        (int) (word >>> 8) & 0xff,
        (int) (word >>> 16) & 0xff,
        (int) (word >>> 24) & 0xff,
        (int) (word >>> 32),
        source.get(INT64, offset + 8),
        source.get(INT64, offset + 16));
  }

  void writeTo(MemorySegment target, long offset) {
    int low = typeIndex | (delta ? DELTA_FLAG : 0) | (bitWidth << 8) | (shift << 16);
    target.set(INT64, offset, low | ((long) exponent << 24) | ((long) extraBytes << 32));
    target.set(INT64, offset + 8, base);
    target.set(INT64, offset + 16, initialValue);
  }

  /** Returns the offset of the extra bytes from the start of the column. */
  int getExtraOffset(int rowCount) {
    return BYTES + BitPacker.getPackedBytes(rowCount, bitWidth);
  }

  int getColumnBytes(int rowCount) {
    return getExtraOffset(rowCount) + extraBytes;
  }
}
