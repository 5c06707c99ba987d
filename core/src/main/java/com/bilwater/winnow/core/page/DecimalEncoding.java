package com.bilwater.winnow.core.page;

import static com.bilwater.winnow.core.page.PageFormat.INT32;
import static com.bilwater.winnow.core.page.PageFormat.INT64;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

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

  /**
   * Smaller significands are converted as ints, because AVX2 has no conversion between longs and
   * doubles. A cast that saturates gives a larger one.
   */
  static final int NARROW_LIMIT = 1 << 30;

  private static final double MAX_SIGNIFICAND = 1e15;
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

  static double getScale(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns the result of {@link #areNarrow}, or false. */
  static boolean encodeValues(double[] values, int count, int exponent, long[] significands) {
    double scale = POWERS_OF_TEN[exponent];
    if (Math.abs(values[0] * scale) < NARROW_LIMIT) {
      roundToInts(values, count, scale, significands);
      if (areNarrow(significands, count)) {
        return true;
      }
    }
    roundToLongs(values, count, scale, significands);
    return false;
  }

  /** Returns whether no significand exceeds {@link #NARROW_LIMIT}. */
  static boolean areNarrow(long[] significands, int count) {
    long union = 0;
    for (int row = 0; row < count; row++) {
      union |= significands[row] + NARROW_LIMIT;
    }
    return Long.compareUnsigned(union, 2L * NARROW_LIMIT) < 0;
  }

  private static void roundToInts(double[] values, int count, double scale, long[] significands) {
    for (int row = 0; row < count; row++) {
      significands[row] = (int) Math.rint(values[row] * scale);
    }
  }

  private static void roundToLongs(double[] values, int count, double scale, long[] significands) {
    for (int row = 0; row < count; row++) {
      significands[row] = (long) Math.rint(values[row] * scale);
    }
  }

  /**
   * Lists the rows whose {@code decoded} value differs, and gives each the significand of a
   * neighbor, which keeps the range small.
   *
   * @return the number of rows written to {@code exceptionRows}
   */
  static int extractExceptions(
      double[] values, double[] decoded, int count, long[] significands, char[] exceptionRows) {
    if (Arrays.equals(values, 0, count, decoded, 0, count)) {
      return 0;
    }
    int exceptionCount = 0;
    int firstExactRow = 0;
    for (int row = 0; row < count; row++) {
      if (Double.compare(values[row], decoded[row]) != 0) {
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

  /** Is faster if the significands are known to be {@code narrow}. */
  static void decodeValues(
      long[] significands, int count, boolean narrow, int exponent, double[] values) {
    if (narrow) {
      divideInts(significands, count, POWERS_OF_TEN[exponent], values);
    } else {
      divideLongs(significands, count, POWERS_OF_TEN[exponent], values);
    }
  }

  /**
   * Corrects a product by its remainder, which is faster than dividing. Before it is rounded, the
   * result is within 2^-50 ulp of the quotient, and a quotient by 10^18 or less is at least 2^-43
   * ulp from the middle between two doubles. So the two round alike.
   */
  private static void divideInts(long[] significands, int count, double scale, double[] values) {
    double reciprocal = 1 / scale;
    double negatedScale = -scale;
    for (int row = 0; row < count; row++) {
      double significand = (int) significands[row];
      double estimate = significand * reciprocal;
      values[row] = Math.fma(Math.fma(estimate, negatedScale, significand), reciprocal, estimate);
    }
  }

  private static void divideLongs(long[] significands, int count, double scale, double[] values) {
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

  private static boolean isExact(double value, int exponent) {
    double significand = Math.rint(value * POWERS_OF_TEN[exponent]);
    return Math.abs(significand) < MAX_SIGNIFICAND
        && significand / POWERS_OF_TEN[exponent] == value;
  }
}
