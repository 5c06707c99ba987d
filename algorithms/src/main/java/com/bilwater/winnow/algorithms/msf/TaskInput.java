package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.core.round.Run;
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
  /** Splits a merge into ascending ranges after about each of {@code edgeCounts} edges. */
  static List<TaskInput> splitRanges(SortedRuns runs, long[] edgeCounts) {
    List<TaskInput> inputs = new ArrayList<>();
    Edge start = Edge.MIN;
    for (int range = 0; range <= edgeCounts.length; range++) {
      Edge end =
          range == edgeCounts.length ? runs.getEnd() : runs.estimatePosition(edgeCounts[range]);
      List<Run> slices = runs.sliceRange(start, end);
      if (start.compareTo(end) < 0 && !slices.isEmpty()) {
        inputs.add(new TaskInput(slices, runs.sliceBefore(start), start, end));
        start = end;
      }
    }
    return inputs;
  }
}
