package com.bilwater.winnow.core.page;

import static com.bilwater.winnow.core.page.PageFormat.INT64;

import java.lang.foreign.MemorySegment;

/**
 * Packs integers at a fixed width, least significant bit first. Each value costs one unaligned word
 * access and no branch, so up to 8 bytes after the packed values are read or overwritten.
 */
final class BitPacking {
  /** The widest value that fits one word at any bit offset within a byte. */
  private static final int MAX_PACKED_WIDTH = 56;

  private BitPacking() {}

  /** Returns the supported width that holds the unsigned {@code maxValue}. */
  static int getBitWidth(long maxValue) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(maxValue);
    return width > MAX_PACKED_WIDTH ? Long.SIZE : width;
  }

  /** Packs {@code (value - base) >>> shift} of {@code count} values at {@code offset}. */
  static void packValues(
      ColumnHeader header, long[] values, int count, MemorySegment target, long offset) {
    int width = header.bitWidth();
    if (width == Long.SIZE) {
      MemorySegment.copy(values, 0, target, INT64, offset, count);
      return;
    }
    long base = header.base();
    int shift = header.shift();
    long bitOffset = offset * Byte.SIZE;
    long word = 0;
    for (int index = 0; index < count; index++) {
      int usedBits = (int) bitOffset & 7;
      word |= ((values[index] - base) >>> shift) << usedBits;
      target.set(INT64, bitOffset >>> 3, word);
      word >>>= (usedBits + width) & ~7;
      bitOffset += width;
    }
  }

  /** Sets {@code values} to {@code base + (packed << shift)} of rows from {@code firstRow} on. */
  static void unpackValues(
      ColumnHeader header,
      MemorySegment source,
      long offset,
      int firstRow,
      int count,
      long[] values) {
    int width = header.bitWidth();
    if (width == Long.SIZE) {
      MemorySegment.copy(source, INT64, offset + (long) firstRow * Long.BYTES, values, 0, count);
      return;
    }
    long base = header.base();
    int shift = header.shift();
    long mask = (1L << width) - 1;
    long bitOffset = offset * Byte.SIZE + (long) firstRow * width;
    for (int index = 0; index < count; index++) {
      long word = source.get(INT64, bitOffset >>> 3) >>> (bitOffset & 7);
      values[index] = base + ((word & mask) << shift);
      bitOffset += width;
    }
  }
}
