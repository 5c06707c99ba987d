package com.bilwater.winnow.algorithms.kmeans.search;

import java.util.Arrays;

/**
 * Single-precision squared distances, in plain loops that the JIT compiler vectorizes. Each lane is
 * one row, so no result depends on the vector width.
 */
public final class DistanceKernel {
  /** The number of centers that one call measures. */
  public static final int CENTER_COUNT = 4;

  /** Dimensions are padded with zeros to a multiple of this. */
  static final int DIMENSION_ALIGNMENT = 4;

  private DistanceKernel() {}

  static int alignDimensions(int dimensionCount) {
    return Math.ceilDiv(dimensionCount, DIMENSION_ALIGNMENT) * DIMENSION_ALIGNMENT;
  }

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
      for (int center = 0; center < CENTER_COUNT; center += 2) {
        addSquares(points, rowCount, dimension, centers, center, distances);
      }
    }
  }

  /** Adds four dimensions for two centers. C2 does not vectorize the loop for four centers. */
  private static void addSquares(
      float[][] points,
      int rowCount,
      int dimension,
      float[] centers,
      int center,
      float[][] distances) {
    float[] column0 = points[dimension];
    float[] column1 = points[dimension + 1];
    float[] column2 = points[dimension + 2];
    float[] column3 = points[dimension + 3];
    float[] firstSums = distances[center];
    float[] secondSums = distances[center + 1];
    int offset = dimension * CENTER_COUNT + center;
    float first0 = centers[offset];
    float first1 = centers[offset + CENTER_COUNT];
    float first2 = centers[offset + 2 * CENTER_COUNT];
    float first3 = centers[offset + 3 * CENTER_COUNT];
    float second0 = centers[offset + 1];
    float second1 = centers[offset + CENTER_COUNT + 1];
    float second2 = centers[offset + 2 * CENTER_COUNT + 1];
    float second3 = centers[offset + 3 * CENTER_COUNT + 1];
    for (int row = 0; row < rowCount; row++) {
      float firstSum = firstSums[row];
      float secondSum = secondSums[row];
      firstSum = addSquare(column0[row] - first0, firstSum);
      firstSum = addSquare(column1[row] - first1, firstSum);
      firstSum = addSquare(column2[row] - first2, firstSum);
      firstSum = addSquare(column3[row] - first3, firstSum);
      secondSum = addSquare(column0[row] - second0, secondSum);
      secondSum = addSquare(column1[row] - second1, secondSum);
      secondSum = addSquare(column2[row] - second2, secondSum);
      secondSum = addSquare(column3[row] - second3, secondSum);
      firstSums[row] = firstSum;
      secondSums[row] = secondSum;
    }
  }

  private static float addSquare(float difference, float sum) {
    return Math.fma(difference, difference, sum);
  }
}
