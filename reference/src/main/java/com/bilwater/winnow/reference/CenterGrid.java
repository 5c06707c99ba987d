package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;

/**
 * One thread's nested grids in up to 3 dimensions, whose cells list the centers that can be nearest
 * to one of their points. A cell with many candidates is divided once enough points have fallen
 * into it, so the grids follow the density of the input and stay small enough for the CPU cache.
 */
final class CenterGrid implements CenterSearch {
  static final int MAX_DIMENSION_COUNT = 3;

  /** The resolution of an axis. */
  private static final int AXIS_BITS = 30;

  /** A division splits each axis in four. */
  private static final int LEVEL_BITS = 2;

  private static final int MAX_UNDIVIDED_CANDIDATES = 6;
  private static final int DIVISION_POINT_COUNT = 32;

  /** Points of a cell with more candidates use {@link #fallback}. */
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
  private final CenterSearch fallback;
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

  /**
   * The grid is a cube around the centers at {@code indexes}; other points use {@code fallback}.
   */
  CenterGrid(double[][] centers, int[] indexes, double absoluteTolerance, CenterSearch fallback) {
    this.absoluteTolerance = absoluteTolerance;
    this.fallback = fallback;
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
  public void offerCenters(double[] point, NearestCenters nearest) {
    double x = point[0];
    double y = dimensionCount > 1 ? point[1] : 0;
    double z = dimensionCount > 2 ? point[2] : 0;
    int unitsX = convertToUnits(x, 0);
    int unitsY = convertToUnits(y, 1);
    int unitsZ = convertToUnits(z, 2);
    int cell = (unitsX | unitsY | unitsZ) < 0 ? -1 : findCell(unitsX, unitsY, unitsZ);
    if (cell < 0 || cells[cell] > MAX_SCANNED_CANDIDATES) {
      fallback.offerCenters(point, nearest);
      return;
    }
    // The bits of squared distances have their order, and compile to code without branches.
    long least = Long.MAX_VALUE;
    long secondLeast = Long.MAX_VALUE;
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
    nearest.offerDistance(nearestCenter, Double.longBitsToDouble(least));
    if (Double.longBitsToDouble(secondLeast) <= nearest.getSquaredTieRadius()) {
      nearest.clearCenters();
      for (int index = start; index < end; index++) {
        nearest.offerCenter(point, cells[index]);
      }
    }
  }

  private double computeSquaredDistance(int center, double x, double y, double z) {
    double offsetX = x - coordinates[MAX_DIMENSION_COUNT * center];
    double offsetY = y - coordinates[MAX_DIMENSION_COUNT * center + 1];
    double offsetZ = z - coordinates[MAX_DIMENSION_COUNT * center + 2];
    return offsetX * offsetX + offsetY * offsetY + offsetZ * offsetZ;
  }

  /** Returns -1 outside the grid. */
  private int convertToUnits(double value, int axis) {
    double units = (value - origin[axis]) * unitsPerLength;
    return units >= 0 && units < 1 << AXIS_BITS ? (int) units : -1;
  }

  private int findCell(int x, int y, int z) {
    int mask = (1 << LEVEL_BITS) - 1;
    int shift = AXIS_BITS;
    int referenceIndex = ROOT_REFERENCE_INDEX;
    int children = 0;
    while (cells[referenceIndex] > 0) {
      children = cells[referenceIndex];
      shift -= LEVEL_BITS;
      referenceIndex =
          children
              + ((x >> shift) & mask)
              + (((y >> shift) & mask) << LEVEL_BITS)
              + (((z >> shift) & mask) << (2 * LEVEL_BITS));
    }
    if (cells[referenceIndex] == 0) {
      int child = createChild(-cells[children - 1], new int[] {x, y, z}, shift);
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
   * Adds the cell of 2^{@code shift} units per side that contains {@code units}. It drops each
   * candidate that is, everywhere in the cell, clearly farther than the one nearest to the
   * midpoint. The difference of two squared distances is linear, so it is least at a corner.
   */
  private int createChild(int parent, int[] units, int shift) {
    double[] midpoint = new double[MAX_DIMENSION_COUNT];
    // The margins cover the rounding of convertToUnits and of the midpoint.
    double halfSide = ((1 << shift) / 2.0 + 1) / unitsPerLength;
    for (int axis = 0; axis < dimensionCount; axis++) {
      midpoint[axis] =
          origin[axis] + ((units[axis] >> shift) + 0.5) * (1 << shift) / unitsPerLength;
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
