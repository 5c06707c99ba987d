package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.Sphere;
import org.jspecify.annotations.Nullable;

/**
 * Finds the centers of a list that can be nearest to a point in a cell. It drops each center that
 * the one nearest to the cell's middle dominates throughout the cell (Kanungo et al. 2002).
 * Euclidean coordinates are in units of the smallest cell of a {@link CenterGrid}.
 */
final class CellFilter {
  private static final int CHUNK_LENGTH = 2048;

  private static final int SAMPLE_LENGTH = 256;

  /** Covers the rounding of coordinates, which is below 1e-6 units within the grid. */
  private static final double TOLERANCE = 1e-5;

  /** Keeps squares finite. The grid contains a center, which dominates any that is this far. */
  private static final double MAX_COORDINATE = 0x1p100;

  private final PointSet centers;
  private final IntArray pool;
  private final double[] origin;
  private final double scale;
  private final GridFrame frame;
  private final @Nullable SpherePatch patch;
  private final double[] middle = new double[CenterGrid.MAX_DIMENSION_COUNT];
  private final int[] members = new int[CHUNK_LENGTH];
  private final double[][] columns = new double[CenterGrid.MAX_DIMENSION_COUNT][CHUNK_LENGTH];
  private final double[] values = new double[CHUNK_LENGTH];
  private int chunkStart = -1;
  private int chunkStride;
  private int chunkLength;
  private double nearestDistance;
  private double nearestX;
  private double nearestY;
  private double nearestZ;

  CellFilter(PointSet centers, IntArray pool, GridFrame frame) {
    this.centers = centers;
    this.pool = pool;
    this.frame = frame;
    patch = frame.geographic() ? new SpherePatch() : null;
    origin = frame.geographic() ? new double[Sphere.DIMENSION_COUNT] : frame.origin();
    scale = frame.geographic() ? 1 : frame.cellsPerUnit();
  }

  /**
   * Copies the survivors of the pool's range [start, end) to {@code target}; returns their count.
   * {@code cellMiddle} and {@code halfSide} are in units of the smallest cell.
   */
  int filterCenters(int start, int end, double[] cellMiddle, double halfSide, int target) {
    double radius = halfSide;
    if (patch == null) {
      System.arraycopy(cellMiddle, 0, middle, 0, cellMiddle.length);
    } else {
      radius = Math.toRadians(halfSide / frame.cellsPerUnit());
      patch.setSquare(getAngle(cellMiddle, 0), getAngle(cellMiddle, 1), radius, middle);
    }
    // Any center can dominate others, and in a long list the nearest of a sample is near enough.
    loadMembers(start, end, end - start > CHUNK_LENGTH ? (end - start) / SAMPLE_LENGTH : 1);
    findNearest();
    int targetEnd = target;
    for (int position = start; position < end; position += chunkLength) {
      if (end - start > CHUNK_LENGTH) {
        loadMembers(position, end, 1);
        computeDistances(columns[0], columns[1], columns[2], chunkLength);
      }
      targetEnd = appendSurvivors(radius, targetEnd);
    }
    return targetEnd - target;
  }

  private double getAngle(double[] cellMiddle, int dimension) {
    return Math.toRadians(frame.origin()[dimension] + cellMiddle[dimension] / frame.cellsPerUnit());
  }

  /** Loads up to a chunk of every {@code stride}-th member of the pool's range [start, end). */
  private void loadMembers(int start, int end, int stride) {
    if (start != chunkStart || stride != chunkStride) {
      chunkStart = start;
      chunkStride = stride;
      chunkLength = Math.min(CHUNK_LENGTH, (end - start) / stride);
      for (int index = 0; index < chunkLength; index++) {
        members[index] = pool.get(start + (long) index * stride);
      }
      for (int dimension = 0; dimension < origin.length; dimension++) {
        loadColumn(dimension);
      }
    }
  }

  private void loadColumn(int dimension) {
    double[] column = columns[dimension];
    double start = origin[dimension];
    for (int index = 0; index < chunkLength; index++) {
      double coordinate = (centers.getCoordinate(members[index], dimension) - start) * scale;
      column[index] = Math.abs(coordinate) < MAX_COORDINATE ? coordinate : MAX_COORDINATE;
    }
  }

  /** Sets {@link #values} to the squared distances from the middle. */
  private void computeDistances(double[] xColumn, double[] yColumn, double[] zColumn, int length) {
    double middleX = middle[0];
    double middleY = middle[1];
    double middleZ = middle[2];
    for (int index = 0; index < length; index++) {
      double x = xColumn[index] - middleX;
      double y = yColumn[index] - middleY;
      double z = zColumn[index] - middleZ;
      values[index] = x * x + y * y + z * z;
    }
  }

  private void findNearest() {
    computeDistances(columns[0], columns[1], columns[2], chunkLength);
    long smallest = Long.MAX_VALUE;
    for (int index = 0; index < chunkLength; index++) {
      smallest =
          Math.min(smallest, (Double.doubleToRawLongBits(values[index]) & -CHUNK_LENGTH) | index);
    }
    int index = (int) smallest & (CHUNK_LENGTH - 1);
    nearestDistance = Double.longBitsToDouble(smallest);
    nearestX = columns[0][index];
    nearestY = columns[1][index];
    nearestZ = columns[2][index];
  }

  /** Writes the chunk's survivors at {@code target}, and returns the position after them. */
  private int appendSurvivors(double radius, int target) {
    double bound = nearestDistance + TOLERANCE * radius * radius;
    // The difference of two squared distances is linear, so the cell's support function bounds it.
    if (patch == null) {
      subtractSupports(columns[0], columns[1], columns[2], chunkLength, radius);
    } else {
      subtractSupports(columns[0], columns[1], columns[2], chunkLength, patch);
    }
    int position = target;
    for (int index = 0; index < chunkLength; index++) {
      pool.set(position, members[index]);
      position += (int) (Double.doubleToRawLongBits(values[index] - bound) >>> 63);
    }
    return position;
  }

  private void subtractSupports(double[] x, double[] y, double[] z, int length, double radius) {
    for (int index = 0; index < length; index++) {
      double norm =
          Math.abs(x[index] - nearestX)
              + Math.abs(y[index] - nearestY)
              + Math.abs(z[index] - nearestZ);
      values[index] = (1 - TOLERANCE) * values[index] - 2 * radius * norm;
    }
  }

  private void subtractSupports(double[] x, double[] y, double[] z, int length, SpherePatch cell) {
    for (int index = 0; index < length; index++) {
      double support =
          cell.computeSupport(x[index] - nearestX, y[index] - nearestY, z[index] - nearestZ);
      values[index] = (1 - TOLERANCE) * values[index] - 2 * support;
    }
  }
}
