package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;

/**
 * Compares rows with all centers in double precision, with the rounding of {@link
 * PointSet#computeSquaredDistance}. It takes the rows that single precision cannot decide: those
 * with ties, and those far from the origin beside their distances.
 */
public final class ExactScan {
  /** A tree is faster for fewer rows, which leave most lanes of a vector empty. */
  public static final int MIN_ROW_COUNT = 16;

  private final TaskContext context;
  private final PointSet centers;
  private final double[][] columns;
  private final double[] distances;
  private final double[] point;
  private final double[] inverseWeights;
  private final double[] costs;
  private final int[] excludedCenters;
  private final int[] cheapestCenters;

  public ExactScan(TaskContext context, PointSet centers) {
    this.context = context;
    this.centers = centers;
    int capacity = PointBatch.getMaxRowCount(centers.getDimensionCount());
    columns = new double[DistanceKernel.alignDimensions(centers.getDimensionCount())][capacity];
    distances = new double[capacity];
    point = new double[columns.length];
    inverseWeights = new double[capacity];
    costs = new double[capacity];
    excludedCenters = new int[capacity];
    cheapestCenters = new int[capacity];
  }

  /** Searches the first {@code count} of {@code rows} like {@link PointTree.Search#findNearest}. */
  void findNearest(PointBatch batch, int[] rows, int count) {
    Arrays.fill(excludedCenters, PointTree.NOT_FOUND);
    Arrays.fill(costs, Double.MAX_VALUE);
    scanCenters(batch, rows, count, false);
  }

  /**
   * Searches the first {@code count} of {@code rows} like {@link
   * PointTree.Search#findMergePartner}. On entry, a row's center is the excluded one, and its
   * distance is the maximum cost.
   */
  public void findMergePartners(PointBatch batch, int[] rows, int count) {
    for (int lane = 0; lane < count; lane++) {
      inverseWeights[lane] = 1 / batch.weights[rows[lane]];
      excludedCenters[lane] = batch.nearestCenters[rows[lane]];
      costs[lane] = batch.squaredDistances[rows[lane]];
    }
    scanCenters(batch, rows, count, true);
  }

  private void scanCenters(PointBatch batch, int[] rows, int count, boolean merges) {
    for (int dimension = 0; dimension < batch.coordinates.length; dimension++) {
      gatherRows(batch.coordinates[dimension], rows, count, columns[dimension]);
    }
    Arrays.fill(cheapestCenters, PointTree.NOT_FOUND);
    for (int center = 0; center < centers.getCount(); center++) {
      context.checkCancellation();
      if (!merges || centers.getWeight(center) > 0) {
        computeDistances(center, count);
        if (merges) {
          convertToCosts(distances, 1 / centers.getWeight(center), count);
        }
        lowerCosts(distances, center, count);
      }
    }
    for (int lane = 0; lane < count; lane++) {
      batch.nearestCenters[rows[lane]] = cheapestCenters[lane];
      batch.squaredDistances[rows[lane]] = costs[lane];
    }
  }

  private static void gatherRows(double[] source, int[] rows, int count, double[] target) {
    for (int lane = 0; lane < count; lane++) {
      target[lane] = source[rows[lane]];
    }
  }

  private void computeDistances(int center, int count) {
    centers.getPoint(center, point);
    Arrays.fill(distances, 0, count, 0);
    for (int start = 0; start < columns.length; start += DistanceKernel.DIMENSION_ALIGNMENT) {
      addSquares(start, count);
    }
  }

  /** Adds the four dimensions from {@code start}. Padding adds 0, which changes no sum. */
  private void addSquares(int start, int count) {
    double[] xs = columns[start];
    double[] ys = columns[start + 1];
    double[] zs = columns[start + 2];
    double[] ws = columns[start + 3];
    double[] sums = distances;
    double centerX = point[start];
    double centerY = point[start + 1];
    double centerZ = point[start + 2];
    double centerW = point[start + 3];
    for (int lane = 0; lane < count; lane++) {
      double x = xs[lane] - centerX;
      double y = ys[lane] - centerY;
      double z = zs[lane] - centerZ;
      double w = ws[lane] - centerW;
      sums[lane] = Math.fma(w, w, Math.fma(z, z, Math.fma(y, y, Math.fma(x, x, sums[lane]))));
    }
  }

  private void convertToCosts(double[] values, double inverseWeight, int count) {
    for (int lane = 0; lane < count; lane++) {
      values[lane] /= inverseWeights[lane] + inverseWeight;
    }
  }

  private void lowerCosts(double[] values, int center, int count) {
    for (int lane = 0; lane < count; lane++) {
      if (values[lane] < costs[lane] && center != excludedCenters[lane]) {
        costs[lane] = values[lane];
        cheapestCenters[lane] = center;
      }
    }
  }
}
