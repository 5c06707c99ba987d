package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.DecimalScaling;

/**
 * Parses the plain numbers of one column of an indexed window, 8 digits per word operation.
 *
 * <p>Each kernel stores slots {@code slot, slot + stride, ...} in {@code values[startRow, endRow)}
 * and returns the first row that it cannot parse or whose slot does not end with {@code
 * terminator}. The field bounds come from the index, so iterations are independent and overlap in
 * the CPU. The kernels are small and independent of the schema, so each is compiled once, early.
 */
final class NumberKernels {
  private static final long ONES = 0x0101010101010101L;
  private static final long ASCII_ZEROS = '0' * ONES;
  private static final long WORD_RADIX = 100_000_000;
  private static final int MAX_INTEGER_DIGITS = 19;
  private static final long[] POWERS_OF_TEN = new long[DecimalScaling.MAX_SCALE + 1];

  /** At index 16 + n, the mask of the last n bytes of a word, with n clamped to [0, 8]. */
  private static final long[] SUFFIX_MASKS = new long[64];

  static {
    // Powers above 10^18 overflow, and are only multiplied by zero.
    POWERS_OF_TEN[0] = 1;
    for (int scale = 1; scale < POWERS_OF_TEN.length; scale++) {
      POWERS_OF_TEN[scale] = 10 * POWERS_OF_TEN[scale - 1];
    }
    for (int index = 17; index < SUFFIX_MASKS.length; index++) {
      SUFFIX_MASKS[index] = -1L << (Byte.SIZE * Math.max(0, 24 - index));
    }
  }

  private NumberKernels() {}

  /** Parses unsigned integers of at most 8 digits. */
  static int parseShortIntegers(
      SeparatorIndex index,
      int slot,
      int stride,
      byte terminator,
      long[] values,
      int startRow,
      int endRow) {
    byte[] text = index.getText();
    for (int row = startRow; row < endRow; row++, slot += stride) {
      int end = index.getEnd(slot);
      int length = end - index.getStart(slot);
      long digits = loadDigits(text, end) & (-1L << (-Byte.SIZE * length));
      if ((findNonDigits(digits) | ((length - 1) >>> 3) | (text[end] ^ terminator)) != 0) {
        return row;
      }
      values[row] = combineDigits(digits);
    }
    return endRow;
  }

  /** Parses integers of at most 19 digits with an optional minus sign. */
  static int parseLongIntegers(
      SeparatorIndex index,
      int slot,
      int stride,
      byte terminator,
      long[] values,
      int startRow,
      int endRow) {
    byte[] text = index.getText();
    for (int row = startRow; row < endRow; row++, slot += stride) {
      int start = index.getStart(slot);
      int end = index.getEnd(slot);
      int signLength = getSignLength(text[start]);
      int digitCount = end - start - signLength;
      if (digitCount < 1 || digitCount > MAX_INTEGER_DIGITS || text[end] != terminator) {
        return row;
      }
      long magnitude = parseDigits(text, end, digitCount);
      if (magnitude < 0) {
        return row;
      }
      values[row] = applySign(magnitude, signLength);
    }
    return endRow;
  }

  /** Parses decimals of at most 8 bytes after an optional minus sign. */
  static int parseShortDecimals(
      SeparatorIndex index,
      int slot,
      int stride,
      byte terminator,
      byte decimalPoint,
      double[] values,
      int startRow,
      int endRow) {
    byte[] text = index.getText();
    for (int row = startRow; row < endRow; row++, slot += stride) {
      int start = index.getStart(slot);
      int end = index.getEnd(slot);
      int signLength = getSignLength(text[start]);
      int length = end - start - signLength;
      long word = loadDigits(text, end) & (-1L << (-Byte.SIZE * length));
      long pointBit = findNonDigits(word) >>> 7;
      int pointCount = Long.bitCount(pointBit);
      long digits = word ^ (pointBit * (decimalPoint ^ '0'));
      int defects =
          (((length - 1) | (length - 1 - pointCount)) >>> 3)
              | (pointCount >>> 1)
              | (text[end] ^ terminator);
      if (((digits & (pointBit * 0xff)) | defects) != 0) {
        return row;
      }
      // Moves the integer digits up by one byte, over the point.
      long mantissa = combineDigits(digits + (digits & (pointBit - pointCount)) * 0xff);
      int scale = (Long.numberOfLeadingZeros(pointBit) >>> 3) & 7;
      values[row] = DecimalScaling.scaleExactMantissa(applySign(mantissa, signLength), scale);
    }
    return endRow;
  }

