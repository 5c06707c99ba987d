package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.CentralCube;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.points.Rounding;
import java.util.Arrays;

/**
 * A direct-mapped cache of distance bounds for the cells of a uniform grid in up to three
 * dimensions. A cell's bound is the distance of a searched row in it, plus its diagonal.
 *
 * <p>An entry is the cell's coordinates, followed by the upper 16 bits of the squared bound.
 */
final class CellBounds implements DistanceBounds {
  private static final int TABLE_BITS = 16;
  private static final int KEY_BITS = 46;
  private static final long INVALID_KEY = 1L << KEY_BITS;
  private static final int BOUND_BITS = 16;
  private static final int BOUND_SHIFT = Long.SIZE - BOUND_BITS;

  /** Exceeds every squared distance, and is finite so that a weight of 0 gives no NaN. */
  private static final long UNKNOWN_BOUND = Double.doubleToRawLongBits(0x1p1000) >>> BOUND_SHIFT;

  /** The ratio of the distance at which a row is certain to be sampled to the side of a cell. */
  private static final double CELLS_PER_RADIUS = 8;

  /** A change of the cell size clears the table, so it waits for this growth of the threshold. */
  private static final double MAX_THRESHOLD_GROWTH = 4;

  private static final double MIN_THRESHOLD = 0x1p-900;

  /** Exceeds the rounding error of the distance between two unit vectors. */
  private static final double CHORD_TOLERANCE = 1e-14;

  private final DistinctSample sample;
  private final boolean geographic;
  private final double[] origin;
  private final long[] table = new long[1 << TABLE_BITS];

  /**
   * The coordinates of each row's cell, as one integer; above {@link #INVALID_KEY} if they do not
   * fit.
   */
  private final double[] keys = new double[PointBatch.getMaxRowCount(1)];

  private double maxThreshold = -1;
  private double side;

  CellBounds(PointSpace space, PointSet candidates, DistinctSample sample) {
    this.sample = sample;
    geographic = space.geographic();
    origin = CentralCube.create(candidates, geographic).middle();
  }

  @Override
  public void computeBounds(PointBatch batch) {
    if (sample.getThreshold() > maxThreshold) {
      double threshold = Math.max(MIN_THRESHOLD, sample.getThreshold());
      maxThreshold = MAX_THRESHOLD_GROWTH * threshold;
      side = Math.sqrt(threshold) / CELLS_PER_RADIUS;
      Arrays.fill(table, UNKNOWN_BOUND);
    }
    computeKeys(batch);
    readTable(batch.squaredDistances, batch.rowCount);
  }

  @Override
  public void recordDistances(PointBatch batch) {
    computeKeys(batch);
    double diagonal = side * Math.sqrt(origin.length) + (geographic ? CHORD_TOLERANCE : 0);
    for (int row = 0; row < batch.rowCount; row++) {
      double bound = 1.02 * (Math.sqrt(batch.squaredDistances[row]) + diagonal);
      long roundedBound = (Double.doubleToRawLongBits(bound * bound) >>> BOUND_SHIFT) + 1;
      long key = getKey(row);
      table[getSlot(key)] =
          (key << BOUND_BITS) | (key == INVALID_KEY ? UNKNOWN_BOUND : roundedBound);
    }
  }

  private void computeKeys(PointBatch batch) {
    Arrays.fill(keys, 0);
    for (int dimension = 0; dimension < origin.length; dimension++) {
      addKeyBits(batch.positions[dimension], batch.rowCount, dimension);
    }
  }

  private void addKeyBits(double[] column, int rowCount, int dimension) {
    int bitCount = KEY_BITS / origin.length;
    double scale = (geographic ? Math.PI / 180 : 1) / side;
    double start = origin[dimension];
    double cellCount = Math.scalb(1.0, bitCount);
    double maxCell = cellCount / 2 - 1;
    // Only floating-point operations, so that the compiler vectorizes the loop.
    for (int row = 0; row < rowCount; row++) {
      double cell = Math.rint((column[row] - start) * scale);
      double excess = Math.abs(cell) - maxCell;
      keys[row] =
          keys[row] * cellCount + (cell + maxCell) + (excess + Math.abs(excess)) * INVALID_KEY;
    }
  }

  private long getKey(int row) {
    return Math.min(Rounding.roundToLong(keys[row]), INVALID_KEY);
  }

  /**
   * The multiplier is not the golden ratio, with which cells of a plane collide at short offsets.
   */
  private static int getSlot(long key) {
    return (int) ((key * 0xbf58476d1ce4e5b9L) >>> (Long.SIZE - TABLE_BITS));
  }

  private void readTable(double[] bounds, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      // The entry of another cell leaves bits above those of the bound.
      long key = getKey(row);
      long bound = (table[getSlot(key)] ^ (key << BOUND_BITS)) & Long.MAX_VALUE;
      bounds[row] = Double.longBitsToDouble(Math.min(bound, UNKNOWN_BOUND) << BOUND_SHIFT);
    }
  }
}
