package com.bilwater.winnow.reference;

import java.util.Arrays;

/**
 * Computes the distance to every center. Each step is a short loop over the points, because the
 * compiler vectorizes no long loop body.
 */
final class CenterScan implements CenterFilter {
  /** With more than this many centers per 2^d, a k-d tree prunes enough to be faster. */
  static final double MAX_CENTERS_PER_ORTHANT = 32;

  private final double[][] centers;
  private final int[] indexes;
  private final double[] sums = new double[PointBatch.CAPACITY];
  private final long[] keys = new long[PointBatch.CAPACITY];
  private final long[] leastKeys = new long[PointBatch.CAPACITY];
  private final long[] secondKeys = new long[PointBatch.CAPACITY];

  /** A key is the bits of a squared distance, with a position in {@link #indexes} in these bits. */
  private final long positionMask;

  private int rowCount;

  CenterScan(double[][] centers, int[] indexes) {
    this.centers = centers;
    this.indexes = indexes;
    positionMask = 2L * Integer.highestOneBit(indexes.length) - 1;
  }

  @Override
  public void findNearestCenters(PointBatch points) {
    rowCount = points.size;
    Arrays.fill(leastKeys, Long.MAX_VALUE);
    Arrays.fill(secondKeys, Double.doubleToRawLongBits(Double.POSITIVE_INFINITY));
    double[][] columns = points.columns;
    for (int position = 0; position < indexes.length; position++) {
      double[] center = centers[indexes[position]];
      Arrays.fill(sums, 0, rowCount, 0);
      for (int axis = 0; axis + 1 < center.length; axis += 2) {
        addTwoAxes(columns[axis], center[axis], columns[axis + 1], center[axis + 1]);
      }
      if (center.length % 2 == 1) {
        addAxis(columns[center.length - 1], center[center.length - 1]);
      }
      computeKeys(position);
      keepLeastKeys();
    }
    for (int row = 0; row < points.size; row++) {
      int nearest = indexes[(int) (leastKeys[row] & positionMask)];
      double squaredDistance = 0;
      for (int axis = 0; axis < columns.length; axis++) {
        double offset = columns[axis][row] - centers[nearest][axis];
        squaredDistance += offset * offset;
      }
      points.nearestCenters[row] = nearest;
      points.squaredDistances[row] = squaredDistance;
      // Clearing the position rounds down, which can only report a tie that does not exist.
      points.secondSquaredDistances[row] = Double.longBitsToDouble(secondKeys[row] & ~positionMask);
    }
  }

  private void addTwoAxes(
      double[] firstColumn, double first, double[] secondColumn, double second) {
    for (int row = 0; row < rowCount; row++) {
      double firstOffset = firstColumn[row] - first;
      double secondOffset = secondColumn[row] - second;
      sums[row] += firstOffset * firstOffset + secondOffset * secondOffset;
    }
  }

  private void addAxis(double[] column, double value) {
    for (int row = 0; row < rowCount; row++) {
      sums[row] += (column[row] - value) * (column[row] - value);
    }
  }

  private void computeKeys(long position) {
    long distanceMask = ~positionMask;
    for (int row = 0; row < rowCount; row++) {
      keys[row] = (Double.doubleToRawLongBits(sums[row]) & distanceMask) | position;
    }
  }

  private void keepLeastKeys() {
    for (int row = 0; row < rowCount; row++) {
      secondKeys[row] = Math.min(secondKeys[row], Math.max(leastKeys[row], keys[row]));
      leastKeys[row] = Math.min(leastKeys[row], keys[row]);
    }
  }
}
