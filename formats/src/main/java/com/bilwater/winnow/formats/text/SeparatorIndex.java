package com.bilwater.winnow.formats.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The positions of the delimiters and control characters in a window of text. The bytes between two
 * consecutive separators are a slot.
 *
 * <p>The scan handles 8 bytes per step without a data-dependent branch: word arithmetic gives one
 * bit per separator, and a table expands those bits to four 16-bit positions, stored as one word.
 */
final class SeparatorIndex {
  static final int MAX_WINDOW_BYTES = 60 * 1024;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long LOW_BITS = 0x7f * ONES;
  private static final long CONTROL_BIAS = (0x7f - '\r') * ONES;
  private static final long GATHER_HIGH_BITS = 0x0002040810204081L;
  private static final long POSITION_ONES = 0x0001000100010001L;

  /** For each 8-bit mask, its first four set bits; at index 256 + mask, the other four. */
  private static final long[] BIT_POSITIONS = new long[512];

  static {
    for (int mask = 0; mask < 256; mask++) {
      int count = 0;
      for (int bits = mask; bits != 0; bits &= bits - 1) {
        BIT_POSITIONS[count / 4 * 256 + mask] |=
            (long) Integer.numberOfTrailingZeros(bits) << (count % 4 * Short.SIZE);
        count++;
      }
    }
  }

  private final long delimiters;
  private byte[] positions = new byte[0];
  private byte[] text = new byte[0];
  private int origin;

  SeparatorIndex(int delimiter) {
    delimiters = delimiter * ONES;
  }

  static long loadWord(byte[] bytes, int index) {
    return (long) WORDS.get(bytes, index);
  }

  /** Indexes {@code length} bytes of padded text, and returns the count of complete slots. */
  int indexWindow(byte[] bytes, int start, int length) {
    int requiredBytes = Short.BYTES * (length + LineBuffer.PADDING_BYTES + 2);
    if (positions.length < requiredBytes) {
      positions = new byte[requiredBytes];
    }
    text = bytes;
    origin = start - 1;
    int slotCount =
        findSeparators(bytes, start, (length + Long.BYTES - 1) / Long.BYTES, delimiters, positions);
    while (slotCount > 0 && getEnd(slotCount - 1) >= start + length) {
      slotCount--;
    }
    return slotCount;
  }

  private static int findSeparators(
      byte[] bytes, int start, int wordCount, long delimiters, byte[] positions) {
    int output = Short.BYTES;
    long wordPositions = POSITION_ONES;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      long word = loadWord(bytes, start + wordIndex * Long.BYTES);
      long ascii = word & LOW_BITS;
      long ordinary = (((ascii ^ delimiters) + LOW_BITS) & (ascii + CONTROL_BIAS)) | word;
      int mask = (int) ((~(ordinary | LOW_BITS) * GATHER_HIGH_BITS) >>> 56);
      int count = Integer.bitCount(mask);
      WORDS.set(positions, output, BIT_POSITIONS[mask] + wordPositions);
      if (count > 4) {
        WORDS.set(positions, output + Long.BYTES, BIT_POSITIONS[256 + mask] + wordPositions);
      }
      output += count * Short.BYTES;
      wordPositions += Long.BYTES * POSITION_ONES;
    }
    return output / Short.BYTES - 1;
  }

  byte[] getText() {
    return text;
  }

  /** Returns the index in the text of the first byte of {@code slot}. */
  int getStart(int slot) {
    return origin + 1 + ((int) INTS.get(positions, slot * Short.BYTES) & 0xffff);
  }

  /** Returns the index in the text of the separator that ends {@code slot}. */
  int getEnd(int slot) {
    return origin + ((int) INTS.get(positions, slot * Short.BYTES) >>> Short.SIZE);
  }
}
