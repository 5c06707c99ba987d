package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.PointReader;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.search.CenterIndex;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.List;
import java.util.function.Function;

/**
 * How the threads of a map task read its rows.
 *
 * @param optionalIndexBytes the optional memory of the {@link CenterIndex} that the splits share
 * @param splitBytes the memory of each split
 * @param buffers the buffers of each split
 */
record InputScan(
    TaskSplits splits, long optionalIndexBytes, long splitBytes, PointReader.Buffers buffers) {
  CenterIndex createIndex(TaskContext context, PointSpace space, PointSet centers) {
    return new CenterIndex(context, centers, space.geographic(), optionalIndexBytes);
  }

  <T> List<T> runSplits(TaskContext context, Function<TaskContext, T> body) {
    return splits.runSplits(context, splitBytes, body);
  }
}
