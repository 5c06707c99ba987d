package com.bilwater.winnow.algorithms.matching;

/**
 * Divides the weight order into windows, and decides whether the next window is one of them or one
 * of ranks. Nothing here depends on the cluster, so neither does the result.
 *
 * <p>Each distinct edge is in one sample with probability {@code sampleRate}. A window ends at the
 * {@code windowSampleCount}th lightest sampled edge that is live at its start. That start depends
 * only on the sampling of lighter edges, so a Chernoff bound limits each window's live edges.
 *
 * @param loadEdges the edges that one task may read on any cluster that admits the job
 * @param edgeCount a bound on the distinct edges of the input
 */
record WeightWindows(long loadEdges, long edgeCount, int windowSampleCount) {
  private static final int MIN_WINDOW_SAMPLE_COUNT = 128;

  /** With this many, a window has 78% of its bound. */
  private static final int MAX_WINDOW_SAMPLE_COUNT = 1024;

  /** The task that matches a window also reads the sample, which gets this part of its load. */
  private static final int LOAD_PER_SAMPLE_LOAD = 8;

  /**
   * Returns the widest windows whose sample fits its load. A task that may merge the runs of {@code
   * recordCount} rows may buffer over 1.6 times their square root, and so a window's sampled edges.
   */
  static WeightWindows create(long loadEdges, long edgeCount, long recordCount) {
    int count =
        Math.clamp(
            Long.highestOneBit((long) Math.sqrt((double) recordCount)),
            MIN_WINDOW_SAMPLE_COUNT,
            MAX_WINDOW_SAMPLE_COUNT);
    WeightWindows windows = new WeightWindows(loadEdges, edgeCount, count);
    while (windows.windowSampleCount > MIN_WINDOW_SAMPLE_COUNT
        && windows.getMaxSampleEdges() > loadEdges / LOAD_PER_SAMPLE_LOAD) {
      windows = new WeightWindows(loadEdges, edgeCount, windows.windowSampleCount / 2);
    }
    return windows;
  }

  long getMaxWindowEdges() {
    return loadEdges - loadEdges / LOAD_PER_SAMPLE_LOAD;
  }

  double getSampleRate() {
    return RankSchedule.addDeviation(windowSampleCount) / getMaxWindowEdges();
  }

  long getMaxSampleEdges() {
    return Math.min(edgeCount, (long) RankSchedule.addDeviation(getSampleRate() * edgeCount));
  }

  /** Returns the most windows that follow, given that this many sampled edges are live. */
  long boundWindowCount(long liveSampleCount) {
    return liveSampleCount / windowSampleCount + 1;
  }

  long boundLiveEdges(long liveSampleCount) {
    return Math.min(
        edgeCount, (long) (RankSchedule.addDeviation((double) liveSampleCount) / getSampleRate()));
  }

  /**
   * Returns whether the next of {@code roundCount} rounds matches by weight. It does if that is
   * sure to finish the matching in time, or if ranks could still finish it afterwards.
   */
  boolean continuesByWeight(long liveSampleCount, long unmatchedCount, int roundCount) {
    return boundWindowCount(liveSampleCount) <= roundCount
        || RankSchedule.createWidest(unmatchedCount, boundLiveEdges(liveSampleCount), loadEdges)
                .countWindows(0, roundCount)
            < roundCount;
  }
}
