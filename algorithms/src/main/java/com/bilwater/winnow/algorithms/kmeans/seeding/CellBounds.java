package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.Rounding;
import java.util.Arrays;

/**
 * Bounds a row's distance by that to one candidate, in up to three dimensions. A table has a nearby
 * candidate for each cell of a uniform grid. Any candidate gives a valid bound, so cells may share
 * a slot.
 */
final class CellBounds implements DistanceBounds {
  private static final int CELLS_PER_CANDIDATE = 8;

  /** The least ratio of the distance at which a row is certain to be sampled to a cell's side. */
  private static final double MIN_CELLS_PER_RADIUS = 4;

  /** A change of the cell size refills the table, so it waits for this growth of the side. */
  private static final double MAX_SIDE_GROWTH = 1.5;

  private static final double MIN_SIDE = 0x1p-450;

  /** Converts squared degrees to a squared chord, with a margin for rounding. */
  private static final double CHORD_FACTOR = 1.01 * Math.toRadians(1) * Math.toRadians(1);

  /** Covers the rounding error of a candidate's position, which is below 1e-13 radians. */
  private static final double CHORD_TOLERANCE = 1e-24;

  private final CandidatePositions candidates;
  private final DistinctSample sample;
  private final int dimensionCount;
  private final char[] table;

  /** The distance between the slots of adjacent cells in consecutive dimensions. */
  private final int radix;

  private final double preferredSide;
  private final double[] values = new double[PointBatch.getMaxRowCount(1)];
  private final int[] indexes = new int[values.length];
  private double side;

  CellBounds(CandidatePositions candidates, DistinctSample sample) {
    this.candidates = candidates;
    this.sample = sample;
    dimensionCount = candidates.columns().length;
    int cellCount = CELLS_PER_CANDIDATE * candidates.getCount();
    table = new char[Math.min(2 * Integer.highestOneBit(cellCount), 1 << 18)];
    radix = (int) Math.pow(table.length, 1.0 / dimensionCount) | 1;
    // The candidates span half of the cube's side.
    preferredSide = candidates.cube().side() / 2 / Math.pow(cellCount, 1.0 / dimensionCount);
  }

  @Override
  public void computeBounds(PointBatch batch) {
    double radius = Math.sqrt(sample.getThreshold());
    double maxSide =
        (candidates.geographic() ? Math.toDegrees(radius) : radius) / MIN_CELLS_PER_RADIUS;
    double nextSide = Math.max(MIN_SIDE, Math.min(preferredSide, maxSide));
    if (nextSide > MAX_SIDE_GROWTH * side) {
      side = nextSide;
      fillTable();
    }
    computeCellNumbers(batch.positions, 0, batch.rowCount);
    readTable(batch.rowCount);
    Arrays.fill(batch.squaredDistances, 0);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      computeOffsets(batch.positions[dimension], candidates.columns()[dimension], batch.rowCount);
      if (candidates.geographic() && dimension == 1) {
        wrapLongitudes(batch.rowCount);
      }
      addSquares(batch.squaredDistances, batch.rowCount);
    }
    if (candidates.geographic()) {
      convertToChords(batch.squaredDistances, batch.rowCount);
    }
  }

  @Override
  public void recordNearestCandidates(PointBatch batch) {
    computeCellNumbers(batch.positions, 0, batch.rowCount);
    for (int row = 0; row < batch.rowCount; row++) {
      table[getSlot(row, 0)] = (char) (batch.nearestCenters[row] / candidates.stride());
    }
  }

  /** Enters each candidate in the cells around it, and last in its own. */
  private void fillTable() {
    for (int reach = 1; reach >= 0; reach--) {
      for (int first = 0; first < candidates.getCount(); first += values.length) {
        int count = Math.min(values.length, candidates.getCount() - first);
        computeCellNumbers(candidates.columns(), first, count);
        int lineReach = dimensionCount > 1 ? reach : 0;
        for (int line = -lineReach; line <= lineReach; line++) {
          for (int offset = -reach; offset <= reach; offset++) {
            writeTable(first, count, line * radix + offset);
          }
        }
      }
    }
  }

  private void writeTable(int firstCandidate, int count, int slotOffset) {
    for (int row = 0; row < count; row++) {
      table[getSlot(row, slotOffset)] = (char) (firstCandidate + row);
    }
  }

  /**
   * Sets {@link #values} to the row-major cell numbers of {@code count} rows from {@code first}.
   */
  private void computeCellNumbers(double[][] columns, int first, int count) {
    Arrays.fill(values, 0);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      double[] column =
          first == 0
              ? columns[dimension]
              : Arrays.copyOfRange(columns[dimension], first, first + count);
      addCellCoordinates(column, count, candidates.cube().middle()[dimension]);
    }
  }

  private void addCellCoordinates(double[] column, int count, double middle) {
    double scale = 1 / side;
    double factor = radix;
    for (int row = 0; row < count; row++) {
      values[row] = values[row] * factor + Math.rint((column[row] - middle) * scale);
    }
  }

  private int getSlot(int row, int offset) {
    return ((int) Rounding.roundToLong(values[row]) + offset) & (table.length - 1);
  }

  private void readTable(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = table[getSlot(row, 0)];
    }
  }

  private void computeOffsets(double[] column, double[] candidateColumn, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = column[row] - candidateColumn[indexes[row]];
    }
  }

  private void wrapLongitudes(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] -= 360 * Math.rint(values[row] * (1.0 / 360));
    }
  }

  /** Rounds like the search, so that a Euclidean bound needs no margin. */
  private void addSquares(double[] sums, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      sums[row] = Math.fma(values[row], values[row], sums[row]);
    }
  }

  /** No path on the sphere is longer than it is in the plane of latitudes and longitudes. */
  private static void convertToChords(double[] sums, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      sums[row] = sums[row] * CHORD_FACTOR + CHORD_TOLERANCE;
    }
  }
}
