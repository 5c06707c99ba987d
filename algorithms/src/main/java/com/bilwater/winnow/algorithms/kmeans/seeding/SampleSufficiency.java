package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.KeyedIndexes;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;

/**
 * Decides whether another seeding round would draw from about the same distribution as the last.
 *
 * <p>Sampled points are drawn in proportion to their cost. The lowest in priority, each measured
 * against all other points, show the cost that remains. The highest, measured against the earlier
 * candidates, show the cost before, including that of any distant group. If at least half remains,
 * no group dominated the sample, and few of its points were spent on the same group.
 */
public final class SampleSufficiency {
  private static final int MAX_POINT_COUNT = 64;
  private static final double MIN_REMAINING_SHARE = 0.5;

  private SampleSufficiency() {}

  /**
   * Returns whether {@code sample}, which was drawn against {@code candidates}, can end the
   * seeding.
   *
   * @param order the indexes of {@code sample} by descending priority
   */
  public static boolean isSufficient(PointSet candidates, PointSet sample, KeyedIndexes order) {
    double[] point = new double[sample.getDimensionCount()];
    double previousCost = 0;
    double remainingCost = 0;
    for (int position = 0; position < Math.min(MAX_POINT_COUNT, sample.getCount()); position++) {
      previousCost +=
          candidates.computeMinDistance(sample.getPoint(order.getIndex(position), point), -1);
      int index = order.getIndex(sample.getCount() - 1 - position);
      sample.getPoint(index, point);
      remainingCost +=
          Math.min(
              candidates.computeMinDistance(point, -1), sample.computeMinDistance(point, index));
    }
    return remainingCost >= MIN_REMAINING_SHARE * previousCost;
  }
}
