package com.bilwater.winnow.algorithms.kmeans;

import java.util.Arrays;

/**
 * Single-precision squared distances, in plain loops that the JIT compiler vectorizes. Each lane is
 * one row, so no result depends on the vector width.
 */
final class DistanceKernel {
  /** The number of centers that one call measures. */
  static final int CENTER_COUNT = 4;

  /** Dimensions are padded with zeros to a multiple of this. */
  static final int DIMENSION_ALIGNMENT = 4;

  private DistanceKernel() {}

  /**
   * Computes {@code distances[center][row]}.
   *
   * @param points one column per dimension
   * @param centers the coordinates of {@link #CENTER_COUNT} centers, stored by dimension
   */
  static void computeDistances(
      float[][] points, int rowCount, float[] centers, float[][] distances) {
    for (float[] sums : distances) {
      Arrays.fill(sums, 0, rowCount, 0);
    }
    for (int dimension = 0; dimension < points.length; dimension += DIMENSION_ALIGNMENT) {
      for (int center = 0; center < CENTER_COUNT; center++) {
        addSquares(
            points,
            rowCount,
            dimension,
            centers,
            dimension * CENTER_COUNT + center,
            distances[center]);
      }
    }
  }

  private static void addSquares(
      float[][] points, int rowCount, int dimension, float[] centers, int offset, float[] sums) {
    float[] column0 = points[dimension];
    float[] column1 = points[dimension + 1];
    float[] column2 = points[dimension + 2];
    float[] column3 = points[dimension + 3];
    float center0 = centers[offset];
    float center1 = centers[offset + CENTER_COUNT];
    float center2 = centers[offset + 2 * CENTER_COUNT];
    float center3 = centers[offset + 3 * CENTER_COUNT];
    for (int row = 0; row < rowCount; row++) {
      float sum = addSquare(column0[row] - center0, sums[row]);
      sum = addSquare(column1[row] - center1, sum);
      sum = addSquare(column2[row] - center2, sum);
      sums[row] = addSquare(column3[row] - center3, sum);
    }
  }

  private static float addSquare(float difference, float sum) {
    return Math.fma(difference, difference, sum);
  }
}
