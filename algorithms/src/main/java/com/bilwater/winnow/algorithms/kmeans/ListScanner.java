package com.bilwater.winnow.algorithms.kmeans;

import java.util.Arrays;

/**
 * Finds the nearest center in each row's list of a {@link CenterGrid}. A pass compares every
 * unfinished row with one group of its list. Each random access has its own short loop, so that the
 * cache misses of many rows overlap.
 */
final class ListScanner {
  /** Lists are padded to a multiple of this length. */
  static final int GROUP_LENGTH = 4;

  private final PointSet centers;
  private final IntArray pool;
  private final int[] rows;
  private final int[] cursors;
  private final int[] ends;
  private final int[] members;
  private final double[] column;
  private final double[] sums;
  private int activeCount;

  ListScanner(PointSet centers, IntArray pool, int batchRows) {
    this.centers = centers;
    this.pool = pool;
    rows = new int[batchRows];
    cursors = new int[batchRows];
    ends = new int[batchRows];
    members = new int[GROUP_LENGTH * batchRows];
    column = new double[members.length];
    sums = new double[members.length];
  }

  /** Queues {@code row}, whose list is the non-empty range [start, end) of the pool. */
  void addRow(int row, int start, int end) {
    rows[activeCount++] = row;
    cursors[row] = start;
    ends[row] = end;
  }

  /** Lowers the squared distance of each queued row; returns the number of those rows. */
  int scanLists(PointBatch batch) {
    int queuedCount = activeCount;
    while (activeCount > 0) {
      loadMembers();
      Arrays.fill(sums, 0, GROUP_LENGTH * activeCount, 0);
      for (int dimension = 0; dimension < batch.coordinates.length; dimension++) {
        centers.gatherCoordinates(members, GROUP_LENGTH * activeCount, dimension, column);
        addSquares(batch.coordinates[dimension]);
      }
      updateNearest(batch);
      advanceCursors();
    }
    return queuedCount;
  }

  private void loadMembers() {
    for (int position = 0; position < activeCount; position++) {
      long cursor = cursors[rows[position]];
      for (int member = 0; member < GROUP_LENGTH; member++) {
        members[GROUP_LENGTH * position + member] = pool.get(cursor + member);
      }
    }
  }

  private void addSquares(double[] coordinates) {
    for (int position = 0; position < activeCount; position++) {
      double coordinate = coordinates[rows[position]];
      for (int member = 0; member < GROUP_LENGTH; member++) {
        int index = GROUP_LENGTH * position + member;
        double difference = coordinate - column[index];
        sums[index] = Math.fma(difference, difference, sums[index]);
      }
    }
  }

  private void updateNearest(PointBatch batch) {
    for (int position = 0; position < activeCount; position++) {
      int row = rows[position];
      long bestBits = Double.doubleToRawLongBits(batch.squaredDistances[row]);
      int best = batch.nearestCenters[row];
      for (int member = 0; member < GROUP_LENGTH; member++) {
        int index = GROUP_LENGTH * position + member;
        long excess = Double.doubleToRawLongBits(sums[index]) - bestBits;
        bestBits += excess & (excess >> 63);
        best ^= (best ^ members[index]) & (int) (excess >> 63);
      }
      batch.squaredDistances[row] = Double.longBitsToDouble(bestBits);
      batch.nearestCenters[row] = best;
    }
  }

  private void advanceCursors() {
    int remainingCount = 0;
    for (int position = 0; position < activeCount; position++) {
      int row = rows[position];
      cursors[row] += GROUP_LENGTH;
      rows[remainingCount] = row;
      remainingCount += (cursors[row] - ends[row]) >>> 31;
    }
    activeCount = remainingCount;
  }
}
