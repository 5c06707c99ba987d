package com.bilwater.winnow.generator;

import java.util.Arrays;

/** Divides [0, size) into consecutive ranges whose lengths follow Zipf's law. */
final class ZipfRanges {
  private final long[] starts;
  private final int[] firstRangeOfBucket;
  private final int bucketShift;

  ZipfRanges(long size, int rangeCount) {
    this(size, rangeCount, 1);
  }

  /** Creates ranges whose lengths are proportional to 1 / rank^{@code exponent}. */
  ZipfRanges(long size, int rangeCount, double exponent) {
    double[] harmonicSums = new double[rangeCount + 1];
    for (int range = 1; range <= rangeCount; range++) {
      harmonicSums[range] = harmonicSums[range - 1] + 1 / StrictMath.pow(range, exponent);
    }
    starts =
        Arrays.stream(harmonicSums)
            .mapToLong(sum -> Math.round(size * (sum / harmonicSums[rangeCount])))
            .toArray();
    bucketShift = Long.SIZE - Long.numberOfLeadingZeros(size / (8L * rangeCount));
    firstRangeOfBucket = new int[(int) ((size - 1) >> bucketShift) + 1];
    for (int bucket = 1; bucket < firstRangeOfBucket.length; bucket++) {
      firstRangeOfBucket[bucket] =
          scanRanges(firstRangeOfBucket[bucket - 1], (long) bucket << bucketShift);
    }
  }

  /** Returns the range that contains {@code index}, in constant expected time. */
  int findRange(long index) {
    return scanRanges(firstRangeOfBucket[(int) (index >> bucketShift)], index);
  }

  private int scanRanges(int firstRange, long index) {
    int range = firstRange;
    while (starts[range + 1] <= index) {
      range++;
    }
    return range;
  }

  long getStart(int range) {
    return starts[range];
  }

  long getLength(int range) {
    return starts[range + 1] - starts[range];
  }
}
