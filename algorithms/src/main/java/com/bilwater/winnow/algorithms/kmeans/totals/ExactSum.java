package com.bilwater.winnow.algorithms.kmeans.totals;

import java.math.BigInteger;
import java.util.List;

/** The exact sum of finite, non-negative doubles: one 128-bit accumulator per exponent. */
public final class ExactSum {
  private static final int FRACTION_BITS = 52;
  private static final int EXPONENT_COUNT = 2048;
  private static final int UNIT_EXPONENT = Double.MIN_EXPONENT - FRACTION_BITS;

  /** The low 63 bits of each accumulator. */
  private final long[] significands = new long[EXPONENT_COUNT];

  private final long[] carries = new long[EXPONENT_COUNT];

  public void addValue(double value) {
    addProducts(new double[] {value}, new double[] {1}, 1);
  }

  /** Adds the first {@code count} rounded products of {@code first} and {@code second}. */
  public void addProducts(double[] first, double[] second, int count) {
    for (int index = 0; index < count; index++) {
      long bits = Double.doubleToRawLongBits(first[index] * second[index]);
      if (bits == 0 && first[index] > 0 && second[index] > 0) {
        // The smallest positive double, so that only a sum of zeros is 0.
        bits = 1;
      }
      int shift = Math.max(0, (int) (bits >>> FRACTION_BITS) - 1);
      long sum = significands[shift] + bits - ((long) shift << FRACTION_BITS);
      significands[shift] = sum & Long.MAX_VALUE;
      if (sum < 0) {
        carries[shift]++;
      }
    }
  }

  /** Returns the total of {@code sums} in under 300 bytes, for {@link #addEncodedSums}. */
  public static byte[] encodeTotal(List<ExactSum> sums) {
    return sums.stream()
        .map(ExactSum::computeSum)
        .reduce(BigInteger.ZERO, BigInteger::add)
        .toByteArray();
  }

  private BigInteger computeSum() {
    BigInteger total = BigInteger.ZERO;
    for (int shift = 0; shift < EXPONENT_COUNT; shift++) {
      if ((significands[shift] | carries[shift]) != 0) {
        BigInteger sum =
            BigInteger.valueOf(carries[shift])
                .shiftLeft(Long.SIZE - 1)
                .add(BigInteger.valueOf(significands[shift]));
        total = total.add(sum.shiftLeft(shift));
      }
    }
    return total;
  }

  /** Returns the total of encoded sums, within one unit in the last place. */
  public static double addEncodedSums(List<byte[]> sums) {
    BigInteger total = BigInteger.ZERO;
    for (byte[] sum : sums) {
      total = total.add(new BigInteger(sum));
    }
    int shift = Math.max(0, total.bitLength() - 2 * Long.SIZE);
    return Math.scalb(total.shiftRight(shift).doubleValue(), shift + UNIT_EXPONENT);
  }
}
