package com.bilwater.winnow.formats.text;

import static com.bilwater.winnow.formats.text.DigitWords.LOW_BITS;
import static com.bilwater.winnow.formats.text.DigitWords.ONES;
import static com.bilwater.winnow.formats.text.DigitWords.loadWord;

/**
 * The line ends in a window of text. Vectorized arithmetic gives one bit per byte, and each word of
 * bits is expanded to positions without an unpredictable branch.
 */
final class LineIndex {
  static final int MAX_WINDOW_BYTES = 60 * 1024;

  /** A window of very short lines is indexed only in part. */
  private static final int MAX_LINE_COUNT = 2048;

  private static final long GATHER_HIGH_BITS = 0x0002040810204081L;

  private long[] masks = new long[0];
  private byte[] bitmap = new byte[0];
  private long[] lineEnds = new long[1];

  /** Indexes {@code length} bytes of padded text, and returns the count of complete lines. */
  int indexWindow(byte[] text, int start, int length, byte terminator) {
    int wordCount = Math.ceilDiv(length, Long.SIZE) * Long.BYTES;
    if (masks.length < wordCount) {
      masks = new long[wordCount];
      bitmap = new byte[wordCount];
      lineEnds = new long[Math.min(MAX_LINE_COUNT, wordCount * Long.BYTES) + Long.SIZE + 1];
    }
    markTerminators(text, start, wordCount, terminator * ONES, masks);
    narrowMasks(masks, wordCount, bitmap);
    lineEnds[0] = start;
    int lineCount = expandBitmap(bitmap, wordCount, start + 1, lineEnds);
    while (lineEnds[lineCount] > start + length) {
      lineCount--;
    }
    return lineCount;
  }

  /** Returns the index in the text at which {@code line} starts, or the previous one ends. */
  int getLineStart(int line) {
    return (int) lineEnds[line];
  }

  /** Copies the index after the terminator of {@code count} lines. */
  void copyLineEnds(int firstLine, int count, long[] target) {
    System.arraycopy(lineEnds, firstLine + 1, target, 0, count);
  }

  private static void markTerminators(
      byte[] text, int start, int wordCount, long terminators, long[] masks) {
    for (int index = 0; index < wordCount; index++) {
      long differences = loadWord(text, start + index * Long.BYTES) ^ terminators;
      long matches = ~(((differences & LOW_BITS) + LOW_BITS) | differences | LOW_BITS);
      masks[index] = gatherHighBits(matches);
    }
  }

  /** Returns one bit for each byte of {@code matches}, whose other bits are 0. */
  static long gatherHighBits(long matches) {
    return (matches * GATHER_HIGH_BITS) >>> 56;
  }

  static void narrowMasks(long[] masks, int count, byte[] bitmap) {
    for (int index = 0; index < count; index++) {
      bitmap[index] = (byte) masks[index];
    }
  }

  /** Stores as many positions per word as the fullest word so far; the surplus is overwritten. */
  private static int expandBitmap(byte[] bitmap, int byteCount, long base, long[] positions) {
    int output = 1;
    int maxCount = 0;
    for (int index = 0; index < byteCount && output <= MAX_LINE_COUNT; index += Long.BYTES) {
      long bits = loadWord(bitmap, index);
      int count = Long.bitCount(bits);
      maxCount = Math.max(maxCount, count);
      bits = storeTwoPositions(bits, base, positions, output);
      if (maxCount > 2) {
        bits = storeTwoPositions(bits, base, positions, output + 2);
        if (maxCount > 4) {
          bits = storeTwoPositions(bits, base, positions, output + 4);
          for (int next = output + 6; bits != 0; next += 2) {
            bits = storeTwoPositions(bits, base, positions, next);
          }
        }
      }
      output += count;
      base += Long.SIZE;
    }
    return output - 1;
  }

  /** Returns {@code bits} without its two lowest set bits. */
  private static long storeTwoPositions(long bits, long base, long[] positions, int index) {
    long remainingBits = bits & (bits - 1);
    positions[index] = base + Long.numberOfTrailingZeros(bits);
    positions[index + 1] = base + Long.numberOfTrailingZeros(remainingBits);
    return remainingBits & (remainingBits - 1);
  }
}
