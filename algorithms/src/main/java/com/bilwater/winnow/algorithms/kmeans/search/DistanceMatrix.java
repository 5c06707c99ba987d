package com.bilwater.winnow.algorithms.kmeans.search;

import static com.bilwater.winnow.algorithms.kmeans.search.DistanceKernel.CENTER_COUNT;

import com.bilwater.winnow.algorithms.kmeans.points.CentralCube;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;

/** One thread's single-precision squared distances from a batch of rows to {@link FloatCenters}. */
public final class DistanceMatrix {
  /** Clamped coordinates only shorten distances beyond this. */
  private static final double MAX_RADIUS = 0x1p50;

  /** Bounds the error of a distance whose square is too small to compare. */
  private static final double UNDERFLOW_ERROR = 0x1p-40;

  private final TaskContext context;
  private final FloatCenters centers;
  private final CentralCube cube;
  private final float[] group;
  private final float[][] points;
  private final float[][] distances;
  private final double[] squaredNorms;
  private int rowCount;

  public DistanceMatrix(TaskContext context, FloatCenters centers) {
    this.context = context;
    this.centers = centers;
    cube = centers.getCube();
    int capacity = PointBatch.getMaxRowCount(cube.middle().length);
    points = new float[DistanceKernel.alignDimensions(cube.middle().length)][capacity];
    distances = new float[CENTER_COUNT][capacity];
    squaredNorms = new double[capacity];
    group = new float[CENTER_COUNT * points.length];
  }

  public void loadRows(PointBatch batch) {
    rowCount = batch.rowCount;
    Arrays.fill(squaredNorms, 0);
    for (int dimension = 0; dimension < batch.coordinates.length; dimension++) {
      loadColumn(batch.coordinates[dimension], cube.middle()[dimension], points[dimension]);
    }
  }

  private void loadColumn(double[] coordinates, double middle, float[] column) {
    double scale = 1 / cube.side();
    for (int row = 0; row < rowCount; row++) {
      double offset = (coordinates[row] - middle) * scale;
      squaredNorms[row] += offset * offset;
      column[row] = FloatCenters.clampCoordinate((float) offset);
    }
  }

  /** Returns the distances to the group that starts at {@code firstCenter}, by member and row. */
  public float[][] computeGroup(int firstCenter) {
    context.checkCancellation();
    centers.copyGroup(firstCenter, group);
    DistanceKernel.computeDistances(points, rowCount, group, distances);
    return distances;
  }

  /** Returns {@code distance}, which is not squared, in the unit of this matrix. */
  public double convertDistance(double distance) {
    return distance / cube.side();
  }

  /**
   * Bounds the error of each distance of {@code row} up to {@code distance}; neither is squared.
   */
  public double getMaxError(int row, double distance) {
    double norm = Math.sqrt(squaredNorms[row]);
    return norm + distance > MAX_RADIUS
        ? Double.POSITIVE_INFINITY
        : 0x1p-24 * (3 * norm + (8 + points.length) * distance) + UNDERFLOW_ERROR;
  }
}
