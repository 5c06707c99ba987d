package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.PointTree;
import java.util.Arrays;

/**
 * Low estimates of the cost of all rows, from a uniform sample of them. Each sampled point is
 * itself a random row, so its squared distance to the other points is the cost of such a row.
 *
 * @param pointCount the size of the sample
 * @param groupCosts ascending quantiles of the cost of the rows that one point represents
 */
@SuppressWarnings("ArrayRecordComponent")
public record CostEstimate(int pointCount, double[] groupCosts) {
  public static final CostEstimate UNKNOWN = new CostEstimate(0, new double[1]);

  private static final int MAX_POINT_COUNT = 256;
  private static final int MAX_QUANTILE_COUNT = 64;

  /**
   * The highest of this many values is clamped, which makes a mean too low rather than too high.
   */
  private static final int VALUES_PER_CLAMPED_VALUE = 8;

  /**
   * Returns the estimate for at least two points of weight 1, which {@code tree} indexes.
   *
   * @param rowsPerPoint the number of rows that each point represents
   */
  public static CostEstimate create(PointSet points, PointTree tree, double rowsPerPoint) {
    double[] costs = new double[Math.min(MAX_POINT_COUNT, points.getCount())];
    double[] point = new double[points.getDimensionCount()];
    PointTree.Search search = tree.createSearch();
    for (int index = 0; index < costs.length; index++) {
      search.findMergePartner(points.getPoint(index, point), 1, index, Double.MAX_VALUE);
      costs[index] = 2 * search.getFoundCost() * rowsPerPoint;
    }
    Arrays.sort(costs);
    double[] quantiles = new double[Math.min(MAX_QUANTILE_COUNT, costs.length)];
    Arrays.setAll(quantiles, index -> costs[index * costs.length / quantiles.length]);
    return new CostEstimate(points.getCount(), quantiles);
  }

  /** Returns the cost against the uniform sample. */
  public double computeTotalCost() {
    return computeClampedTotal(groupCosts);
  }

  /**
   * Returns the cost that remains after a round that kept the priorities above {@code threshold}.
   * Such a round misses a group of cost c with probability exp(-c / threshold), and the estimate
   * assumes that it removes all other cost.
   */
  public double computeRemainingCost(double threshold) {
    if (threshold == 0) {
      return 0;
    }
    return computeClampedTotal(
        Arrays.stream(groupCosts)
            .map(cost -> cost * StrictMath.exp(-cost / threshold))
            .sorted()
            .toArray());
  }

  private double computeClampedTotal(double[] sortedCosts) {
    int count = sortedCosts.length;
    double maxCost = sortedCosts[count - 1 - count / VALUES_PER_CLAMPED_VALUE];
    double sum = 0;
    for (double cost : sortedCosts) {
      sum += Math.min(cost, maxCost);
    }
    return sum / count * pointCount;
  }
}
