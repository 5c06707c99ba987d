package com.bilwater.winnow.formats.schema;

import java.math.BigInteger;

/**
 * Divides a 64-bit mantissa by a power of ten, rounded to the nearest double.
 *
 * <p>Up to 2^53 both operands are exact doubles, so one division rounds correctly (Clinger). Larger
 * mantissas are multiplied by a truncated 64-bit reciprocal (the first step of Eisel-Lemire). The
 * upper word of that product is less than 2 below the exact one, which decides the rounding unless
 * the product is that close to a midpoint, as about 0.15% of random values are.
 */
public final class DecimalScaling {
  public static final int MAX_SCALE = 22;

  private static final int SIGNIFICAND_BITS = 53;
  private static final double[] POWERS_OF_TEN = new double[MAX_SCALE + 1];
  private static final long[] RECIPROCALS = new long[MAX_SCALE + 1];
  private static final int[] RECIPROCAL_SHIFTS = new int[MAX_SCALE + 1];

  static {
    for (int scale = 0; scale <= MAX_SCALE; scale++) {
      BigInteger power = BigInteger.TEN.pow(scale);
      POWERS_OF_TEN[scale] = power.doubleValue();
      RECIPROCAL_SHIFTS[scale] = Long.SIZE - 1 + power.subtract(BigInteger.ONE).bitLength();
      RECIPROCALS[scale] =
          BigInteger.ONE.shiftLeft(RECIPROCAL_SHIFTS[scale]).divide(power).longValue();
    }
  }

  private DecimalScaling() {}

  /** Returns {@code mantissa / 10^scale} for a mantissa of magnitude at most 2^53. */
  public static double scaleExactMantissa(long mantissa, int scale) {
    return (double) mantissa / POWERS_OF_TEN[scale];
  }

  /** Returns {@code mantissa / 10^scale} for an unsigned mantissa, or NaN if it is undecided. */
  public static double scaleLongMantissa(long mantissa, int scale) {
    int leadingZeros = Long.numberOfLeadingZeros(mantissa);
    long product = Math.unsignedMultiplyHigh(mantissa << leadingZeros, RECIPROCALS[scale]);
    int droppedBits = Long.SIZE - 1 - SIGNIFICAND_BITS + (int) (product >>> 63);
    long half = 1L << (droppedBits - 1);
    if (mantissa == 0 || (half - (product & (2 * half - 1))) >>> 1 == 0) {
      return mantissa >>> SIGNIFICAND_BITS == 0 ? scaleExactMantissa(mantissa, scale) : Double.NaN;
    }
    long significand = ((product >>> (droppedBits - 1)) + 1) >>> 1;
    long exponent = Long.SIZE + droppedBits - leadingZeros - (long) RECIPROCAL_SHIFTS[scale];
    // The leading bit of the significand adds 1 to the biased exponent.
    long biasedExponent = exponent + Double.MAX_EXPONENT + SIGNIFICAND_BITS - 2;
    return Double.longBitsToDouble((biasedExponent << (SIGNIFICAND_BITS - 1)) + significand);
  }
}
