package com.bilwater.winnow.core.page;

import static com.bilwater.winnow.core.page.PageFormat.INT64;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs integers at a fixed width, as planes: the lowest byte of every value, then the next byte of
 * every value, and last the remaining 1 to 7 bits of every value.
 *
 * <p>A plane is a plain loop between a long array and a byte array, which the JIT compiler
 * vectorizes. The last plane is compacted eight values at a time within a word, by a vectorized
 * loop and a scalar copy. Not thread-safe.
 */
final class BitPacker {
  /** Wider values are stored unchanged, which is much faster and at most 12% larger. */
  private static final int MAX_PACKED_WIDTH = 56;

  /** The first planes are unpacked in one pass over the values. */
  private static final int FUSED_PLANE_COUNT = 3;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[][] planes = new byte[FUSED_PLANE_COUNT][PageEncoder.MAX_ROW_COUNT];
  private final byte[] compactBytes = new byte[PageEncoder.MAX_ROW_COUNT];

  /** Returns the supported width that holds the unsigned {@code maxValue}. */
  static int getBitWidth(long maxValue) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(maxValue);
    return width > MAX_PACKED_WIDTH ? Long.SIZE : width;
  }

  static int getPackedBytes(int count, int bitWidth) {
    return Math.ceilDiv(count * bitWidth, Byte.SIZE);
  }

  /** Packs {@code (value - base) >>> shift} of {@code count} values into {@code target}. */
  void packValues(ColumnHeader header, long[] values, int count, MemorySegment target) {
    int width = header.bitWidth();
    if (width == Long.SIZE) {
      MemorySegment.copy(values, 0, target, INT64, 0, count);
      return;
    }
    byte[] plane = planes[0];
    for (int bit = 0; bit < width; bit += Byte.SIZE) {
      int planeWidth = Math.min(Byte.SIZE, width - bit);
      extractPlane(values, count, header.base(), header.shift() + bit, plane);
      byte[] bytes = planeWidth == Byte.SIZE ? plane : compactPlane(plane, count, planeWidth);
      long offset = getPackedBytes(count, bit);
      MemorySegment.copy(bytes, 0, target, JAVA_BYTE, offset, getPackedBytes(count, planeWidth));
    }
  }

  /**
   * Sets {@code values} to {@code base + (packed << shift)} for {@code count} of the {@code
   * totalCount} values in {@code source}, from {@code firstRow} on.
   */
  void unpackValues(
      ColumnHeader header,
      MemorySegment source,
      int totalCount,
      int firstRow,
      int count,
      long[] values) {
    int width = header.bitWidth();
    if (width == Long.SIZE) {
      MemorySegment.copy(source, INT64, (long) firstRow * Long.BYTES, values, 0, count);
      return;
    }
    int planeCount = Math.ceilDiv(width, Byte.SIZE);
    int fusedCount = planeCount < FUSED_PLANE_COUNT ? 0 : FUSED_PLANE_COUNT;
    if (fusedCount == 0) {
      Arrays.fill(values, 0, count, header.base());
    }
    for (int index = 0; index < planeCount; index++) {
      byte[] plane = planes[index % FUSED_PLANE_COUNT];
      int bit = index * Byte.SIZE;
      long offset = getPackedBytes(totalCount, bit);
      if (width - bit >= Byte.SIZE) {
        MemorySegment.copy(source, JAVA_BYTE, offset + firstRow, plane, 0, count);
      } else {
        readCompactPlane(source, offset, firstRow, count, width - bit, plane);
      }
      if (index >= fusedCount) {
        addPlane(plane, count, header.shift() + bit, values);
      } else if (index == fusedCount - 1) {
        joinPlanes(planes[0], planes[1], planes[2], count, header.base(), header.shift(), values);
      }
    }
  }

  private static void joinPlanes(
      byte[] low, byte[] middle, byte[] high, int count, long base, int shift, long[] values) {
    for (int index = 0; index < count; index++) {
      // Every plane is shifted, for the reason given in addPlane.
      long packed =
          (((long) low[index] << 8) & 0xff00)
              | (((long) middle[index] << 16) & 0xff0000)
              | (((long) high[index] << 24) & 0xff000000L);
      values[index] = base + ((packed >>> 8) << shift);
    }
  }

  private static void extractPlane(long[] values, int count, long base, int shift, byte[] plane) {
    for (int index = 0; index < count; index++) {
      plane[index] = (byte) ((values[index] - base) >>> shift);
    }
  }

  private static void addPlane(byte[] plane, int count, int shift, long[] values) {
    // JDK 25 does not vectorize an unsigned byte load, so the mask follows the shift.
    long mask = 0xffL << shift;
    for (int index = 0; index < count; index++) {
      values[index] += ((long) plane[index] << shift) & mask;
    }
  }

  private byte[] compactPlane(byte[] plane, int count, int width) {
    int wordCount = Math.ceilDiv(count, Long.BYTES);
    Arrays.fill(plane, count, wordCount * Long.BYTES, (byte) 0);
    compactWords(plane, wordCount, width);
    moveWords(plane, Long.BYTES, compactBytes, width, wordCount);
    return compactBytes;
  }

  private static void moveWords(
      byte[] source, int sourceStride, byte[] target, int targetStride, int count) {
    for (int index = 0; index < count; index++) {
      WORDS.set(target, index * targetStride, (long) WORDS.get(source, index * sourceStride));
    }
  }

  /** Joins neighboring bytes of each word, then neighboring pairs, then the two halves. */
  private static void compactWords(byte[] plane, int wordCount, int width) {
    for (int index = 0; index < wordCount; index++) {
      long word = (long) WORDS.get(plane, index * Long.BYTES);
      word = (word & 0x00ff00ff00ff00ffL) | ((word & 0xff00ff00ff00ff00L) >>> (8 - width));
      word = (word & 0x0000ffff0000ffffL) | ((word & 0xffff0000ffff0000L) >>> (16 - 2 * width));
      word = (word & 0x00000000ffffffffL) | ((word & 0xffffffff00000000L) >>> (32 - 4 * width));
      WORDS.set(plane, index * Long.BYTES, word);
    }
  }

  private void readCompactPlane(
      MemorySegment source, long offset, int firstRow, int count, int width, byte[] plane) {
    int precedingCount = firstRow % Long.BYTES;
    long start = offset + getPackedBytes(firstRow - precedingCount, width);
    int byteCount = getPackedBytes(precedingCount + count, width);
    MemorySegment.copy(source, JAVA_BYTE, start, compactBytes, 0, byteCount);
    int wordCount = Math.ceilDiv(precedingCount + count, Long.BYTES);
    moveWords(compactBytes, width, plane, Long.BYTES, wordCount);
    expandWords(plane, wordCount, width);
    if (precedingCount > 0) {
      System.arraycopy(plane, precedingCount, plane, 0, count);
    }
  }

  /** Inverts {@link #compactWords}. */
  private static void expandWords(byte[] plane, int wordCount, int width) {
    long halfMask = (1L << (4 * width)) - 1;
    long pairMask = ((1L << (2 * width)) - 1) * 0x0000000100000001L;
    long byteMask = ((1L << width) - 1) * 0x0001000100010001L;
    for (int index = 0; index < wordCount; index++) {
      long word = (long) WORDS.get(plane, index * Long.BYTES);
      word = (word & halfMask) | (((word >>> (4 * width)) & halfMask) << 32);
      word = (word & pairMask) | (((word >>> (2 * width)) & pairMask) << 16);
      word = (word & byteMask) | (((word >>> width) & byteMask) << 8);
      WORDS.set(plane, index * Long.BYTES, word);
    }
  }
}
