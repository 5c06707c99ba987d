package com.bilwater.winnow.algorithms.kmeans.search;

import static com.bilwater.winnow.algorithms.kmeans.search.DistanceKernel.CENTER_COUNT;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;

/**
 * Exact search in high dimensions. It finds each row's two nearest groups in a {@link
 * DistanceMatrix}. If the second is farther by more than the rounding error, the nearest center is
 * in the first, which is then measured in double precision. An {@link ExactScan} takes the others.
 */
final class DenseSearch implements BatchSearch {
  /** After a batch that single precision mostly left undecided, this many batches skip it. */
  private static final int SKIPPED_BATCH_COUNT = 15;

  private final PointSet centers;
  private final DistanceMatrix matrix;
  private final ExactScan exactScan;
  private final RowMinima minima;
  private final double[] point;
  private final int[] undecidedRows;
  private int remainingSkipCount;

  DenseSearch(TaskContext context, PointSet centers, FloatCenters floatCenters) {
    this.centers = centers;
    matrix = new DistanceMatrix(context, floatCenters);
    exactScan = new ExactScan(context, centers);
    point = new double[centers.getDimensionCount()];
    undecidedRows = new int[PointBatch.getMaxRowCount(point.length)];
    minima = new RowMinima(undecidedRows.length);
  }

  @Override
  public int findNearest(PointBatch batch) {
    int undecidedCount = batch.rowCount;
    if (remainingSkipCount > 0 && batch.rowCount >= ExactScan.MIN_ROW_COUNT) {
      remainingSkipCount--;
      Arrays.setAll(undecidedRows, row -> row);
    } else {
      undecidedCount = searchMatrix(batch);
      remainingSkipCount = 2 * undecidedCount > batch.rowCount ? SKIPPED_BATCH_COUNT : 0;
    }
    if (undecidedCount < ExactScan.MIN_ROW_COUNT) {
      return undecidedCount;
    }
    exactScan.findNearest(batch, undecidedRows, undecidedCount);
    return 0;
  }

  /** Collects the rows that it cannot decide, and returns their count. */
  private int searchMatrix(PointBatch batch) {
    matrix.loadRows(batch);
    minima.resetRows();
    for (int first = 0; first < centers.getCount(); first += CENTER_COUNT) {
      minima.addColumn(
          reduceGroup(matrix.computeGroup(first), batch.rowCount),
          first / CENTER_COUNT,
          batch.rowCount);
    }
    int undecidedCount = 0;
    for (int row = 0; row < batch.rowCount; row++) {
      undecidedRows[undecidedCount] = row;
      undecidedCount += resolveRow(batch, row) ? 0 : 1;
    }
    return undecidedCount;
  }

  private static float[] reduceGroup(float[][] distances, int rowCount) {
    float[] column0 = distances[0];
    float[] column1 = distances[1];
    float[] column2 = distances[2];
    float[] column3 = distances[3];
    for (int row = 0; row < rowCount; row++) {
      column0[row] =
          Math.min(Math.min(column0[row], column1[row]), Math.min(column2[row], column3[row]));
    }
    return column0;
  }

  private boolean resolveRow(PointBatch batch, int row) {
    double nearest = Math.sqrt(minima.getSmallest(row));
    if (nearest + 2 * matrix.getMaxError(row, nearest)
        >= Math.sqrt(minima.getSecondSmallest(row))) {
      batch.nearestCenters[row] = PointTree.NOT_FOUND;
      return false;
    }
    scanGroup(batch, row, minima.getSmallestColumn(row) * CENTER_COUNT);
    return true;
  }

  /** Measures a group in double precision, with its four sums interleaved to hide FMA latency. */
  private void scanGroup(PointBatch batch, int row, int first) {
    if (first + CENTER_COUNT > centers.getCount()) {
      batch.scanCenters(row, centers, first, centers.getCount(), point);
      return;
    }
    double sum0 = 0;
    double sum1 = 0;
    double sum2 = 0;
    double sum3 = 0;
    for (int dimension = 0; dimension < point.length; dimension++) {
      double coordinate = batch.coordinates[dimension][row];
      double difference0 = coordinate - centers.getCoordinate(first, dimension);
      sum0 = Math.fma(difference0, difference0, sum0);
      double difference1 = coordinate - centers.getCoordinate(first + 1, dimension);
      sum1 = Math.fma(difference1, difference1, sum1);
      double difference2 = coordinate - centers.getCoordinate(first + 2, dimension);
      sum2 = Math.fma(difference2, difference2, sum2);
      double difference3 = coordinate - centers.getCoordinate(first + 3, dimension);
      sum3 = Math.fma(difference3, difference3, sum3);
    }
    double smallest = Math.min(Math.min(sum0, sum1), Math.min(sum2, sum3));
    int equalBits =
        (sum0 == smallest ? 1 : 0) | (sum1 == smallest ? 2 : 0) | (sum2 == smallest ? 4 : 8);
    batch.nearestCenters[row] = first + Integer.numberOfTrailingZeros(equalBits);
    batch.squaredDistances[row] = smallest;
  }
}
