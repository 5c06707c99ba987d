package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import java.util.ArrayList;
import java.util.List;

/**
 * What one task reads in order to write the forest edges from {@code start} to {@code end},
 * exclusive.
 *
 * <p>Whether an edge is in the forest depends only on the components of the edges before it, in any
 * order. So the last merge of a pass can be split into ranges that run in parallel.
 *
 * @param precedingRuns edges before {@code start}, which the task joins without sorting them
 */
record TaskInput(List<Run> runs, List<Run> precedingRuns, Edge start, Edge end) {
  /** The time to join a preceding edge, relative to that of merging and writing it. */
  private static final double JOIN_TIME_FRACTION = 0.35;

  /** Each further this many runs make merging an edge slower by the time to join it. */
  private static final double RUNS_PER_JOIN_TIME = 95;

  private static final int BASE_RUN_COUNT = 16;

  /** Splits a merge into at most {@code rangeCount} ascending ranges that take equally long. */
  static List<TaskInput> splitRanges(SortedRuns runs, int rangeCount) {
    List<TaskInput> inputs = new ArrayList<>();
    long recordCount = Runs.countRecords(runs.getRuns());
    int runCount = runs.getRuns().size();
    Edge start = Edge.MIN;
    for (int count = 1; count <= rangeCount; count++) {
      double fraction =
          estimateTimeFraction(rangeCount, runCount) / estimateTimeFraction(count, runCount);
      Edge end =
          count == rangeCount
              ? runs.getEnd()
              : runs.estimatePosition((long) (fraction * recordCount));
      List<Run> slices = runs.sliceRange(start, end);
      if (start.compareTo(end) < 0 && !slices.isEmpty()) {
        inputs.add(new TaskInput(slices, runs.sliceBefore(start), start, end));
        start = end;
      }
    }
    return inputs;
  }

  /**
   * Returns the time of each of {@code rangeCount} ranges, relative to a whole merge of few runs.
   */
  static double estimateTimeFraction(int rangeCount, double runCount) {
    double mergeTime =
        1 / JOIN_TIME_FRACTION + Math.max(0, runCount - BASE_RUN_COUNT) / RUNS_PER_JOIN_TIME;
    return JOIN_TIME_FRACTION / (1 - StrictMath.pow(1 - 1 / mergeTime, rangeCount));
  }
}
