package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.KeyedIndexes;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;

/**
 * Estimates how many rows of an unweighted input account for its cost: (sum of c)^2 / (sum of c^2),
 * where c is a row's squared distance to the nearest candidate. This effective row count is n if
 * all rows cost the same, and about m if m outliers dominate.
 *
 * <p>Any prefix of a sample by priority is itself such a sample, so a fixed number of linear scans
 * of the candidates suffices.
 */
public final class CostConcentration {
  private static final int MAX_POINT_COUNT = 64;

  private CostConcentration() {}

  /**
   * Returns the effective row count, or infinity if the cost is 0.
   *
   * @param sample points that were sampled against {@code candidates}; each weight is a priority
   * @param order the indexes of {@code sample} by descending priority
   */
  public static double estimateRowCount(PointSet candidates, PointSet sample, KeyedIndexes order) {
    double[] costs = new double[Math.min(MAX_POINT_COUNT, sample.getCount())];
    double threshold =
        costs.length < sample.getCount() ? sample.getWeight(order.getIndex(costs.length)) : 0;
    double[] point = new double[sample.getDimensionCount()];
    double totalCost = 0;
    for (int position = 0; position < costs.length; position++) {
      sample.getPoint(order.getIndex(position), point);
      costs[position] = candidates.computeMinDistance(point, -1);
      totalCost += Math.max(costs[position], threshold);
    }
    double squaredShares = 0;
    for (double cost : costs) {
      squaredShares += (Math.max(cost, threshold) / totalCost) * (cost / totalCost);
    }
    return 1 / squaredShares;
  }
}
