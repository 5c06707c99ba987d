package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.data.RecordBatch;

/** Points stored by column on the heap, with the results of a nearest-center search. */
public final class PointBatch {
  private static final int MAX_ROW_COUNT = 512;

  /** Indexed by dimension, then by row. */
  public final double[][] coordinates;

  /** The latitudes and longitudes of geographic points; otherwise the {@link #coordinates}. */
  public final double[][] positions;

  public final double[] weights;
  public final int[] nearestCenters;
  public final double[] squaredDistances;
  public int rowCount;

  public PointBatch(double[][] coordinates, double[] weights) {
    this(coordinates, coordinates, weights);
  }

  public PointBatch(double[][] coordinates, double[][] positions, double[] weights) {
    this.positions = positions;
    this.coordinates = coordinates;
    this.weights = weights;
    nearestCenters = new int[weights.length];
    squaredDistances = new double[weights.length];
  }

  public static int getMaxRowCount(int dimensionCount) {
    return Math.min(MAX_ROW_COUNT, RecordBatch.getMaxCapacity(dimensionCount));
  }

  /** Appends the positions and weights of the ascending {@code rows} in [start, start + count). */
  public void appendRows(PointBatch source, int[] rows, int start, int count) {
    for (int dimension = 0; dimension < positions.length; dimension++) {
      appendColumn(source.positions[dimension], rows, start, count, positions[dimension]);
    }
    appendColumn(source.weights, rows, start, count, weights);
    rowCount += count;
  }

  /** Keeps the first {@code count} of the ascending {@code rows} of a Euclidean, searched batch. */
  public void keepSearchedRows(int[] rows, int count) {
    rowCount = 0;
    appendRows(this, rows, 0, count);
    for (int row = 0; row < count; row++) {
      nearestCenters[row] = nearestCenters[rows[row]];
      squaredDistances[row] = squaredDistances[rows[row]];
    }
  }

  private void appendColumn(double[] source, int[] rows, int start, int count, double[] target) {
    if (rows[start + count - 1] - rows[start] == count - 1) {
      System.arraycopy(source, rows[start], target, rowCount, count);
      return;
    }
    for (int index = 0; index < count; index++) {
      target[rowCount + index] = source[rows[start + index]];
    }
  }

  /** Assigns {@code row} to the nearest of centers [from, to), with {@code point} as a buffer. */
  public void scanCenters(int row, PointSet centers, int from, int to, double[] point) {
    getPoint(row, point);
    double smallest = Double.POSITIVE_INFINITY;
    for (int center = from; center < to; center++) {
      double distance = centers.computeSquaredDistance(center, point, smallest);
      if (distance < smallest) {
        smallest = distance;
        nearestCenters[row] = center;
      }
    }
    squaredDistances[row] = smallest;
  }

  /** Copies the coordinates of {@code row} to {@code point}, and returns that array. */
  public double[] getPoint(int row, double[] point) {
    for (int dimension = 0; dimension < point.length; dimension++) {
      point[dimension] = coordinates[dimension][row];
    }
    return point;
  }
}
