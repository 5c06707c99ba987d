package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.List;
import java.util.function.Function;

/**
 * How the threads of a map task read its rows.
 *
 * @param splitBytes the memory of each split
 * @param buffers the buffers of each split
 */
record InputScan(TaskSplits splits, long splitBytes, PointReader.Buffers buffers) {
  <T> List<T> runSplits(TaskContext context, Function<TaskContext, T> body) {
    return splits.runSplits(context, splitBytes, body);
  }
}
