package com.bilwater.winnow.algorithms.matching;

/**
 * Divides the ranks into windows that each hold at most {@code windowEdges} distinct live edges.
 *
 * <p>After greedy matching of the smallest fraction p of the ranks, the unmatched vertices induce
 * no edge of that prefix. A fixed vertex set with s edges has that property with probability (1 -
 * p)^s, and there are 2^n sets. So at most (n ln 2 + t) / -ln(1 - p) edges are live, except with
 * probability e^-t. Their ranks are uniform above p, so a Chernoff bound limits a window's share.
 * With t = 27, each of the at most three bounds per round fails with probability below 2e-12.
 *
 * @param firstWindowDivisor makes the first window smaller. No edge of it is pruned, whereas later
 *     windows usually hold a small part of their bound.
 */
record RankSchedule(long vertexCount, long edgeCount, long windowEdges, int firstWindowDivisor) {
  private static final double TAIL_EXPONENT = 27;

  /** Returns the fraction of all ranks at which the window that starts at {@code start} ends. */
  double getWindowEnd(double start) {
    double liveEdges =
        start == 0
            ? edgeCount
            : Math.min(
                (double) edgeCount,
                (vertexCount * StrictMath.log(2) + TAIL_EXPONENT) / -StrictMath.log1p(-start));
    if (liveEdges <= windowEdges) {
      return 1;
    }
    double meanEdges = Math.max(0, windowEdges - getDeviation((double) windowEdges));
    return start + (1 - start) * meanEdges / liveEdges / (start == 0 ? firstWindowDivisor : 1);
  }

  /**
   * Returns the live edges of all windows of a random graph, in which a fraction 1 / (1 + dp) of
   * the vertices is unmatched after the prefix p, for mean degree d. The windows must be finite.
   */
  double estimateLiveEdges() {
    double liveEdges = 0;
    for (double start = 0; start < 1; start = getWindowEnd(start)) {
      double unmatchedFraction = 1 / (1 + 2 * start * edgeCount / vertexCount);
      liveEdges +=
          (getWindowEnd(start) - start) * edgeCount * unmatchedFraction * unmatchedFraction;
    }
    return liveEdges;
  }

  /**
   * Returns whether all ranks above {@code end} fit in one window, given that the window from
   * {@code start} to {@code end} had at most {@code liveEdges}.
   */
  boolean canFinish(double start, double end, long liveEdges) {
    double meanEdges = (liveEdges + getDeviation((double) liveEdges)) * (1 - end) / (end - start);
    return meanEdges + getDeviation(meanEdges) <= windowEdges;
  }

  private static double getDeviation(double count) {
    return Math.sqrt(2 * TAIL_EXPONENT * count) + 2 * TAIL_EXPONENT;
  }

  /** Returns the number of windows, or {@code limit + 1} if it exceeds {@code limit}. */
  int countWindows(int limit) {
    int windowCount = 0;
    for (double start = 0; start < 1 && windowCount <= limit; start = getWindowEnd(start)) {
      windowCount++;
    }
    return windowCount;
  }

  /** Returns the schedule with the smallest windows of which there are at most {@code limit}. */
  RankSchedule shrinkWindows(int limit) {
    long excess =
        BinarySearch.findLargest(
            windowEdges - 1,
            edges ->
                new RankSchedule(vertexCount, edgeCount, windowEdges - edges, firstWindowDivisor)
                        .countWindows(limit)
                    <= limit);
    return new RankSchedule(vertexCount, edgeCount, windowEdges - excess, firstWindowDivisor);
  }
}
