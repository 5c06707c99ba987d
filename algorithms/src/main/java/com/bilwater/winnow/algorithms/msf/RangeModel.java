package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.VertexDomain;

/**
 * The time of each {@linkplain TaskInput range} of a merge, which joins the preceding edges and
 * merges its own. journal/msf-range-tasks.md, journal/msf-pruned-reads.md and
 * journal/msf-bitmap-joins.md have the measurements.
 *
 * @param domain the vertices of the merge's union-find structure
 * @param readsJoinRuns whether the preceding edges are in {@link JoinRuns}
 * @param parallel whether each range has several threads, and so prunes edges as it reads them
 */
record RangeModel(
    double recordCount,
    VertexDomain domain,
    double runCount,
    boolean readsJoinRuns,
    boolean parallel) {
  /** The time to receive and join an edge of a join run, relative to one of a sorted run. */
  static final double JOIN_RUN_FRACTION = 0.65;

  private static final Rates SERIAL_JOIN = new Rates(1, 0.37, 0.17);
  private static final Rates SERIAL_MERGE = new Rates(1, 1, 0.75);
  private static final Rates PARALLEL_JOIN = new Rates(0.6, 0.55, 0.39, 0.26, 0.15);
  private static final Rates PARALLEL_MERGE = new Rates(0.6, 1, 0.88, 0.44, 0.33);

  /** The parallel rates with a {@link BitmapJoiner}, whose bitmap also serves the merge. */
  private static final Rates BITMAP_JOIN = new Rates(0.6, 0.5, 0.36, 0.24, 0.11);

  private static final Rates BITMAP_MERGE = new Rates(0.6, 1, 0.92, 0.6, 0.36);

  /** What each run beyond {@link #BASE_RUN_COUNT} adds to the time of merging an edge. */
  private static final double RUN_TIME = 1.0 / 1000;

  private static final int BASE_RUN_COUNT = 16;
  private static final int BISECTION_STEPS = 16;

  /**
   * The times per edge, relative to that of merging and writing an edge of the forest. They fall,
   * because ever more edges are rejected within large components.
   *
   * @param degree the edges per vertex of each segment of the edge order but the last
   * @param times one for each segment
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Rates(double degree, double... times) {
    Rates adjustTimes(double factor, double addend) {
      double[] adjusted = new double[times.length];
      for (int segment = 0; segment < times.length; segment++) {
        adjusted[segment] = times[segment] * factor + addend;
      }
      return new Rates(degree, adjusted);
    }

    /** Returns the time of the first {@code edgeCount} edges. */
    double sumTimes(double edgeCount, double vertexCount) {
      double sum = edgeCount * times[times.length - 1];
      for (int segment = 1; segment < times.length; segment++) {
        sum +=
            Math.min(edgeCount, segment * degree * vertexCount)
                * (times[segment - 1] - times[segment]);
      }
      return sum;
    }

    /** The inverse of {@link #sumTimes}. */
    double countEdges(double time, double vertexCount) {
      double edgeCount = 0;
      double remainingTime = time;
      for (int segment = 0; segment < times.length - 1; segment++) {
        double count = Math.min(degree * vertexCount, remainingTime / times[segment]);
        edgeCount += count;
        remainingTime -= count * times[segment];
      }
      return edgeCount + remainingTime / times[times.length - 1];
    }
  }

  /**
   * Returns the time of each of {@code rangeCount} ranges, relative to a merge of few runs. The
   * planner calls this thousands of times, so it uses the closed form for the mean rates.
   */
  double estimateTimeFraction(int rangeCount) {
    double joinTime = estimateJoinTime(recordCount);
    double mergedShare =
        1 - StrictMath.pow(1 - joinTime / estimateMergeTime(recordCount), rangeCount);
    return joinTime
        / mergedShare
        / (parallel ? PARALLEL_MERGE : SERIAL_MERGE).sumTimes(recordCount, getVertexCount());
  }

  /** Returns the edges before each of {@code rangeCount} equally slow ranges but the first. */
  long[] estimateStarts(int rangeCount) {
    double time = findRangeTime(rangeCount);
    long[] starts = new long[rangeCount - 1];
    double end = 0;
    for (int index = 0; index < starts.length; index++) {
      end = findEnd(end, time);
      starts[index] = (long) end;
    }
    return starts;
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
    return getMergeRates().countEdges(mergeTime, getVertexCount());
  }

  private double getVertexCount() {
    return (double) domain.maxVertexCount();
  }

  /** Returns whether the rates are those of a {@link BitmapJoiner}. */
  boolean joinsInBitmap() {
    return parallel && readsJoinRuns && domain.isDense();
  }

  private double estimateJoinTime(double edgeCount) {
    return (joinsInBitmap() ? BITMAP_JOIN : parallel ? PARALLEL_JOIN : SERIAL_JOIN)
            .sumTimes(edgeCount, getVertexCount())
        * (readsJoinRuns ? JOIN_RUN_FRACTION : 1);
  }

  private double estimateMergeTime(double edgeCount) {
    return getMergeRates().sumTimes(edgeCount, getVertexCount());
  }

  /** A parallel merge spends the time of its runs only on the edges that it keeps. */
  private Rates getMergeRates() {
    double runTime = Math.max(0, runCount - BASE_RUN_COUNT) * RUN_TIME;
    return parallel
        ? (joinsInBitmap() ? BITMAP_MERGE : PARALLEL_MERGE).adjustTimes(1 + runTime, 0)
        : SERIAL_MERGE.adjustTimes(1, runTime);
  }
}