  /** Parses decimals of at most 8 integer digits and 18 significant digits, without an exponent. */
  static int parseLongDecimals(
      SeparatorIndex index,
      int slot,
      int stride,
      byte terminator,
      byte decimalPoint,
      double[] values,
      int startRow,
      int endRow) {
    byte[] text = index.getText();
    for (int row = startRow; row < endRow; row++, slot += stride) {
      int start = index.getStart(slot);
      int end = index.getEnd(slot);
      int signLength = getSignLength(text[start]);
      long head = loadDigits(text, start + signLength + Long.BYTES);
      int integerLength = Long.numberOfTrailingZeros(findNonDigits(head)) >>> 3;
      int point = start + signLength + integerLength;
      int scale = Math.max(0, end - point - 1);
      if (text[end] != terminator
          || (text[point] ^ decimalPoint) * (end - point) != 0
          || integerLength + scale == 0) {
        return row;
      }
      long integerPart =
          combineDigits((head << (-Byte.SIZE * integerLength)) & SUFFIX_MASKS[16 + integerLength]);
      if (scale <= Long.BYTES && integerLength + scale < 2 * Long.BYTES) {
        long fraction = loadDigits(text, end) & SUFFIX_MASKS[16 + scale];
        if (findNonDigits(fraction) != 0) {
          return row;
        }
        long mantissa = integerPart * POWERS_OF_TEN[scale] + combineDigits(fraction);
        values[row] = DecimalScaling.scaleExactMantissa(applySign(mantissa, signLength), scale);
        continue;
      }
      if (scale > DecimalScaling.MAX_SCALE
          || (integerLength + scale >= MAX_INTEGER_DIGITS && integerPart != 0)) {
        return row;
      }
      long fraction = parseDigits(text, end, scale);
      double magnitude =
          DecimalScaling.scaleLongMantissa(integerPart * POWERS_OF_TEN[scale] + fraction, scale);
      if (fraction < 0 || Double.isNaN(magnitude)) {
        return row;
      }
      values[row] = magnitude * (1 - 2 * signLength) + 0.0;
    }
    return endRow;
  }

  /**
   * Parses at most 24 digits before {@code end}; negative if they are invalid or exceed 63 bits.
   */
  private static long parseDigits(byte[] text, int end, int digitCount) {
    long low = loadDigits(text, end) & SUFFIX_MASKS[(digitCount & 31) + 16];
    long middle = loadDigits(text, end - Long.BYTES) & SUFFIX_MASKS[(digitCount & 31) + 8];
    long high = loadDigits(text, end - 2 * Long.BYTES) & SUFFIX_MASKS[digitCount & 31];
    long highValue = combineDigits(high);
    if ((findNonDigits(low) | findNonDigits(middle) | findNonDigits(high) | (highValue >>> 10))
        != 0) {
      return -1;
    }
    return (highValue * WORD_RADIX + combineDigits(middle)) * WORD_RADIX + combineDigits(low);
  }

  /** Loads the 8 bytes before {@code end}, with each ASCII digit replaced by its value. */
  private static long loadDigits(byte[] text, int end) {
    return SeparatorIndex.loadWord(text, end - Long.BYTES) ^ ASCII_ZEROS;
  }

  /** Returns the high bit of each byte above 9; a non-ASCII byte may also mark the next byte. */
  private static long findNonDigits(long digits) {
    return ((digits + 0x76 * ONES) | digits) & (ONES << 7);
  }

  /** Converts 8 digit values, the first in the lowest byte, to a number. */
  private static long combineDigits(long digits) {
    long pairs = ((digits * (10 * 0x100 + 1)) >>> 8) & 0x00ff00ff00ff00ffL;
    long halves = ((pairs * (100 * 0x10000 + 1)) >>> 16) & 0x0000ffff0000ffffL;
    return (halves * (10_000 * 0x100000000L + 1)) >>> 32;
  }

  /** Returns 1 for a minus sign and otherwise 0, without a branch. */
  private static int getSignLength(byte first) {
    return (((first & 0xff) ^ '-') - 1) >>> 31;
  }

  private static long applySign(long magnitude, int signLength) {
    return (magnitude ^ -signLength) + signLength;
  }
}
