package com.bilwater.winnow.algorithms.msf;

/**
 * The time of each {@linkplain TaskInput range} of a merge, which joins the preceding edges and
 * merges its own. The first edges, one per vertex, are assumed to be links: they enter the forest,
 * and take longer than the others. journal/msf-range-tasks.md has the measurements.
 *
 * @param vertexCount the vertices of the merge's union-find structure
 * @param readsJoinRuns whether the preceding edges are in {@link JoinRuns}
 */
record RangeModel(double recordCount, double vertexCount, double runCount, boolean readsJoinRuns) {
  /** The time to receive and join an edge of a join run, relative to one of a sorted run. */
  static final double JOIN_RUN_FRACTION = 0.65;

  // The times per edge, relative to that of merging and writing a link.
  private static final double MERGE_TIME = 0.75;
  private static final double LINK_JOIN_TIME = 0.37;
  private static final double JOIN_TIME = 0.17;

  /** What each run beyond {@link #BASE_RUN_COUNT} adds to the time of merging an edge. */
  private static final double RUN_TIME = 1.0 / 1000;

  private static final int BASE_RUN_COUNT = 16;
  private static final int BISECTION_STEPS = 16;

  /**
   * Returns the time of each of {@code rangeCount} ranges, relative to a merge of few runs. The
   * planner calls this thousands of times, so it uses the closed form for the mean rates.
   */
  double estimateTimeFraction(int rangeCount) {
    double joinTime = estimateJoinTime(recordCount);
    double mergedShare =
        1 - StrictMath.pow(1 - joinTime / estimateMergeTime(recordCount), rangeCount);
    return joinTime / mergedShare / sumTimes(recordCount, 1, MERGE_TIME);
  }

  /** Returns the edges before the end of each of {@code rangeCount} equally slow ranges. */
  long[] estimateEnds(int rangeCount) {
    double time = findRangeTime(rangeCount);
    long[] ends = new long[rangeCount];
    double end = 0;
    for (int range = 0; range < rangeCount; range++) {
      end = findEnd(end, time);
      ends[range] = (long) end;
    }
    return ends;
  }

  private double findRangeTime(int rangeCount) {
    double low = 0;
    double high = estimateMergeTime(recordCount);
    for (int step = 0; step < BISECTION_STEPS; step++) {
      double time = (low + high) / 2;
      double end = 0;
      for (int range = 0; range < rangeCount; range++) {
        end = findEnd(end, time);
      }
      if (end < recordCount) {
        low = time;
      } else {
        high = time;
      }
    }
    return high;
  }

  /** Returns the end of the range from {@code start} that takes {@code time}. */
  private double findEnd(double start, double time) {
    double mergeTime = estimateMergeTime(start) + Math.max(0, time - estimateJoinTime(start));
    double linkCount = Math.min(vertexCount, mergeTime / (1 + getRunTime()));
    return linkCount + (mergeTime - estimateMergeTime(linkCount)) / (MERGE_TIME + getRunTime());
  }

  private double estimateJoinTime(double edgeCount) {
    return sumTimes(edgeCount, LINK_JOIN_TIME, JOIN_TIME) * (readsJoinRuns ? JOIN_RUN_FRACTION : 1);
  }

  private double estimateMergeTime(double edgeCount) {
    return sumTimes(edgeCount, 1, MERGE_TIME) + edgeCount * getRunTime();
  }

  private double getRunTime() {
    return Math.max(0, runCount - BASE_RUN_COUNT) * RUN_TIME;
  }

  private double sumTimes(double edgeCount, double linkTime, double otherTime) {
    return edgeCount * otherTime + Math.min(edgeCount, vertexCount) * (linkTime - otherTime);
  }
}
