package com.bilwater.winnow.core.page;

import static com.bilwater.winnow.core.page.PageFormat.INT32;
import static com.bilwater.winnow.core.page.PageFormat.INT64;

import java.lang.foreign.MemorySegment;

/**
 * Represents doubles that were parsed from decimal text as {@code significand / 10^exponent}, after
 * ALP (Afroozeh, Kuffo, Boncz 2023).
 *
 * <p>Both operands are exact and IEEE 754 division is correctly rounded, so the quotient equals the
 * parsed value for every decimal of up to 15 digits. The encoder still compares the bits of every
 * quotient, and stores values that differ as exceptions, so the encoding is lossless for any input.
 */
final class DecimalEncoding {
  /** The exponent of a column that is not decimal. */
  static final int NO_EXPONENT = 0xff;

  /** An exception is a 32-bit row index and the 64 bits of the value. Rows ascend. */
  static final int EXCEPTION_BYTES = 12;

  private static final double[] POWERS_OF_TEN = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16,
    1e17, 1e18
  };

  /** Adding this to a magnitude below 2^51 leaves the rounded integer in the low bits. */
  private static final double ROUNDING_BIAS = 0x1.8p52;

  private static final long ROUNDING_BIAS_BITS = Double.doubleToRawLongBits(ROUNDING_BIAS);
  private static final int SAMPLE_SIZE = 16;
  private static final int MAX_SAMPLE_EXCEPTIONS = 3;

  private DecimalEncoding() {}

  /** Returns the smallest exponent that represents most of a sample, or {@link #NO_EXPONENT}. */
  static int chooseExponent(double[] values, int count) {
    int exponent = 0;
    int exceptionCount = 0;
    int stride = Math.ceilDiv(count, SAMPLE_SIZE);
    for (int row = 0; row < count; row += stride) {
      int candidate = exponent;
      while (candidate < POWERS_OF_TEN.length && !isExact(values[row], candidate)) {
        candidate++;
      }
      if (candidate < POWERS_OF_TEN.length) {
        exponent = candidate;
      } else if (++exceptionCount > MAX_SAMPLE_EXCEPTIONS) {
        return NO_EXPONENT;
      }
    }
    return exponent;
  }

  /**
   * Computes the significands. An exception gets that of a neighbor, which keeps the range small.
   *
   * @return the number of rows written to {@code exceptionRows}
   */
  static int encodeValues(
      double[] values, int count, int exponent, long[] significands, char[] exceptionRows) {
    double scale = POWERS_OF_TEN[exponent];
    if (computeSignificands(values, count, scale, significands)) {
      return 0;
    }
    int exceptionCount = 0;
    int firstExactRow = 0;
    for (int row = 0; row < count; row++) {
      if (getDifferingBits(values[row], significands[row], scale) != 0) {
        exceptionRows[exceptionCount++] = (char) row;
        firstExactRow += row == firstExactRow ? 1 : 0;
      }
    }
    for (int index = 0; index < exceptionCount && firstExactRow < count; index++) {
      int row = exceptionRows[index];
      significands[row] = significands[Math.max(row - 1, firstExactRow)];
    }
    return exceptionCount;
  }

  static void writeExceptions(
      double[] values, char[] exceptionRows, int count, MemorySegment target, long offset) {
    for (int index = 0; index < count; index++) {
      long position = offset + (long) index * EXCEPTION_BYTES;
      int row = exceptionRows[index];
      target.set(INT32, position, row);
      target.set(INT64, position + Integer.BYTES, Double.doubleToRawLongBits(values[row]));
    }
  }

  static void decodeValues(long[] significands, int count, int exponent, double[] values) {
    double scale = POWERS_OF_TEN[exponent];
    for (int row = 0; row < count; row++) {
      values[row] = (double) significands[row] / scale;
    }
  }

  /** Overwrites the exceptions among {@code count} decoded rows that start at {@code firstRow}. */
  static void applyExceptions(MemorySegment exceptions, int firstRow, int count, double[] values) {
    for (long position = 0; position < exceptions.byteSize(); position += EXCEPTION_BYTES) {
      int index = exceptions.get(INT32, position) - firstRow;
      if (index >= count) {
        return;
      }
      if (index >= 0) {
        values[index] = Double.longBitsToDouble(exceptions.get(INT64, position + Integer.BYTES));
      }
    }
  }

  /** Returns whether every value is exact. The loop has no branch, so that it is vectorized. */
  private static boolean computeSignificands(
      double[] values, int count, double scale, long[] significands) {
    long differingBits = 0;
    for (int row = 0; row < count; row++) {
      long significand = computeSignificand(values[row], scale);
      significands[row] = significand;
      differingBits |= getDifferingBits(values[row], significand, scale);
    }
    return differingBits == 0;
  }

  private static boolean isExact(double value, int exponent) {
    double scale = POWERS_OF_TEN[exponent];
    return getDifferingBits(value, computeSignificand(value, scale), scale) == 0;
  }

  private static long computeSignificand(double value, double scale) {
    return Double.doubleToRawLongBits(value * scale + ROUNDING_BIAS) - ROUNDING_BIAS_BITS;
  }

  private static long getDifferingBits(double value, long significand, double scale) {
    return Double.doubleToRawLongBits((double) significand / scale)
        ^ Double.doubleToRawLongBits(value);
  }
}
