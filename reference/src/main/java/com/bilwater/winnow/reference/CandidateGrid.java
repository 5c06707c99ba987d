package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;

/**
 * One thread's nested grids in up to 3 dimensions, whose cells list the centers that can be nearest
 * to one of their points. A cell with many candidates is divided once enough points have fallen
 * into it, so the grids follow the density of the input and stay small enough for the CPU cache.
 */
final class CandidateGrid implements CenterFilter {
  static final int MAX_DIMENSION_COUNT = 3;

  /** The resolution of an axis. */
  private static final int AXIS_BITS = 30;

  /** A division splits each axis in four. */
  private static final int LEVEL_BITS = 2;

  private static final int MAX_UNDIVIDED_CANDIDATES = 6;
  private static final int DIVISION_POINT_COUNT = 32;

  /** Points of a cell with more candidates are left to the tree. */
  private static final int MAX_SCANNED_CANDIDATES = 64;

  /** No cell is divided once {@link #cells} is this long. */
  private static final int MAX_TABLE_LENGTH = 1 << 23;

  /**
   * A cell is its candidate count, the number of points that it has received, and its candidates.
   */
  private static final int CELL_HEADER_LENGTH = 2;

  private static final int ROOT_REFERENCE_INDEX = 0;

  /** Three per center; absent axes are 0. */
  private final double[] coordinates;

  private final double absoluteTolerance;
  private final int dimensionCount;
  private final double[] origin = new double[MAX_DIMENSION_COUNT];
  private final double unitsPerLength;

  /**
   * Cells and references. A positive reference is the index of a divided cell's references to its
   * children, which follow the reference to the cell as it was. A negative one is the negated index
   * of a cell, and 0 stands for a child that has received no point.
   */
  private int[] cells = new int[1024];

  private int tableLength = 1;

  /** By row of the current batch. */
  private final int[][] units = new int[MAX_DIMENSION_COUNT][PointBatch.CAPACITY];

  private final int[] references = new int[PointBatch.CAPACITY];
  private final int[] candidateCounts = new int[PointBatch.CAPACITY];
  private final int[] descendingRows = new int[PointBatch.CAPACITY];
  private final double[] zeros = new double[PointBatch.CAPACITY];

  /**
   * The grid is a cube around the centers at {@code indexes}; other points are left to the tree.
   */
  CandidateGrid(double[][] centers, int[] indexes, double absoluteTolerance) {
    this.absoluteTolerance = absoluteTolerance;
    dimensionCount = centers[0].length;
    coordinates = new double[MAX_DIMENSION_COUNT * centers.length];
    double width = 0;
    for (int axis = 0; axis < dimensionCount; axis++) {
      DoubleSummaryStatistics values = new DoubleSummaryStatistics();
      for (int center : indexes) {
        coordinates[MAX_DIMENSION_COUNT * center + axis] = centers[center][axis];
        values.accept(centers[center][axis]);
      }
      origin[axis] = values.getMin();
      width = Math.max(width, values.getMax() - values.getMin());
    }
    for (int axis = 0; axis < dimensionCount; axis++) {
      origin[axis] -= width / 2;
    }
    unitsPerLength = (1 << AXIS_BITS) / (2 * width);
    int root = addCell(indexes, indexes.length);
    cells[ROOT_REFERENCE_INDEX] = -root;
  }

  @Override
  public void findNearestCenters(PointBatch points) {
    double[] xs = points.columns[0];
    double[] ys = dimensionCount > 1 ? points.columns[1] : zeros;
    double[] zs = dimensionCount > 2 ? points.columns[2] : zeros;
    for (int axis = 0; axis < dimensionCount; axis++) {
      convertToUnits(points.columns[axis], points.size, axis);
    }
    descendLevels(points.size);
    for (int row = 0; row < points.size; row++) {
      int cell = -references[row];
      int candidateCount = candidateCounts[row];
      if ((units[0][row] | units[1][row] | units[2][row]) < 0) {
        candidateCount = Integer.MAX_VALUE;
      } else if (cell == 0 || candidateCount > MAX_UNDIVIDED_CANDIDATES) {
        cell = refineCell(row);
        candidateCount = cells[cell];
      }
      if (candidateCount > MAX_SCANNED_CANDIDATES) {
        points.secondSquaredDistances[row] = 0;
      } else {
        scanCandidates(cell, xs[row], ys[row], zs[row], points, row);
      }
    }
  }

  /**
   * Moves all points down one level at a time and without branches, so that cache misses overlap.
   */
  private void descendLevels(int rowCount) {
    int descendingCount = cells[ROOT_REFERENCE_INDEX] > 0 ? rowCount : 0;
    Arrays.fill(references, cells[ROOT_REFERENCE_INDEX]);
    Arrays.setAll(descendingRows, row -> row);
    for (int shift = AXIS_BITS - LEVEL_BITS; descendingCount > 0; shift -= LEVEL_BITS) {
      int remainingCount = 0;
      for (int index = 0; index < descendingCount; index++) {
        int row = descendingRows[index];
        references[row] = cells[references[row] + getChildIndex(row, shift)];
      }
      for (int index = 0; index < descendingCount; index++) {
        int row = descendingRows[index];
        descendingRows[remainingCount] = row;
        remainingCount += -references[row] >>> 31;
      }
      descendingCount = remainingCount;
    }
    for (int row = 0; row < rowCount; row++) {
      candidateCounts[row] = cells[-references[row]];
    }
  }

  private int getChildIndex(int row, int shift) {
    int mask = (1 << LEVEL_BITS) - 1;
    return ((units[0][row] >> shift) & mask)
        | (((units[1][row] >> shift) & mask) << LEVEL_BITS)
        | (((units[2][row] >> shift) & mask) << (2 * LEVEL_BITS));
  }

