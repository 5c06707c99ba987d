package com.bilwater.winnow.algorithms.graph;

/** An order-preserving bijection between weights and signed 64-bit sort keys. */
public final class WeightKeys {
  private WeightKeys() {}

  public static long encodeWeight(double weight) {
    return reverseNegatives(Double.doubleToRawLongBits(weight));
  }

  public static double decodeWeight(long key) {
    return Double.longBitsToDouble(reverseNegatives(key));
  }

  private static long reverseNegatives(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
