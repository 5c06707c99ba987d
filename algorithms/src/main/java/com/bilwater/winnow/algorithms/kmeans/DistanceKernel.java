package com.bilwater.winnow.algorithms.kmeans;

/** Single-precision squared distances. All implementations agree bit for bit. */
interface DistanceKernel {
  /** The number of centers that one call measures. */
  int CENTER_COUNT = 4;

  /** Dimensions are padded with zeros to a multiple of this. */
  int DIMENSION_ALIGNMENT = 4;

  /** Row counts are padded to a multiple of this. */
  int ROW_ALIGNMENT = 16;

  /**
   * Computes {@code distances[center][row]}.
   *
   * @param points one padded column per dimension
   * @param centers the coordinates of {@link #CENTER_COUNT} centers, stored by dimension
   */
  void computeDistances(float[][] points, int rowCount, float[] centers, float[][] distances);
}
