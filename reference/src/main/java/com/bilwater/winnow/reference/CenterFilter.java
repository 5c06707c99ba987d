package com.bilwater.winnow.reference;

import java.util.Arrays;

/**
 * One thread's fast search for the nearest centers of a batch. It may leave any point to {@link
 * CenterTree}, by giving it a second distance of 0.
 */
interface CenterFilter {
  void findNearestCenters(PointBatch points);

  /** Returns the filter that suits the centers at {@code indexes}. */
  static CenterFilter create(double[][] centers, int[] indexes, double absoluteTolerance) {
    int dimensionCount = centers[0].length;
    if (dimensionCount <= CandidateGrid.MAX_DIMENSION_COUNT) {
      return new CandidateGrid(centers, indexes, absoluteTolerance);
    }
    return indexes.length < Math.scalb(CenterScan.MAX_CENTERS_PER_ORTHANT, dimensionCount)
        ? new CenterScan(centers, indexes)
        : points -> Arrays.fill(points.secondSquaredDistances, 0);
  }
}
