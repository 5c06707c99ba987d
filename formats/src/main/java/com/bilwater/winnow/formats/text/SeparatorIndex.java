package com.bilwater.winnow.formats.text;

import static com.bilwater.winnow.formats.text.DigitWords.ONES;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The positions of the delimiters and control characters in a window of text. The bytes between two
 * consecutive separators are a slot.
 *
 * <p>The scan handles 8 bytes per step without a data-dependent branch: vectorized arithmetic gives
 * one bit per separator, and a table expands those bits to four 16-bit positions, stored as one
 * word.
 */
final class SeparatorIndex {
  static final int MAX_WINDOW_BYTES = 60 * 1024;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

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
  private long[] masks = new long[0];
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
      masks = new long[Math.ceilDiv(length, Long.BYTES)];
    }
    text = bytes;
    origin = start - 1;
    int wordCount = Math.ceilDiv(length, Long.BYTES);
    markSeparators(start, wordCount);
    int slotCount = expandMasks(wordCount);
    while (slotCount > 0 && getEnd(slotCount - 1) >= start + length) {
      slotCount--;
    }
    return slotCount;
  }

  private void markSeparators(int start, int wordCount) {
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      long word = loadWord(text, start + wordIndex * Long.BYTES);
      long ascii = word & LOW_BITS;
      long ordinary = (((ascii ^ delimiters) + LOW_BITS) & (ascii + CONTROL_BIAS)) | word;
      masks[wordIndex] = (~(ordinary | LOW_BITS) * GATHER_HIGH_BITS) >>> 56;
    }
  }

  private int expandMasks(int wordCount) {
    int output = Short.BYTES;
    long wordPositions = POSITION_ONES;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      int mask = (int) masks[wordIndex] & 0xff;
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

  /** Copies the bounds of {@code count} slots, and the word that ends with each one's separator. */
  void gatherTails(int slot, int stride, int count, long[] bounds, long[] words) {

    int base = origin + 1 - Long.BYTES;
    int position = slot * Short.BYTES;
    for (int row = 0; row < count; row++, position += stride * Short.BYTES) {
      int pair = (int) INTS.get(positions, position);
      bounds[row] = Integer.toUnsignedLong(pair);
      words[row] = loadWord(text, base + (pair >>> Short.SIZE));
    }
  }

  /** Copies the first word of each slot in {@code bounds}. */
  void gatherHeads(long[] bounds, int count, long[] words) {
    for (int row = 0; row < count; row++) {
      words[row] = loadWord(text, origin + 1 + ((int) bounds[row] & 0xffff));
    }
  }

  /** Copies the word that starts {@code distance} bytes before the end of each slot. */
  void gatherBeforeEnds(long[] bounds, int count, int distance, long[] words) {
    for (int row = 0; row < count; row++) {
      words[row] = loadWord(text, origin - distance + ((int) bounds[row] >>> Short.SIZE));
    }
  }

  static long getLength(long bounds) {
    return (bounds >>> Short.SIZE) - (bounds & 0xffff) - 1;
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
