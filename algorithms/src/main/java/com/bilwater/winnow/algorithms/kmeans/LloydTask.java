package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.CenterRuns;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.round.TaskContext;

/**
 * The reduce task that moves a range of centers toward the centroids of their points. A center
 * without weight stays where it is.
 *
 * @param stepLength the multiple of the way to the centroid; any value in (0, 2) lowers the cost
 * @param sampled whether the totals cover only a sample of the rows
 */
record LloydTask(CenterRange range, double stepLength, boolean sampled) implements KMeansTask {
  /** A center with this many sampled rows takes half a step, because its centroid is noisy. */
  private static final double HALF_STEP_ROWS = 50;

  @Override
  public byte[] runTask(TaskContext context) {
    PointSpace space = range.format().space();
    PointSet centers = range.readCenters(context);
    CellTotals totals = range.mergeTotals(context);
    double[] point = new double[space.dimensionCount()];
    for (int center = range.start(); center < range.end(); center++) {
      double rowCount = (double) totals.getRowCount(center);
      double length = sampled ? stepLength * rowCount / (rowCount + HALF_STEP_ROWS) : stepLength;
      // Projecting first keeps a long step from passing through the middle of the sphere.
      space.projectCenter(totals.getCentroid(centers, center, point));
      for (int dimension = 0; dimension < point.length; dimension++) {
        point[dimension] +=
            (length - 1) * (point[dimension] - centers.getCoordinate(center, dimension));
      }
      space.projectCenter(point);
      centers.setPoint(center - range.start(), point, 1);
    }
    centers.setCount(range.end() - range.start());
    CenterRuns.writePoints(context, centers, position -> position);
    return new byte[0];
  }
}
