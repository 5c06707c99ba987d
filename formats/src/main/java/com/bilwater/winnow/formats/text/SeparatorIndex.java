package com.bilwater.winnow.formats.text;

/**
 * One bit for each delimiter or control character in a window of text. Vectorized arithmetic sets
 * the bits at a fraction of the cost of scanning a long field by words.
 */
final class SeparatorIndex {
  /** The bitmap starts with a word of zeros, so that a word can be loaded before any position. */
  private static final int PADDING_BYTES = Long.BYTES;

  private static final int MIN_BITS_PER_LOAD = Long.SIZE - Byte.SIZE;

  private final long delimiters;
  private long[] masks = new long[0];
  private byte[] bitmap = new byte[0];
  private int firstPosition;
  private byte[] text = new byte[0];

  /** The words of a window that is not indexed yet; otherwise 0. */
  private int wordCount;

  SeparatorIndex(int delimiter) {
    delimiters = delimiter * DigitWords.ONES;
  }

  /** Selects {@code length} bytes of padded text, the first of which must be a separator. */
  void openWindow(byte[] bytes, int start, int length) {
    text = bytes;
    firstPosition = start - PADDING_BYTES * Long.BYTES;
    wordCount = Math.ceilDiv(length, Long.BYTES) + PADDING_BYTES;
  }

  /** Indexes the window, unless that was done. A window of numbers never needs it. */
  void indexWindow() {
    if (masks.length < wordCount) {
      masks = new long[wordCount];
      bitmap = new byte[wordCount];
    }
    markSeparators(text, firstPosition, wordCount, delimiters, masks);
    LineIndex.narrowMasks(masks, wordCount, bitmap);
    wordCount = 0;
  }

  private static void markSeparators(
      byte[] text, int start, int wordCount, long delimiters, long[] masks) {
    for (int index = PADDING_BYTES; index < wordCount; index++) {
      masks[index] =
          LineIndex.gatherHighBits(
              DigitWords.markSeparators(
                  DigitWords.loadWord(text, start + index * Long.BYTES), delimiters));
    }
  }

  /** Returns the index in the text of the last separator before {@code end}, which must exist. */
  int findSeparator(int end) {
    for (int last = end - 1; ; last -= MIN_BITS_PER_LOAD) {
      int bit = last - firstPosition;
      long bits = DigitWords.loadWord(bitmap, (bit >>> 3) - (Long.BYTES - 1)) << (~bit & 7);
      if (bits != 0) {
        return last - Long.numberOfLeadingZeros(bits);
      }
    }
  }
}
