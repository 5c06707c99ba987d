package com.bilwater.winnow.algorithms.kmeans;

import java.util.Arrays;

/**
 * Drops rows that cannot enter a sample, without a search. It remembers a nearby candidate for each
 * hashed cell of a uniform grid. The distance to any candidate bounds a row's priority, so a hash
 * collision only makes the filter keep a row.
 */
final class SampleFilter {
  private static final int TABLE_BITS = 17;

  /** The ratio of the distance at which a typical row is sampled to the side of a cell. */
  private static final double CELLS_PER_RADIUS = 2;

  private final PointSet candidates;
  private final int[] table = new int[1 << TABLE_BITS];
  private final long[] hashes;
  private final int[] rows;
  private final double[] column;

  SampleFilter(PointSet candidates) {
    this.candidates = candidates;
    rows = new int[PointBatch.getMaxRowCount(candidates.getDimensionCount())];
    hashes = new long[rows.length];
    column = new double[rows.length];
  }

  /** Removes rows whose weight x squared distance is provably at most {@code threshold}. */
  void filterRows(PointBatch batch, double threshold) {
    // The cell size changes in large steps, because each change invalidates the table.
    double scale = Math.scalb(CELLS_PER_RADIUS, -(Math.getExponent(threshold) >> 1));
    Arrays.fill(hashes, 0);
    for (double[] coordinates : batch.coordinates) {
      hashColumn(coordinates, scale, batch.rowCount);
    }
    readTable(batch.nearestCenters, batch.rowCount);
    Arrays.fill(batch.squaredDistances, 0);
    for (int dimension = 0; dimension < batch.coordinates.length; dimension++) {
      candidates.gatherCoordinates(batch.nearestCenters, batch.rowCount, dimension, column);
      addSquares(batch.coordinates[dimension], batch.squaredDistances, batch.rowCount);
    }
    batch.retainRows(rows, selectRows(batch, threshold));
  }

  /** Remembers the nearest candidates of the rows that {@link #filterRows} kept. */
  void recordNearest(PointBatch batch) {
    for (int row = 0; row < batch.rowCount; row++) {
      table[getSlot(rows[row])] = batch.nearestCenters[row];
    }
  }

  private int getSlot(int row) {
    return (int) (hashes[row] >>> (Long.SIZE - TABLE_BITS));
  }

  private void hashColumn(double[] coordinates, double scale, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] =
          (hashes[row] + Rounding.roundToLong(coordinates[row] * scale)) * 0x9e3779b97f4a7c15L;
    }
  }

  private void readTable(int[] guesses, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      guesses[row] = table[getSlot(row)];
    }
  }

  private void addSquares(double[] coordinates, double[] sums, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      double difference = coordinates[row] - column[row];
      sums[row] = Math.fma(difference, difference, sums[row]);
    }
  }

  private int selectRows(PointBatch batch, double threshold) {
    int keptCount = 0;
    for (int row = 0; row < batch.rowCount; row++) {
      rows[keptCount] = row;
      keptCount +=
          (int)
              (Double.doubleToRawLongBits(
                      threshold - batch.weights[row] * batch.squaredDistances[row])
                  >>> 63);
    }
    return keptCount;
  }
}
