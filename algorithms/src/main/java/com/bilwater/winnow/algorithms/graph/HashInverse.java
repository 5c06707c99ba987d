package com.bilwater.winnow.algorithms.graph;

/** The inverse of {@link Hashing#hashLong}. The constants invert its multipliers modulo 2^64. */
public final class HashInverse {
  private HashInverse() {}

  /** Returns the value whose hash under {@code key} is {@code hash}. */
  public static long invertHash(long key, long hash) {
    long bits = (hash ^ (hash >>> 31) ^ (hash >>> 62)) * 0x319642b2d24d8ec3L;
    bits = (bits ^ (bits >>> 27) ^ (bits >>> 54)) * 0x96de1b173f119089L;
    return ((bits ^ (bits >>> 30) ^ (bits >>> 60)) - key) * 0xf1de83e19937733dL;
  }
}
