package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import java.util.Arrays;

/**
 * Search among four centers whose indexes are packed into one long, in ascending order or repeating
 * the first. The centers are copied to the heap, and the loops call nothing and never branch.
 */
final class PackedCenters {
  static final int LENGTH = 4;

  private static final int INDEX_BITS = 15;
  private static final int TAG_BIT = LENGTH * INDEX_BITS;

  /** By center, then by dimension; a line is padded to a plane. */
  private final double[] coordinates;

  /** Keeps the indexes within {@link #coordinates}, also those of a value that is not packed. */
  private final int indexMask;

  PackedCenters(PointSet centers) {
    int count = canPack(centers) ? centers.getCount() : 0;
    int stride = Math.max(2, centers.getDimensionCount());
    indexMask = Integer.highestOneBit(Math.max(1, 2 * count - 1)) - 1;
    coordinates = new double[stride * (indexMask + 1)];
    for (int center = 0; center < count; center++) {
      for (int dimension = 0; dimension < centers.getDimensionCount(); dimension++) {
        coordinates[stride * center + dimension] = centers.getCoordinate(center, dimension);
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
    for (int row = 0; row < batch.rowCount; row++) {
      long indexes = packed[row];
      assignNearest(
          batch,
          row,
          indexes,
          measurePlane(indexes, x[row], y[row]),
          measurePlane(indexes >>> INDEX_BITS, x[row], y[row]),
          measurePlane(indexes >>> (2 * INDEX_BITS), x[row], y[row]),
          measurePlane(indexes >>> (3 * INDEX_BITS), x[row], y[row]));
    }
  }

  private void searchSpace(PointBatch batch, long[] packed, double[] x, double[] y, double[] z) {
    for (int row = 0; row < batch.rowCount; row++) {
      long indexes = packed[row];
      assignNearest(
          batch,
          row,
          indexes,
          measureSpace(indexes, x[row], y[row], z[row]),
          measureSpace(indexes >>> INDEX_BITS, x[row], y[row], z[row]),
          measureSpace(indexes >>> (2 * INDEX_BITS), x[row], y[row], z[row]),
          measureSpace(indexes >>> (3 * INDEX_BITS), x[row], y[row], z[row]));
    }
  }

  /**
   * Returns the bits of the squared distance to the first of {@code indexes}; they sort like it.
   */
  private long measurePlane(long indexes, double x, double y) {
    int start = 2 * ((int) indexes & indexMask);
    double offsetY = y - coordinates[start + 1];
    double offsetX = x - coordinates[start];
    return Double.doubleToRawLongBits(Math.fma(offsetY, offsetY, offsetX * offsetX));
  }

  private long measureSpace(long indexes, double x, double y, double z) {
    int start = 3 * ((int) indexes & indexMask);
    double offsetZ = z - coordinates[start + 2];
    double offsetX = x - coordinates[start];
    double offsetY = y - coordinates[start + 1];
    return Double.doubleToRawLongBits(
        Math.fma(offsetZ, offsetZ, Math.fma(offsetY, offsetY, offsetX * offsetX)));
  }

  /** Runs a tournament of four squared distances, in which the earlier one wins a tie. */
  private void assignNearest(
      PointBatch batch, int row, long indexes, long first, long second, long third, long fourth) {
    long left = Math.min(first, second);
    long right = Math.min(third, fourth);
    long leftMember = (second - first) >>> 63;
    long rightMember = 2 + ((fourth - third) >>> 63);
    long member = leftMember ^ ((leftMember ^ rightMember) & ((right - left) >> 63));
    batch.nearestCenters[row] = (int) (indexes >>> (member * INDEX_BITS)) & indexMask;
    batch.squaredDistances[row] = Double.longBitsToDouble(Math.min(left, right));
  }
}