  private void scanCandidates(int cell, double x, double y, double z, PointBatch points, int row) {
    // The bits of squared distances have their order, and allow code without branches.
    long least = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    long secondLeast = least;
    int nearestCenter = 0;
    int start = cell + CELL_HEADER_LENGTH;
    int end = start + cells[cell];
    for (int index = start; index < end; index++) {
      long bits = Double.doubleToRawLongBits(computeSquaredDistance(cells[index], x, y, z));
      long lessMask = (bits - least) >> 63;
      long greater = bits ^ ((bits ^ least) & lessMask);
      secondLeast += (greater - secondLeast) & ((greater - secondLeast) >> 63);
      least ^= (least ^ bits) & lessMask;
      nearestCenter ^= (nearestCenter ^ cells[index]) & (int) lessMask;
    }
    points.nearestCenters[row] = nearestCenter;
    points.squaredDistances[row] = Double.longBitsToDouble(least);
    points.secondSquaredDistances[row] = Double.longBitsToDouble(secondLeast);
  }

  private double computeSquaredDistance(int center, double x, double y, double z) {
    double offsetX = x - coordinates[MAX_DIMENSION_COUNT * center];
    double offsetY = y - coordinates[MAX_DIMENSION_COUNT * center + 1];
    double offsetZ = z - coordinates[MAX_DIMENSION_COUNT * center + 2];
    return offsetX * offsetX + offsetY * offsetY + offsetZ * offsetZ;
  }

  /** A value outside the grid becomes -1. */
  private void convertToUnits(double[] values, int rowCount, int axis) {
    for (int row = 0; row < rowCount; row++) {
      double offset = (values[row] - origin[axis]) * unitsPerLength;
      units[axis][row] = offset >= 0 && offset < 1 << AXIS_BITS ? (int) offset : -1;
    }
  }

  /** Returns the cell of a point, which this creates if necessary, and divides if it is due. */
  private int refineCell(int row) {
    int shift = AXIS_BITS;
    int referenceIndex = ROOT_REFERENCE_INDEX;
    int children = 0;
    while (cells[referenceIndex] > 0) {
      children = cells[referenceIndex];
      shift -= LEVEL_BITS;
      referenceIndex = children + getChildIndex(row, shift);
    }
    if (cells[referenceIndex] == 0) {
      int child = createChild(-cells[children - 1], row, shift);
      cells[referenceIndex] = -child;
    }
    int cell = -cells[referenceIndex];
    if (cells[cell] > MAX_UNDIVIDED_CANDIDATES
        && ++cells[cell + 1] == DIVISION_POINT_COUNT
        && shift > 0
        && tableLength < MAX_TABLE_LENGTH) {
      int start = allocateElements(1 + (1 << (LEVEL_BITS * dimensionCount)));
      cells[start] = -cell;
      cells[referenceIndex] = start + 1;
    }
    return cell;
  }

  /**
   * Adds the cell of 2^{@code shift} units per side that contains a point. It drops each candidate
   * that is, everywhere in the cell, clearly farther than the one nearest to the midpoint. The
   * difference of two squared distances is linear, so it is least at a corner.
   */
  private int createChild(int parent, int row, int shift) {
    double[] midpoint = new double[MAX_DIMENSION_COUNT];
    // The margins cover the rounding of convertToUnits and of the midpoint.
    double halfSide = ((1 << shift) / 2.0 + 1) / unitsPerLength;
    for (int axis = 0; axis < dimensionCount; axis++) {
      midpoint[axis] =
          origin[axis] + ((units[axis][row] >> shift) + 0.5) * (1 << shift) / unitsPerLength;
      halfSide += Math.ulp(midpoint[axis]);
    }
    int start = parent + CELL_HEADER_LENGTH;
    int[] candidates = Arrays.copyOfRange(cells, start, start + cells[parent]);
    double[] squaredDistances = new double[candidates.length];
    int least = 0;
    for (int index = 0; index < candidates.length; index++) {
      squaredDistances[index] =
          computeSquaredDistance(candidates[index], midpoint[0], midpoint[1], midpoint[2]);
      least = squaredDistances[index] < squaredDistances[least] ? index : least;
    }
    double maxDistance = Math.sqrt(squaredDistances[least]) + 2 * halfSide;
    double tieRadius =
        maxDistance * (1 + 2 * NearestCenters.RELATIVE_TOLERANCE) + 2 * absoluteTolerance;
    double tieMargin = tieRadius * tieRadius - maxDistance * maxDistance;
    int nearestOffset = MAX_DIMENSION_COUNT * candidates[least];
    int keptCount = 0;
    for (int index = 0; index < candidates.length; index++) {
      double minDifference = squaredDistances[index] - squaredDistances[least];
      for (int axis = 0; axis < dimensionCount; axis++) {
        double offset =
            coordinates[MAX_DIMENSION_COUNT * candidates[index] + axis]
                - coordinates[nearestOffset + axis];
        minDifference -= 2 * halfSide * Math.abs(offset);
      }
      candidates[keptCount] = candidates[index];
      keptCount += minDifference > tieMargin ? 0 : 1;
    }
    return addCell(candidates, keptCount);
  }

  private int addCell(int[] candidates, int candidateCount) {
    int cell = allocateElements(CELL_HEADER_LENGTH + candidateCount);
    cells[cell] = candidateCount;
    System.arraycopy(candidates, 0, cells, cell + CELL_HEADER_LENGTH, candidateCount);
    return cell;
  }

  private int allocateElements(int count) {
    if (tableLength + count > cells.length) {
      cells = Arrays.copyOf(cells, 2 * tableLength + count);
    }
    tableLength += count;
    return tableLength - count;
  }
}
