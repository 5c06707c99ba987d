package com.bilwater.winnow.algorithms.kmeans;

/**
 * Squared distances from one point to the {@link #WIDTH} entries of a tree node. All
 * implementations round as {@link PointSet#computeSquaredDistance} does, so they agree bit for bit.
 */
interface DistanceKernel {
  int WIDTH_BITS = 4;
  int WIDTH = 1 << WIDTH_BITS;

  /**
   * Computes the distances to points stored at {@code offset} as a row of entries per dimension.
   */
  void measurePoints(DoubleArray nodes, long offset, double[] point, double[] distances);

  /**
   * Computes the distances to boxes, stored as a row of lower bounds and a row of upper bounds per
   * dimension. Rounding is monotonic, so none exceeds the distance to a point in its box.
   */
  void measureBoxes(DoubleArray nodes, long offset, double[] point, double[] distances);

  /** Returns a bit mask of the entries whose distance is at most {@code bound}. */
  int selectEntries(double[] distances, double bound);

  /** Returns the first entry with the smallest distance, ignoring {@link #WIDTH_BITS} low bits. */
  int findSmallestEntry(double[] distances);
}
