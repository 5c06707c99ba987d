package com.bilwater.winnow.algorithms.kmeans.seeding;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * Quantiles of a sorted sample, from which the driver finds the prefix that the reducer needs.
 *
 * @param threshold the highest priority that the task dropped, or 0
 * @param priorities the priorities at positions that grow by a factor of 1.25
 */
public record SampleSummary(double threshold, double[] priorities) {
  public static SampleSummary create(double threshold, int count, IntToDoubleFunction priorities) {
    double[] quantiles = new double[128];
    int length = 0;
    for (int position = 0; position < count; position = getNextPosition(position)) {
      quantiles[length++] = priorities.applyAsDouble(position);
    }
    return new SampleSummary(threshold, Arrays.copyOf(quantiles, length));
  }

  private static int getNextPosition(int position) {
    return position + 1 + position / 4;
  }

  /** Returns a prefix length that includes every priority of at least {@code cutoff}. */
  public int getPrefixLength(double cutoff) {
    int position = 0;
    for (int index = 0; index < priorities.length && priorities[index] >= cutoff; index++) {
      position = getNextPosition(position);
    }
    return position;
  }

  /** Returns about the highest cutoff whose prefixes have {@code recordCount} records, or 0. */
  public static double findCutoff(List<SampleSummary> summaries, long recordCount) {
    long bits = 0;
    for (int bit = Long.SIZE - 2; bit >= 44; bit--) {
      double cutoff = Double.longBitsToDouble(bits | (1L << bit));
      long prefixRecords = 0;
      for (SampleSummary summary : summaries) {
        prefixRecords += summary.getPrefixLength(cutoff);
      }
      bits |= prefixRecords >= recordCount ? 1L << bit : 0;
    }
    return Double.longBitsToDouble(bits);
  }
}
