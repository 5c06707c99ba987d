package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.CentralCube;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import java.util.Arrays;

/**
 * Bounds a row's distance by that to one central candidate. In high dimensions distances differ by
 * small factors, while a sample's threshold is hundreds of times a typical squared distance.
 */
public final class PivotBounds implements DistanceBounds {
  private final double[] pivot;

  PivotBounds(PointSet candidates) {
    double[] middle = CentralCube.create(candidates).middle();
    pivot = candidates.getPoint(candidates.findNearest(middle), middle);
  }

  @Override
  public void computeBounds(PointBatch batch) {
    computeSquaredDistances(batch.positions, batch.rowCount, pivot, batch.squaredDistances);
  }

  /**
   * Sets {@code sums} to the squared distances from the rows of {@code columns} to {@code point}.
   */
  public static void computeSquaredDistances(
      double[][] columns, int rowCount, double[] point, double[] sums) {
    Arrays.fill(sums, 0);
    for (int dimension = 0; dimension < point.length; dimension++) {
      addSquares(columns[dimension], point[dimension], sums, rowCount);
    }
  }

  private static void addSquares(double[] column, double origin, double[] sums, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      double difference = column[row] - origin;
      sums[row] = Math.fma(difference, difference, sums[row]);
    }
  }
}
