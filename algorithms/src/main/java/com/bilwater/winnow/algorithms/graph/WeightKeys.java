package com.bilwater.winnow.algorithms.graph;

/** An order-preserving bijection between weights and signed 64-bit sort keys. */
public final class WeightKeys {
  private WeightKeys() {}

  public static long encodeWeight(double weight) {
    return reverseNegatives(Double.doubleToRawLongBits(weight));
  }

  /** Replaces the bits of {@code count} weights with their keys. */
  static void encodeBits(long[] values, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = reverseNegatives(values[index]);
    }
  }

  public static double decodeWeight(long key) {
    return Double.longBitsToDouble(reverseNegatives(key));
  }

  private static long reverseNegatives(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
