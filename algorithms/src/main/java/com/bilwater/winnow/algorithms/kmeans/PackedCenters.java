package com.bilwater.winnow.algorithms.kmeans;

import java.util.Arrays;

/**
 * Search among four centers whose indexes are packed into one long, in ascending order or repeating
 * the first. The centers are copied to the heap, and the loops call nothing and never branch.
 */
final class PackedCenters {
  static final int LENGTH = 4;

  private static final int INDEX_BITS = 15;
  private static final int TAG_BIT = LENGTH * INDEX_BITS;

  /** Lengths are a power of two, so that masking an index removes its bounds check. */
  private final double[][] columns;

  PackedCenters(PointSet centers) {
    int count = canPack(centers) ? centers.getCount() : 0;
    columns =
        new double[CenterGrid.MAX_DIMENSION_COUNT]
            [Integer.highestOneBit(Math.max(1, 2 * count - 1))];
    for (int center = 0; center < count; center++) {
      for (int dimension = 0; dimension < centers.getDimensionCount(); dimension++) {
        columns[dimension][center] = centers.getCoordinate(center, dimension);
      }
    }
  }

  static boolean canPack(PointSet centers) {
    return centers.getCount() <= 1 << INDEX_BITS;
  }

  /** Packs 1 to {@link #LENGTH} indexes into a positive value of at least 2^60. */
  static long packIndexes(IntArray indexes, int start, int length) {
    long packed = 1L << TAG_BIT;
    for (int member = 0; member < LENGTH; member++) {
      packed |=
          (long) indexes.get(start + (member < length ? member : 0L)) << (member * INDEX_BITS);
    }
    return packed;
  }

  /** Returns 1 if the non-negative {@code value} is packed, and 0 if it is an offset. */
  static int countPacked(long value) {
    return (int) (value >>> TAG_BIT);
  }

  /** Assigns each row to the nearest of its packed centers. Other values give an arbitrary one. */
  void findNearest(PointBatch batch, long[] packed) {
    double[][] rows = batch.coordinates;
    if (rows.length == CenterGrid.MAX_DIMENSION_COUNT) {
      searchSpace(batch, packed, rows[0], rows[1], rows[2]);
    } else {
      // Before a row is searched, its distance of 0 serves as a missing second coordinate.
      Arrays.fill(batch.squaredDistances, 0);
      searchPlane(batch, packed, rows[0], rows.length > 1 ? rows[1] : batch.squaredDistances);
    }
  }

  private void searchPlane(PointBatch batch, long[] packed, double[] x, double[] y) {
    double[] centersX = columns[0];
    double[] centersY = columns[1];
    for (int row = 0; row < batch.rowCount; row++) {
      long bestBits = Long.MAX_VALUE;
      int best = 0;
      for (int member = 0; member < LENGTH; member++) {
        int center = (int) (packed[row] >>> (member * INDEX_BITS)) & (centersX.length - 1);
        double offsetX = x[row] - centersX[center];
        double offsetY = y[row] - centersY[center];
        long excess =
            Double.doubleToRawLongBits(Math.fma(offsetY, offsetY, offsetX * offsetX)) - bestBits;
        bestBits += excess & (excess >> 63);
        best ^= (best ^ center) & (int) (excess >> 63);
      }
      batch.squaredDistances[row] = Double.longBitsToDouble(bestBits);
      batch.nearestCenters[row] = best;
    }
  }

  private void searchSpace(PointBatch batch, long[] packed, double[] x, double[] y, double[] z) {
    double[] centersX = columns[0];
    double[] centersY = columns[1];
    double[] centersZ = columns[2];
    for (int row = 0; row < batch.rowCount; row++) {
      long bestBits = Long.MAX_VALUE;
      int best = 0;
      for (int member = 0; member < LENGTH; member++) {
        int center = (int) (packed[row] >>> (member * INDEX_BITS)) & (centersX.length - 1);
        double offsetX = x[row] - centersX[center];
        double offsetY = y[row] - centersY[center];
        double offsetZ = z[row] - centersZ[center];
        long excess =
            Double.doubleToRawLongBits(
                    Math.fma(offsetZ, offsetZ, Math.fma(offsetY, offsetY, offsetX * offsetX)))
                - bestBits;
        bestBits += excess & (excess >> 63);
        best ^= (best ^ center) & (int) (excess >> 63);
      }
      batch.squaredDistances[row] = Double.longBitsToDouble(bestBits);
      batch.nearestCenters[row] = best;
    }
  }
}
