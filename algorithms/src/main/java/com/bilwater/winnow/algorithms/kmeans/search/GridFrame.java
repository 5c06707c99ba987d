package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.CentralCube;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;

/**
 * The root cell of a {@link CenterGrid}, in the {@link PointBatch#positions} of rows.
 *
 * @param cellsPerUnit the reciprocal of the side of the smallest cell
 * @param maxDepth the number of times that the root can be halved
 */
@SuppressWarnings("ArrayRecordComponent")
record GridFrame(boolean geographic, double[] origin, double cellsPerUnit, int maxDepth) {
  private static final int MAX_DEPTH = 30;
  private static final int MAX_CODE_BITS = 60;
  private static final int MIN_GEOGRAPHIC_DEPTH = 10;

  static GridFrame create(PointSet centers, boolean geographic) {
    CentralCube cube = CentralCube.create(centers, geographic);
    double[] origin = cube.middle().clone();
    int maxDepth = Math.min(MAX_DEPTH, MAX_CODE_BITS / origin.length);
    double cellsPerUnit = (1 << maxDepth) / (geographic ? 360 : cube.side());
    if (geographic) {
      maxDepth =
          Math.clamp(
              Math.getExponent(cube.side() * cellsPerUnit) + 1L, MIN_GEOGRAPHIC_DEPTH, MAX_DEPTH);
    }
    for (int dimension = 0; dimension < origin.length; dimension++) {
      origin[dimension] -= (1 << (maxDepth - 1)) / cellsPerUnit;
    }
    return new GridFrame(geographic, origin, cellsPerUnit, maxDepth);
  }

  /** Returns the significant bits of a cell coordinate; angles repeat after 360 degrees. */
  long getPeriodMask() {
    return geographic ? (1L << MAX_DEPTH) - 1 : -1;
  }
}
