package com.bilwater.winnow.formats.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Arithmetic on words of 8 characters, the first character in the lowest byte. */
final class DigitWords {
  static final long WORD_RADIX = 100_000_000;

  static final long ONES = 0x0101010101010101L;
  static final long LOW_BITS = 0x7f * ONES;

  private static final long CONTROL_BIAS = (0x7f - '\r') * ONES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private DigitWords() {}

  static long loadWord(byte[] bytes, int index) {
    return (long) WORDS.get(bytes, index);
  }

  /**
   * Returns the high bit of each control character, and of each byte that is in {@code delimiters}.
   */
  static long markSeparators(long word, long delimiters) {
    long ascii = word & LOW_BITS;
    return ~((((ascii ^ delimiters) + LOW_BITS) & (ascii + CONTROL_BIAS)) | word | LOW_BITS);
  }

  /** Replaces each ASCII digit by its value. */
  static long toDigits(long characters) {
    return characters ^ ('0' * ONES);
  }

  /** Returns the high bit of each byte above 9; a non-ASCII byte may also mark the next byte. */
  static long findNonDigits(long digits) {
    return ((digits + 0x76 * ONES) | digits) & (ONES << 7);
  }

  /** Converts 8 digit values to a number. */
  static long combineDigits(long digits) {
    long pairs = ((digits * (10 * 0x100 + 1)) >>> 8) & 0x00ff00ff00ff00ffL;
    long halves = ((pairs * (100 * 0x10000 + 1)) >>> 16) & 0x0000ffff0000ffffL;
    return (halves * (10_000 * 0x100000000L + 1)) >>> 32;
  }

  /** Converts 8 digit values, the units in the lowest byte, to a number. */
  static long combineReversedDigits(long digits) {
    long pairs = ((digits * (0x100 + 10)) >>> 8) & 0x00ff00ff00ff00ffL;
    long halves = ((pairs * (0x10000 + 100)) >>> 16) & 0x0000ffff0000ffffL;
    return (halves * (0x100000000L + 10_000)) >>> 32;
  }

  static long countBytes(long mask) {
    return ((mask & ONES) * ONES) >>> 56;
  }

  /** Returns 1 if the first character is a minus sign, and otherwise 0. */
  static long getSignLength(long characters) {
    return (((characters & 0xff) ^ '-') - 1) >>> 63;
  }
}
