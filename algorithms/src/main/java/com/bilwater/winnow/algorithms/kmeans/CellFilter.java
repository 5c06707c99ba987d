package com.bilwater.winnow.algorithms.kmeans;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Finds the centers of a list that can be nearest to a point in a cube. It drops each center that
 * the one nearest to the cube's middle dominates throughout the cube (Kanungo et al. 2002).
 * Coordinates are in units of the smallest cell of a {@link CenterGrid}.
 */
final class CellFilter {
  private static final int CHUNK_LENGTH = 2048;

  /** Covers the rounding of coordinates, which is below 1e-6 units within the grid. */
  private static final double TOLERANCE = 1e-5;

  /** Keeps squares finite. The grid contains a center, which dominates any that is this far. */
  private static final double MAX_COORDINATE = 0x1p100;

  private final PointSet centers;
  private final IntArray pool;
  private final double[] origin;
  private final double scale;
  private final int[] members = new int[CHUNK_LENGTH];
  private final int[] survivors = new int[CHUNK_LENGTH];
  private final double[][] columns = new double[CenterGrid.MAX_DIMENSION_COUNT][CHUNK_LENGTH];
  private int chunkStart = -1;
  private int chunkLength;
  private double nearestDistance;
  private double nearestX;
  private double nearestY;
  private double nearestZ;

  CellFilter(PointSet centers, IntArray pool, double[] origin, double scale) {
    this.centers = centers;
    this.pool = pool;
    this.origin = origin;
    this.scale = scale;
  }

  /**
   * Copies the survivors of the pool's range [start, end) to {@code target}; returns their count.
   */
  int filterCenters(int start, int end, double[] middle, double halfSide, int target) {
    nearestDistance = Double.POSITIVE_INFINITY;
    for (int position = start; position < end; position += chunkLength) {
      loadChunk(position, end);
      updateNearest(middle);
    }
    int length = 0;
    for (int position = start; position < end; position += chunkLength) {
      loadChunk(position, end);
      int count = selectSurvivors(middle, halfSide);
      MemorySegment.copy(
          survivors,
          0,
          pool.segment(),
          ValueLayout.JAVA_INT,
          ((long) target + length) * Integer.BYTES,
          count);
      length += count;
    }
    return length;
  }

  private void loadChunk(int start, int end) {
    if (start != chunkStart) {
      chunkStart = start;
      chunkLength = Math.min(CHUNK_LENGTH, end - start);
      MemorySegment.copy(
          pool.segment(),
          ValueLayout.JAVA_INT,
          (long) start * Integer.BYTES,
          members,
          0,
          chunkLength);
      for (int dimension = 0; dimension < origin.length; dimension++) {
        loadColumn(dimension);
      }
    }
  }

  private void loadColumn(int dimension) {
    double[] column = columns[dimension];
    centers.gatherCoordinates(members, chunkLength, dimension, column);
    for (int index = 0; index < chunkLength; index++) {
      double coordinate = (column[index] - origin[dimension]) * scale;
      column[index] = Math.abs(coordinate) < MAX_COORDINATE ? coordinate : MAX_COORDINATE;
    }
  }

  private void updateNearest(double[] middle) {
    long smallest = Long.MAX_VALUE;
    for (int index = 0; index < chunkLength; index++) {
      double x = columns[0][index] - middle[0];
      double y = columns[1][index] - middle[1];
      double z = columns[2][index] - middle[2];
      long excess =
          ((Double.doubleToRawLongBits(x * x + y * y + z * z) & -CHUNK_LENGTH) | index) - smallest;
      smallest += excess & (excess >> 63);
    }
    if (Double.longBitsToDouble(smallest) < nearestDistance) {
      int index = (int) smallest & (CHUNK_LENGTH - 1);
      nearestDistance = Double.longBitsToDouble(smallest);
      nearestX = columns[0][index] - middle[0];
      nearestY = columns[1][index] - middle[1];
      nearestZ = columns[2][index] - middle[2];
    }
  }

  private int selectSurvivors(double[] middle, double halfSide) {
    double bound = nearestDistance + TOLERANCE * halfSide * halfSide;
    int count = 0;
    for (int index = 0; index < chunkLength; index++) {
      double x = columns[0][index] - middle[0];
      double y = columns[1][index] - middle[1];
      double z = columns[2][index] - middle[2];
      // The difference of two squared distances is linear, so a corner minimizes it.
      double separation = Math.abs(x - nearestX) + Math.abs(y - nearestY) + Math.abs(z - nearestZ);
      double margin = (1 - TOLERANCE) * (x * x + y * y + z * z) - 2 * halfSide * separation - bound;
      survivors[count] = members[index];
      count += (int) (Double.doubleToRawLongBits(margin) >>> 63);
    }
    return count;
  }
}
