package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;

/** Finds the nearest center in a list of a {@link CenterGrid}. */
record ListScanner(PointSet centers, IntArray pool) {
  /**
   * Assigns {@code row} to the nearest of the ascending indexes in the pool's range [start, end).
   */
  void scanList(PointBatch batch, int row, int start, int end) {
    int dimensionCount = centers.getDimensionCount();
    double x = batch.coordinates[0][row];
    double y = batch.coordinates[dimensionCount / 2][row];
    double z = batch.coordinates[dimensionCount - 1][row];
    long bestBits = Long.MAX_VALUE;
    int best = 0;
    // The stride is 1, but not a constant, so C2 does not unroll the loop. With a constant stride,
    // recompiled code called the accessors for each center. See journal/night-profile.md.
    int stride = Integer.signum(end);
    for (int position = start; position < end; position += stride) {
      int center = pool.get(position);
      double offset = x - centers.getCoordinate(center, 0);
      double sum = offset * offset;
      if (dimensionCount > 1) {
        offset = y - centers.getCoordinate(center, 1);
        sum = Math.fma(offset, offset, sum);
      }
      if (dimensionCount > 2) {
        offset = z - centers.getCoordinate(center, 2);
        sum = Math.fma(offset, offset, sum);
      }
      long bits = Double.doubleToRawLongBits(sum);
      best ^= (best ^ center) & (int) ((bits - bestBits) >> 63);
      bestBits = Math.min(bestBits, bits);
    }
    batch.squaredDistances[row] = Double.longBitsToDouble(bestBits);
    batch.nearestCenters[row] = best;
  }
}
