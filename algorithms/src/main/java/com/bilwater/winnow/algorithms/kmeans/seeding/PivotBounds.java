package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.CentralCube;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.ColumnDistances;

/**
 * Bounds a row's distance by that to one central candidate. In high dimensions distances differ by
 * small factors, while a sample's threshold is hundreds of times a typical squared distance.
 */
final class PivotBounds implements DistanceBounds {
  private final double[] pivot;

  PivotBounds(PointSet candidates) {
    double[] middle = CentralCube.create(candidates).middle();
    pivot = candidates.getPoint(candidates.findNearest(middle), middle);
  }

  @Override
  public void computeBounds(PointBatch batch) {
    ColumnDistances.computeSquaredDistances(
        batch.positions, batch.rowCount, pivot, batch.squaredDistances);
  }
}
