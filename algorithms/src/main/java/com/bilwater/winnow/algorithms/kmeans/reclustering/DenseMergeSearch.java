package com.bilwater.winnow.algorithms.kmeans.reclustering;

import static com.bilwater.winnow.algorithms.kmeans.search.DistanceKernel.CENTER_COUNT;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.DistanceMatrix;
import com.bilwater.winnow.algorithms.kmeans.search.ExactScan;
import com.bilwater.winnow.algorithms.kmeans.search.PointTree;
import com.bilwater.winnow.algorithms.kmeans.search.RowMinima;
import java.util.Arrays;

/**
 * One thread's search for merge partners in a {@link DistanceMatrix}. It decides a row where that
 * is accurate to 0.1%, whatever the other rows of the batch are.
 */
final class DenseMergeSearch {
  private static final double MIN_WEIGHT = 0x1p-40;
  private static final double MAX_RELATIVE_ERROR = 1e-3;

  private final PointSet clusters;
  private final DistanceMatrix distances;
  private final PointBatch batch;
  private final RowMinima minima;
  private final float[] rowWeights;
  private final long[] exclusions;
  private final double[] point;

  /**
   * Creates a search of {@code batch}, whose rows are as in {@link ExactScan#findMergePartners}.
   */
  DenseMergeSearch(PointSet clusters, DistanceMatrix distances, PointBatch batch) {
    this.clusters = clusters;
    this.distances = distances;
    this.batch = batch;
    minima = new RowMinima(batch.weights.length);
    rowWeights = new float[batch.weights.length];
    exclusions = new long[batch.weights.length];
    point = new double[clusters.getDimensionCount()];
  }

  /** Searches the batch. Writes the rows that it leaves unchanged, and returns their count. */
  int findPartners(int[] undecidedRows) {
    findMinima();
    int undecidedCount = 0;
    for (int row = 0; row < batch.rowCount; row++) {
      undecidedRows[undecidedCount] = row;
      undecidedCount += acceptMinimum(row) ? 0 : 1;
    }
    return undecidedCount;
  }

  private void findMinima() {
    distances.loadRows(batch);
    minima.resetRows();
    for (int row = 0; row < batch.rowCount; row++) {
      rowWeights[row] = (float) batch.weights[row];
      exclusions[row] = ((long) batch.nearestCenters[row] << Integer.SIZE) | row;
    }
    Arrays.sort(exclusions, 0, batch.rowCount);
    int position = 0;
    float[][] group = {};
    for (int cluster = 0; cluster < clusters.getCount(); cluster++) {
      if (cluster % CENTER_COUNT == 0) {
        group = distances.computeGroup(cluster);
      }
      float[] column = group[cluster % CENTER_COUNT];
      while (position < batch.rowCount && exclusions[position] >> Integer.SIZE == cluster) {
        column[(int) exclusions[position++]] = Float.POSITIVE_INFINITY;
      }
      if (clusters.getWeight(cluster) > 0) {
        convertToCosts(
            column, (float) Math.min(0x1p60, 1 / clusters.getWeight(cluster)), batch.rowCount);
        minima.addColumn(column, cluster, batch.rowCount);
      }
    }
  }

  /** Converts squared distances to merge costs per unit of each row's weight. */
  private void convertToCosts(float[] column, float inverseWeight, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      column[row] /= 1 + rowWeights[row] * inverseWeight;
    }
  }

  private boolean acceptMinimum(int row) {
    batch.getPoint(row, point);
    int partner = minima.getSmallestColumn(row);
    double distance =
        distances.convertDistance(Math.sqrt(clusters.computeSquaredDistance(partner, point)));
    if (partner == batch.nearestCenters[row]
        || clusters.getWeight(partner) == 0
        || batch.weights[row] < MIN_WEIGHT
        || distances.getMaxError(row, distance) > MAX_RELATIVE_ERROR * distance) {
      return false;
    }
    double cost = clusters.computeMergeCost(partner, point, batch.weights[row]);
    batch.nearestCenters[row] = cost < batch.squaredDistances[row] ? partner : PointTree.NOT_FOUND;
    batch.squaredDistances[row] = cost;
    return true;
  }
}
