package com.bilwater.winnow.algorithms.kmeans;

import static com.bilwater.winnow.algorithms.kmeans.DistanceKernel.CENTER_COUNT;
import static com.bilwater.winnow.algorithms.kmeans.DistanceKernel.DIMENSION_ALIGNMENT;

import com.bilwater.winnow.core.round.TaskContext;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Single-precision squared distances from a batch of rows to all centers, one group of centers at a
 * time. The origin and the unit are those of the centers' {@link CentralCube}.
 */
final class DistanceMatrix {
  /** Coordinates are clamped to this, which only shortens distances beyond {@link #MAX_RADIUS}. */
  private static final float MAX_COORDINATE = 0x1p54f;

  private static final double MAX_RADIUS = 0x1p50;

  /** Bounds the error of a distance whose square is too small to compare. */
  private static final double UNDERFLOW_ERROR = 0x1p-40;

  private final TaskContext context;
  private final PointSet centers;

  private final CentralCube cube;
  private final MemorySegment groups;
  private final float[] group;
  private final float[][] points;
  private final float[][] distances;
  private final double[] squaredNorms;
  private int rowCount;

  DistanceMatrix(TaskContext context, PointSet centers) {
    this.context = context;
    this.centers = centers;
    int dimensionCount = centers.getDimensionCount();

    cube = CentralCube.create(centers);
    int capacity = PointBatch.getMaxRowCount(dimensionCount);
    points = new float[alignLength(dimensionCount, DIMENSION_ALIGNMENT)][capacity];
    distances = new float[CENTER_COUNT][capacity];
    squaredNorms = new double[capacity];
    group = new float[CENTER_COUNT * points.length];
    groups =
        context
            .getMemory()
            .allocateBytes(
                "single-precision centers", getRequiredBytes(dimensionCount, centers.getCount()))
            .fill((byte) 0);
    for (int center = 0; center < alignLength(centers.getCount(), CENTER_COUNT); center++) {
      updateCenter(center);
    }
  }

  private static int alignLength(int length, int alignment) {
    return Math.ceilDiv(length, alignment) * alignment;
  }

  static long getRequiredBytes(int dimensionCount, int centerCount) {
    return (long) alignLength(centerCount, CENTER_COUNT)
        * alignLength(dimensionCount, DIMENSION_ALIGNMENT)
        * Float.BYTES;
  }

  /** Returns the center count above which a {@link PointTree} is faster than all distances. */
  static double getMaxCenterCount(int dimensionCount) {
    return Math.min(Math.scalb(400.0, dimensionCount), RowMinima.MAX_COLUMN_COUNT);
  }

  /** Rereads the coordinates of {@code center}. */
  void updateCenter(int center) {
    long start = (long) (center / CENTER_COUNT) * group.length + center % CENTER_COUNT;
    for (int dimension = 0; dimension < centers.getDimensionCount(); dimension++) {
      double offset =
          center < centers.getCount()
              ? (centers.getCoordinate(center, dimension) - cube.middle()[dimension]) / cube.side()
              : MAX_COORDINATE;
      groups.setAtIndex(
          ValueLayout.JAVA_FLOAT_UNALIGNED,
          start + (long) dimension * CENTER_COUNT,
          clampCoordinate((float) offset));
    }
  }

  private static float clampCoordinate(float coordinate) {
    return Math.max(-MAX_COORDINATE, Math.min(MAX_COORDINATE, coordinate));
  }

  void loadRows(PointBatch batch) {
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
      column[row] = clampCoordinate((float) offset);
    }
  }

  /** Returns the distances to the group that starts at {@code firstCenter}, by member and row. */
  float[][] computeGroup(int firstCenter) {
    context.checkCancellation();
    MemorySegment.copy(
        groups,
        ValueLayout.JAVA_FLOAT,
        (long) firstCenter * points.length * Float.BYTES,
        group,
        0,
        group.length);
    DistanceKernel.computeDistances(points, rowCount, group, distances);
    return distances;
  }

  /** Returns {@code distance}, which is not squared, in the unit of this matrix. */
  double convertDistance(double distance) {
    return distance / cube.side();
  }

  /**
   * Bounds the error of each distance of {@code row} up to {@code distance}; neither is squared.
   */
  double getMaxError(int row, double distance) {
    double norm = Math.sqrt(squaredNorms[row]);
    return norm + distance > MAX_RADIUS
        ? Double.POSITIVE_INFINITY
        : 0x1p-24 * (3 * norm + (8 + points.length) * distance) + UNDERFLOW_ERROR;
  }
}
