package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.CentralCube;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.Rounding;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Exact nearest-center search in high dimensions that first tries the center of an earlier row in
 * the same cell of a coarse grid.
 *
 * <p>A center is the only nearest one if the row is within half of its distance to every other
 * center (Elkan 2003), so a hit costs one distance. Misses are collected into full batches for a
 * {@link CenterIndex}, which reorders the rows. See journal/kmeans-search.md.
 */
public final class CachedSearch {
  private static final int CELL_BITS = 15;

  /** The misses per center that fill the table. Beyond them, a third of the rows must be hits. */
  private static final int INITIAL_MISSES_PER_CENTER = 16;

  private final PointSet centers;
  private final CenterIndex.Search index;
  private final Consumer<PointBatch> consumer;
  private final CentralCube cube;
  private final char[] centersBySlot;

  private final double[] squaredRadii;

  private final PointBatch misses;
  private final double[] scratch;
  private final int[] hitRows;
  private final int[] missRows;

  /** The cache is bypassed once this is negative. */
  private long remainingMissCount;

  /** Creates a search that passes each row to {@code consumer} once, with its nearest center. */
  public CachedSearch(
      CenterCache cache, CenterIndex.Search index, int batchRows, Consumer<PointBatch> consumer) {
    centers = cache.centers;
    this.index = index;
    this.consumer = consumer;
    cube = cache.cube;
    centersBySlot = cache.centersBySlot;
    squaredRadii = cache.squaredRadii;
    misses =
        new PointBatch(new double[centers.getDimensionCount()][batchRows], new double[batchRows]);
    scratch = new double[batchRows];
    hitRows = new int[batchRows];
    missRows = new int[batchRows];
    remainingMissCount = 2L * batchRows + (long) INITIAL_MISSES_PER_CENTER * centers.getCount();
  }

  /** Searches the rows of {@code batch}, some of them in a later call, and overwrites it. */
  public void searchBatch(PointBatch batch) {
    if (remainingMissCount < 0) {
      index.findNearest(batch);
      consumer.accept(batch);
      return;
    }
    computeCellNumbers(batch);
    readTable(batch);
    Arrays.fill(batch.squaredDistances, 0);
    for (int dimension = 0; dimension < batch.coordinates.length; dimension++) {
      centers.gatherCoordinates(batch.nearestCenters, batch.rowCount, dimension, scratch);
      addSquares(batch.coordinates[dimension], scratch, batch.rowCount, batch.squaredDistances);
    }
    int hitCount = partitionRows(batch);
    int missCount = batch.rowCount - hitCount;
    remainingMissCount += 2L * hitCount - missCount;
    for (int start = 0; start < missCount; ) {
      int count = Math.min(missCount - start, missRows.length - misses.rowCount);
      misses.appendRows(batch, missRows, start, count);
      start += count;
      if (misses.rowCount == missRows.length) {
        flushMisses();
      }
    }
    if (hitCount > 0) {
      batch.keepSearchedRows(hitRows, hitCount);
      consumer.accept(batch);
    }
  }

  /** Searches the rows that {@link #searchBatch} has deferred. */
  public void flushMisses() {
    if (misses.rowCount > 0) {
      index.findNearest(misses);
      computeCellNumbers(misses);
      updateTable();
      consumer.accept(misses);
      misses.rowCount = 0;
    }
  }

  /** Sets {@link #scratch} to the row-major number of each row's cell. */
  private void computeCellNumbers(PointBatch batch) {
    int bitCount = Math.ceilDiv(CELL_BITS, batch.coordinates.length);
    Arrays.fill(scratch, 0);
    for (int dimension = 0; dimension * bitCount < CELL_BITS; dimension++) {
      addCellCoordinates(
          batch.coordinates[dimension], batch.rowCount, cube.middle()[dimension], 1 << bitCount);
    }
  }

  private void addCellCoordinates(double[] column, int rowCount, double middle, double cellCount) {
    // The centers span half of the cube's side. An odd radix keeps every dimension in the low bits.
    double radix = cellCount + 1;
    double scale = 2 * cellCount / cube.side();
    for (int row = 0; row < rowCount; row++) {
      scratch[row] = scratch[row] * radix + Math.floor((column[row] - middle) * scale);
    }
  }

  private int getSlot(int row) {
    return (int) Rounding.roundToLong(scratch[row]) & (centersBySlot.length - 1);
  }

  private void readTable(PointBatch batch) {
    for (int row = 0; row < batch.rowCount; row++) {
      batch.nearestCenters[row] = centersBySlot[getSlot(row)];
    }
  }

  private static void addSquares(double[] first, double[] second, int rowCount, double[] sums) {
    for (int row = 0; row < rowCount; row++) {
      double difference = first[row] - second[row];
      sums[row] = Math.fma(difference, difference, sums[row]);
    }
  }

  /** Fills {@link #hitRows} and {@link #missRows}, and returns the number of hits. */
  private int partitionRows(PointBatch batch) {
    int hitCount = 0;
    for (int row = 0; row < batch.rowCount; row++) {
      hitRows[hitCount] = row;
      missRows[row - hitCount] = row;
      hitCount += batch.squaredDistances[row] < squaredRadii[batch.nearestCenters[row]] ? 1 : 0;
    }
    return hitCount;
  }

  private void updateTable() {
    for (int row = 0; row < misses.rowCount; row++) {
      int center = misses.nearestCenters[row];
      if (misses.squaredDistances[row] < squaredRadii[center]) {
        centersBySlot[getSlot(row)] = (char) center;
      }
    }
  }
}
