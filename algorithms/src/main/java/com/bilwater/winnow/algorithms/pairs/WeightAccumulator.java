package com.bilwater.winnow.algorithms.pairs;

/** Computes a statistic of weights that arrive in ascending order. */
final class WeightAccumulator {
  /** Keeps the sum of any finite weights finite, but makes those below 2^-958 underflow. */
  private static final double SUM_SCALE = 0x1p-64;

  private final Statistic statistic;

  /** The first weights, or else the two middle ones if their count was known. */
  private final double[] weights;

  private long knownCount;
  private long count;
  private double min;
  private double max;
  private double sum;
  private double scaledSum;

  /**
   * Creates an accumulator that finds the median of fewer than twice {@code capacity} weights
   * unaided.
   */
  WeightAccumulator(Statistic statistic, int capacity) {
    this.statistic = statistic;
    weights = new double[capacity];
  }

  /** Forgets all weights. {@code nextCount} is the number that follows, or 0 if it is unknown. */
  void reset(long nextCount) {
    knownCount = nextCount;
    count = 0;
    sum = 0;
    scaledSum = 0;
  }

  void addWeight(double weight) {
    long index = count - getFirstKeptIndex();
    if (index >= 0 && index < weights.length) {
      weights[(int) index] = weight;
    }
    min = count++ == 0 ? weight : min;
    max = weight;
    sum += weight;
    scaledSum += weight * SUM_SCALE;
  }

  private long getFirstKeptIndex() {
    return Math.max(0, knownCount - 1) / 2;
  }

  long getCount() {
    return count;
  }

  /** Returns false if the weights must be added again, after a reset with their count. */
  boolean hasValue() {
    return statistic != Statistic.MEDIAN || count / 2 - getFirstKeptIndex() < weights.length;
  }

  double computeValue() {
    return switch (statistic) {
      case MIN -> min;
      case MAX -> max;
      case MEAN -> computeMean(sum, scaledSum, count, min, max);
      case MEDIAN -> {
        double lower = weights[(int) ((count - 1) / 2 - getFirstKeptIndex())];
        double higher = weights[(int) (count / 2 - getFirstKeptIndex())];
        yield computeMean(lower + higher, lower * SUM_SCALE + higher * SUM_SCALE, 2, lower, higher);
      }
    };
  }

  /**
   * Rounding can put a mean outside the weights. Adding 0.0 turns -0.0 into 0.0, as loading does.
   */
  private static double computeMean(
      double sum, double scaledSum, long count, double min, double max) {
    double mean = Double.isFinite(sum) ? sum / count : scaledSum / count / SUM_SCALE;
    return Math.clamp(mean, min, max) + 0.0;
  }
}
