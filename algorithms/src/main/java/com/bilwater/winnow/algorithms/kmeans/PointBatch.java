package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.data.RecordBatch;

/** Points stored by column on the heap, with the results of a nearest-center search. */
final class PointBatch {
  private static final int MAX_ROW_COUNT = 512;

  /** Indexed by dimension, then by row. */
  final double[][] coordinates;

  final double[] weights;
  final int[] nearestCenters;
  final double[] squaredDistances;
  int rowCount;

  PointBatch(double[][] coordinates, double[] weights) {
    this.coordinates = coordinates;
    this.weights = weights;
    nearestCenters = new int[weights.length];
    squaredDistances = new double[weights.length];
  }

  static int getMaxRowCount(int dimensionCount) {
    return Math.min(MAX_ROW_COUNT, RecordBatch.getMaxCapacity(dimensionCount));
  }

  /** Copies the coordinates of {@code row} to {@code point}, and returns that array. */
  double[] getPoint(int row, double[] point) {
    for (int dimension = 0; dimension < point.length; dimension++) {
      point[dimension] = coordinates[dimension][row];
    }
    return point;
  }
}
