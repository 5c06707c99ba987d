package com.bilwater.winnow.server.coordinator.health;

import java.util.stream.DoubleStream;

/** The typical value of a measurement, against which a worker is judged. */
final class Baseline {
  /** In a smaller sample, one faulty worker can affect most of the values. */
  private static final int MIN_MEDIAN_COUNT = 6;

  private Baseline() {}

  /** Returns the median of {@code values}, the minimum of a few, or 0 of none. */
  static double computeBaseline(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    if (sorted.length == 0) {
      return 0;
    }
    return sorted[sorted.length < MIN_MEDIAN_COUNT ? 0 : (sorted.length - 1) / 2];
  }
}
