package com.bilwater.winnow.algorithms.matching;

import java.util.List;

/**
 * Divides the ranks into windows that each hold at most {@code windowEdges} distinct live edges.
 *
 * <p>Let each edge arrive at the exponential time -ln(1 - p) of its rank fraction p. Every live
 * edge that arrives becomes a pair, so pairs form at a rate equal to the live edge count, which
 * never grows. If s edges are live at time T, the pairs therefore dominate a Poisson count of mean
 * sT, and there are at most n/2. So s is at most (n/2 + a deviation) / T, except with probability
 * e^-t. The live edges' ranks are uniform above p, so a Chernoff bound limits a window's share.
 * With t = 27, each of the at most three bounds per round fails with probability below 2e-12.
 *
 * @param preferredEnds ascending fractions of all ranks at which windows end even if more would fit
 */
record RankSchedule(
    long vertexCount, long edgeCount, long windowEdges, List<Double> preferredEnds) {
  private static final double TAIL_EXPONENT = 27;

  static RankSchedule createWidest(long vertexCount, long edgeCount, long windowEdges) {
    return new RankSchedule(vertexCount, edgeCount, windowEdges, List.of());
  }

  /** Returns the fraction of all ranks at which the window that starts at {@code start} ends. */
  double getWindowEnd(double start) {
    return Math.min(
        getWidestEnd(start),
        preferredEnds.stream().filter(end -> end > start).findFirst().orElse(1.0));
  }

  private double getWidestEnd(double start) {
    double maxPairs = vertexCount / 2.0;
    double liveEdges =
        start == 0
            ? edgeCount
            : Math.min((double) edgeCount, addDeviation(maxPairs) / -StrictMath.log1p(-start));
    if (liveEdges <= windowEdges) {
      return 1;
    }
    double meanEdges = Math.max(0, windowEdges - getDeviation((double) windowEdges));
    return start + (1 - start) * meanEdges / liveEdges;
  }

  RankSchedule withPreferredEnds(List<Double> ends) {
    return new RankSchedule(vertexCount, edgeCount, windowEdges, List.copyOf(ends));
  }

  /**
   * Returns a bound on the live edges with a rank above {@code end}, given that the window from
   * {@code start} to {@code end} had at most {@code liveEdges}.
   */
  static double getMaxRemainingEdges(double start, double end, long liveEdges) {
    double meanEdges = addDeviation((double) liveEdges) * (1 - end) / (end - start);
    return addDeviation(meanEdges);
  }

  /** Bounds a sum of independent indicators by its mean, or its mean by the sum. */
  static double addDeviation(double count) {
    return count + getDeviation(count);
  }

  private static double getDeviation(double count) {
    return Math.sqrt(2 * TAIL_EXPONENT * count) + 2 * TAIL_EXPONENT;
  }

  /**
   * Returns the number of windows from {@code firstStart} on, or {@code limit + 1} if it exceeds
   * {@code limit}.
   */
  int countWindows(double firstStart, int limit) {
    int windowCount = 0;
    for (double start = firstStart;
        start < 1 && windowCount <= limit;
        start = getWindowEnd(start)) {
      windowCount++;
    }
    return windowCount;
  }
}
