package com.bilwater.winnow.algorithms.kmeans.points;

/** Conversion of doubles to integers without the range checks of a cast. */
public final class Rounding {
  /** Adding this to a small value leaves the nearest integer in the low bits of the sum. */
  private static final double OFFSET = 0x1.8p52;

  private Rounding() {}

  /**
   * Rounds half to even. A magnitude of 2^51 or more gives a negative result or one of at least
   * 2^51.
   */
  public static long roundToLong(double value) {
    return Double.doubleToRawLongBits(value + OFFSET) - Double.doubleToRawLongBits(OFFSET);
  }
}
