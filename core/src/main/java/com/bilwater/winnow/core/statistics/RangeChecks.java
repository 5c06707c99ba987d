package com.bilwater.winnow.core.statistics;

/**
 * Checks whether a batch lies within known extremes. Each loop is a union of sign bits, which C2
 * vectorizes with AVX2 too, unlike a minimum of longs.
 */
public final class RangeChecks {
  private RangeChecks() {}

  static boolean containsIds(long[] ids, int count, long min, long max) {
    long width = max - min;
    long union = 0;
    for (int row = 0; row < count; row++) {
      union |= markAbove(ids[row] - min, width);
    }
    return min <= max && union >= 0;
  }

  /** Takes the bits of doubles, and orders -0.0 before 0.0 as {@link Math#min} does. */
  static boolean containsValues(long[] bits, int count, double min, double max) {
    long minKey = toOrderedKey(Double.doubleToRawLongBits(min));
    long width = toOrderedKey(Double.doubleToRawLongBits(max)) - minKey;
    long union = 0;
    for (int row = 0; row < count; row++) {
      union |= markAbove(toOrderedKey(bits[row]) - minKey, width);
    }
    return Double.compare(min, max) <= 0 && union >= 0;
  }

  /** Returns whether one of the doubles is not zero and has a magnitude below {@code limit}. */
  static boolean hasSmallerMagnitude(long[] bits, int count, double limit) {
    long limitBits = Double.doubleToRawLongBits(limit) - 1;
    long union = 0;
    for (int row = 0; row < count; row++) {
      union |= ((bits[row] - 1) & Long.MAX_VALUE) - limitBits;
    }
    return union < 0;
  }

  private static long toOrderedKey(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  /** Sets the sign bit if the unsigned {@code offset} exceeds the unsigned {@code width}. */
  public static long markAbove(long offset, long width) {
    return (offset & ~width) | (~(offset ^ width) & (width - offset));
  }
}
