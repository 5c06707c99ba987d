package com.bilwater.winnow.generator;

/** Converts 64 random bits to a random variate, with identical results on every CPU. */
final class Sampling {
  private static final double NORMAL_SCALE = Math.sqrt(3) / 65536;

  private Sampling() {}

  /** Returns a uniform integer in [0, {@code bound}). */
  static long sampleIndex(long bits, long bound) {
    return Math.unsignedMultiplyHigh(bits, bound);
  }

  /** Returns a uniform number in [0, 1). */
  static double sampleUniform(long bits) {
    return (bits >>> 11) * 0x1p-53;
  }

  /** Returns a sum of four uniform numbers, scaled to mean 0 and variance 1. */
  static double sampleNormal(long bits) {
    long sum =
        (bits & 0xffff) + ((bits >>> 16) & 0xffff) + ((bits >>> 32) & 0xffff) + (bits >>> 48);
    return (sum - 2 * 0xffff) * NORMAL_SCALE;
  }
}
