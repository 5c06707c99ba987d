package com.bilwater.winnow.algorithms.kmeans.search;

import java.util.Arrays;

/** Distances from points that are stored by column to one point. */
public final class ColumnDistances {
  private ColumnDistances() {}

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
