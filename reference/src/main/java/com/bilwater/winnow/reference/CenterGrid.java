package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Nested grids in up to 3 dimensions, whose cells list the centers that can be nearest to one of
 * their points. A cell is divided into 64 once enough points have fallen into it, so the grids
 * follow the density of the input.
 *
 * <p>If a cell has midpoint m and radius r, and the nearest center to m has distance d, then a
 * center farther than d + 2r from m is nearest to no point of the cell.
 *
 * <p>Threads share the cells without locks. A race can only lose a count or compute a cell twice.
 */
final class CenterGrid implements CenterSearch {
  static final int MAX_DIMENSION_COUNT = 3;

  private static final int CHILD_BITS = 6;

  /** The resolution of an axis, which is a multiple of the bits of every level. */
  private static final int AXIS_BITS = 30;

  /** A cell is divided when its searches have computed this many distances beyond the first. */
  private static final int DIVISION_DISTANCE_COUNT = 1024;

  /** Bounds the memory to some hundred MB. Points in further cells use {@link #fallback}. */
  private static final long MAX_CANDIDATE_COUNT = 32 << 20;

  private static final int CELL_CANDIDATES_OVERHEAD = 16;
  private static final int MAX_LEAF_CANDIDATES = 64;

  private static final class Cell {
    final int[] candidates;
    int extraDistanceCount;
    @Nullable Cell @Nullable [] children;

    Cell(int[] candidates) {
      this.candidates = candidates;
    }
  }

  private final double[][] centers;
  private final double absoluteTolerance;
  private final CenterSearch fallback;
  private final int dimensionCount;
  private final int levelBits;
  private final double[] origin;
  private final double unitsPerLength;
  private final Cell root;
  private final AtomicLong candidateCount = new AtomicLong();

  /**
   * The grid is a cube around the centers at {@code indexes}; other points use {@code fallback}.
   */
  CenterGrid(double[][] centers, int[] indexes, double absoluteTolerance, CenterSearch fallback) {
    this.centers = centers;
    this.absoluteTolerance = absoluteTolerance;
    this.fallback = fallback;
    dimensionCount = centers[0].length;
    levelBits = CHILD_BITS / dimensionCount;
    List<DoubleSummaryStatistics> axes =
        IntStream.range(0, dimensionCount)
            .mapToObj(
                axis ->
                    Arrays.stream(centers).mapToDouble(center -> center[axis]).summaryStatistics())
            .toList();
    double width =
        axes.stream().mapToDouble(axis -> axis.getMax() - axis.getMin()).max().orElseThrow();
    origin = axes.stream().mapToDouble(axis -> axis.getMin() - width / 2).toArray();
    unitsPerLength = (1 << AXIS_BITS) / (2 * width);
    root = new Cell(indexes);
  }

  @Override
  public void offerCenters(double[] point, NearestCenters nearest) {
    int x = convertToUnits(point, 0);
    int y = dimensionCount > 1 ? convertToUnits(point, 1) : 0;
    int z = dimensionCount > 2 ? convertToUnits(point, 2) : 0;
    Cell cell = (x | y | z) < 0 ? null : findLeaf(x, y, z);
    if (cell == null || cell.candidates.length > MAX_LEAF_CANDIDATES) {
      fallback.offerCenters(point, nearest);
      return;
    }
    for (int candidate : cell.candidates) {
      nearest.offerCenter(point, candidate);
    }
  }

  /** Returns -1 outside the grid. */
  private int convertToUnits(double[] point, int axis) {
    double units = (point[axis] - origin[axis]) * unitsPerLength;
    return units >= 0 && units < 1 << AXIS_BITS ? (int) units : -1;
  }

  private Cell findLeaf(int x, int y, int z) {
    int mask = (1 << levelBits) - 1;
    int shift = AXIS_BITS;
    Cell cell = root;
    for (@Nullable Cell[] children = cell.children; children != null; children = cell.children) {
      shift -= levelBits;
      int childIndex =
          (x >> shift & mask)
              | (y >> shift & mask) << levelBits
              | (z >> shift & mask) << 2 * levelBits;
      Cell child = children[childIndex];
      if (child == null) {
        child = createCell(cell, new int[] {x, y, z}, shift);
        children[childIndex] = child;
      }
      cell = child;
    }
    // Cells with few candidates are not written to, so that the cores can share their cache lines.
    if (cell.candidates.length > 2 && shift > 0 && candidateCount.get() < MAX_CANDIDATE_COUNT) {
      cell.extraDistanceCount += Math.min(cell.candidates.length, MAX_LEAF_CANDIDATES);
      if (cell.extraDistanceCount >= DIVISION_DISTANCE_COUNT) {
        cell.children = new Cell[1 << CHILD_BITS];
      }
    }
    return cell;
  }

  /** Returns the cell of 2^{@code shift} units per side that contains {@code units}. */
  private Cell createCell(Cell parent, int[] units, int shift) {
    double[] midpoint = new double[dimensionCount];
    // The margins cover the rounding of convertToUnits and of the midpoint.
    double radius = Math.sqrt(dimensionCount) * ((1 << shift) / 2.0 + 1) / unitsPerLength;
    for (int axis = 0; axis < dimensionCount; axis++) {
      midpoint[axis] =
          origin[axis] + ((units[axis] >> shift) + 0.5) * (1 << shift) / unitsPerLength;
      radius += Math.ulp(midpoint[axis]);
    }
    int[] candidates = parent.candidates;
    double[] squaredDistances = new double[candidates.length];
    double minSquaredDistance = Double.POSITIVE_INFINITY;
    for (int index = 0; index < candidates.length; index++) {
      squaredDistances[index] =
          NearestCenters.computeSquaredDistance(midpoint, centers[candidates[index]]);
      minSquaredDistance = Math.min(minSquaredDistance, squaredDistances[index]);
    }
    double maxDistance =
        (Math.sqrt(minSquaredDistance) + 2 * radius) * (1 + 2 * NearestCenters.RELATIVE_TOLERANCE)
            + 2 * absoluteTolerance;
    int[] keptCandidates = new int[candidates.length];
    int keptCount = 0;
    for (int index = 0; index < candidates.length; index++) {
      keptCandidates[keptCount] = candidates[index];
      keptCount += squaredDistances[index] <= maxDistance * maxDistance ? 1 : 0;
    }
    candidateCount.addAndGet(keptCount + CELL_CANDIDATES_OVERHEAD);
    return new Cell(Arrays.copyOf(keptCandidates, keptCount));
  }
}
