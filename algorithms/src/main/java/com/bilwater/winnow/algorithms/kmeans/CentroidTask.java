package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;

/**
 * The reduce task that moves a range of centers toward the centroids of their points, and commits
 * them with their weights. A center without weight stays where it is.
 *
 * @param stepLength the fraction of the way to the centroid; any value in (0, 2) lowers the cost
 * @param project false for candidates, whose centroids are used exactly as they are
 */
record CentroidTask(CenterRange range, double stepLength, boolean project) implements KMeansTask {
  @Override
  public byte[] runTask(TaskContext context) {
    CenterRuns.writePoints(context, computeCentroids(context), position -> position);
    return new byte[0];
  }

  PointSet computeCentroids(TaskContext context) {
    PointSpace space = range.format().space();
    PointSet centers = CenterRuns.readBroadcast(context, space, 0);
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    CellTotals totals = range.mergeTotals(context);
    double[] point = new double[space.dimensionCount()];
    centers.setCount(0);
    for (int center = range.start(); center < range.end(); center++) {
      for (int dimension = 0; dimension < point.length; dimension++) {
        point[dimension] =
            centers.getCoordinate(center, dimension) + totals.getMean(center, dimension);
      }
      if (project) {
        // Projecting first keeps a long step from passing through the middle of the sphere.
        space.projectCenter(point);
        for (int dimension = 0; dimension < point.length; dimension++) {
          point[dimension] +=
              (stepLength - 1) * (point[dimension] - centers.getCoordinate(center, dimension));
        }
        space.projectCenter(point);
      }
      centers.addPoint(point, totals.getWeight(center));
    }
    context.getMemory().releaseTo(allocatedBytes);
    return centers;
  }
}
