package com.bilwater.winnow.algorithms.graph;

import java.math.BigInteger;

/**
 * The exact sum of finite doubles, rounded once, so it does not depend on their order.
 *
 * <p>The sum is a fixed-point number in units of 2^-1074, held in signed base-2^32 digits whose
 * carries are deferred.
 */
public final class WeightSum {
  private static final int DIGIT_BITS = 32;
  private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
  private static final int FRACTION_BITS = 52;
  private static final int MAX_DEFERRED_ADDITIONS = 1 << 29;

  private final long[] digits = new long[68];
  private int deferredAdditions;

  public void addWeight(double weight) {
    long bits = Double.doubleToRawLongBits(weight);
    int exponent = (int) (bits >>> FRACTION_BITS) & 0x7ff;
    long significand =
        (bits & ((1L << FRACTION_BITS) - 1)) | (exponent == 0 ? 0 : 1L << FRACTION_BITS);
    int position = Math.max(0, exponent - 1);
    int digit = position / DIGIT_BITS;
    int shift = position % DIGIT_BITS;
    long sign = (bits >> 63) | 1;
    long upperBits = significand >>> (DIGIT_BITS - shift);
    digits[digit] += sign * ((significand << shift) & DIGIT_MASK);
    digits[digit + 1] += sign * (upperBits & DIGIT_MASK);
    digits[digit + 2] += sign * (upperBits >>> DIGIT_BITS);
    if (++deferredAdditions == MAX_DEFERRED_ADDITIONS) {
      propagateCarries();
    }
  }

  private void propagateCarries() {
    for (int digit = 0; digit < digits.length - 1; digit++) {
      digits[digit + 1] += digits[digit] >> DIGIT_BITS;
      digits[digit] &= DIGIT_MASK;
    }
    deferredAdditions = 0;
  }

  /** Returns the sum in units of 2^-1074, at most 272 bytes. Such sums add exactly. */
  public BigInteger getExactSum() {
    BigInteger sum = BigInteger.ZERO;
    for (int digit = digits.length - 1; digit >= 0; digit--) {
      sum = sum.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(digits[digit]));
    }
    return sum;
  }

  /** Returns the double nearest to an {@linkplain #getExactSum exact sum}; infinite on overflow. */
  public static double roundSum(BigInteger exactSum) {
    return exactSum.signum() * Double.parseDouble("0x" + exactSum.abs().toString(16) + "p-1074");
  }
}
