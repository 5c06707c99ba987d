package com.bilwater.winnow.algorithms.kmeans;

import static com.bilwater.winnow.algorithms.kmeans.DistanceKernel.CENTER_COUNT;

import com.bilwater.winnow.core.round.TaskContext;

/**
 * Exact search in high dimensions. It finds each row's two nearest groups in a {@link
 * DistanceMatrix}. If the second is farther by more than the rounding error, the nearest center is
 * in the first, which is then measured in double precision.
 */
final class DenseSearch implements BatchSearch {
  private final PointSet centers;
  private final DistanceMatrix matrix;
  private final RowMinima minima;
  private final double[] point;

  DenseSearch(TaskContext context, PointSet centers) {
    this.centers = centers;
    matrix = new DistanceMatrix(context, centers);
    point = new double[centers.getDimensionCount()];
    minima = new RowMinima(PointBatch.getMaxRowCount(point.length));
  }

  @Override
  public int findNearest(PointBatch batch) {
    matrix.loadRows(batch);
    minima.resetRows();
    for (int first = 0; first < centers.getCount(); first += CENTER_COUNT) {
      minima.addColumn(
          reduceGroup(matrix.computeGroup(first), batch.rowCount),
          first / CENTER_COUNT,
          batch.rowCount);
    }
    int ambiguousCount = 0;
    for (int row = 0; row < batch.rowCount; row++) {
      ambiguousCount += resolveRow(batch, row) ? 0 : 1;
    }
    return ambiguousCount;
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
    int first = minima.getSmallestColumn(row) * CENTER_COUNT;
    batch.scanCenters(
        row, centers, first, Math.min(first + CENTER_COUNT, centers.getCount()), point);
    return true;
  }
}
