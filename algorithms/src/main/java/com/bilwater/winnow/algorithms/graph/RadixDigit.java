package com.bilwater.winnow.algorithms.graph;

/** A monotonic map from one sort word to buckets, which spreads the range from min to max. */
record RadixDigit(int word, long min, long max, int shift) {
  /** Returns the digit with the most buckets, given that there are at most 2^{@code bitCount}. */
  static RadixDigit create(int word, long min, long max, int bitCount) {
    return new RadixDigit(word, min, max, Math.max(0, countBits(max - min) - bitCount));
  }

  /** Returns the number of significant bits of the unsigned {@code value}. */
  static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  int getBucketCount() {
    return getBucket(max) + 1;
  }

  /** Returns the bucket of a {@code value} in the range. */
  int getBucket(long value) {
    return (int) ((value - min) >>> shift);
  }

  /** Returns the bucket of any {@code value}; outside the range it is the first or the last. */
  int getClampedBucket(long value) {
    return getBucket(Math.min(Math.max(value, min), max));
  }
}
