package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.PointTree;
import java.util.Arrays;

/**
 * Low estimates of the cost of all rows against a uniform sample of them. Each sampled point is
 * itself a random row, so its squared distance to the other points is the cost of such a row.
 *
 * @param totalCost the estimate with the highest eighth of those costs clamped
 * @param bulkCost the estimate with the higher half clamped, which leaves out the cost of groups
 *     that have no candidate yet
 */
public record CostEstimate(double totalCost, double bulkCost) {
  public static final CostEstimate UNKNOWN = new CostEstimate(0, 0);

  private static final int MAX_POINT_COUNT = 256;

  /**
   * Returns the estimates for at least two points of weight 1, which {@code tree} indexes.
   *
   * @param rowCount the number of rows that the points represent
   */
  public static CostEstimate create(PointSet points, PointTree tree, double rowCount) {
    double[] costs = new double[Math.min(MAX_POINT_COUNT, points.getCount())];
    double[] point = new double[points.getDimensionCount()];
    PointTree.Search search = tree.createSearch();
    for (int index = 0; index < costs.length; index++) {
      search.findMergePartner(points.getPoint(index, point), 1, index, Double.MAX_VALUE);
      costs[index] = 2 * search.getFoundCost();
    }
    Arrays.sort(costs);
    return new CostEstimate(
        rowCount * computeClampedMean(costs, costs.length / 8),
        rowCount * computeClampedMean(costs, costs.length / 2));
  }

  private static double computeClampedMean(double[] sortedCosts, int clampedCount) {
    double maxCost = sortedCosts[sortedCosts.length - 1 - clampedCount];
    double sum = 0;
    for (double cost : sortedCosts) {
      sum += Math.min(cost, maxCost);
    }
    return sum / sortedCosts.length;
  }
}
