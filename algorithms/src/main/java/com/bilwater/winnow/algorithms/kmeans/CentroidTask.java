package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.CenterRuns;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.round.TaskContext;

/**
 * The reduce task that replaces a range of candidates with the centroids and weights of their
 * cells.
 *
 * @param rowStride that of the {@link AssignTask}s; above 1 only for unweighted input
 */
record CentroidTask(CenterRange range, int rowStride) implements KMeansTask {
  @Override
  public byte[] runTask(TaskContext context) {
    CenterRuns.writePoints(context, computeCentroids(context), position -> position);
    return new byte[0];
  }

  PointSet computeCentroids(TaskContext context) {
    PointSet candidates = range.readCenters(context);
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    CellTotals totals = range.mergeTotals(context);
    double[] point = new double[candidates.getDimensionCount()];
    for (int index = range.start(); index < range.end(); index++) {
      double weight = totals.getWeight(index);
      // The candidate's own row is certain, so an isolated outlier always weighs exactly 1.
      double estimate = rowStride == 1 ? weight : 1 + rowStride * Math.max(0, weight - 1);
      candidates.setPoint(
          index - range.start(), totals.getCentroid(candidates, index, point), estimate);
    }
    candidates.setCount(range.end() - range.start());
    context.getMemory().releaseTo(allocatedBytes);
    return candidates;
  }
}
