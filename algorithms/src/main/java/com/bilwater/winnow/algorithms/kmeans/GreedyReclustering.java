package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Weighted greedy k-means++ and Lloyd iterations: the alternative to {@link Reclustering}. */
final class GreedyReclustering {
  private GreedyReclustering() {}

  /** Picks each center as the best of {@code trialCount} samples; 1 gives plain k-means++. */
  static PointSet seedCenters(
      TaskContext context, PointSet points, int centerCount, int trialCount) {
    int count = points.getCount();
    double[] point = new double[points.getDimensionCount()];
    PointSet centers = new PointSet(context.getMemory(), point.length, centerCount);
    SplittableRandom random =
        new SplittableRandom(Double.doubleToLongBits(points.getCoordinate(0, 0)));
    double[] costs = new double[count];
    Arrays.setAll(costs, index -> points.getWeight(index) * 1e200);
    while (centers.getCount() < centerCount) {
      double total = Arrays.stream(costs).sum();
      double[] bestCosts = costs;
      double bestTotal = Double.POSITIVE_INFINITY;
      int best = 0;
      for (int trial = 0; trial < trialCount; trial++) {
        int chosen = 0;
        for (double remaining = random.nextDouble() * total;
            chosen < count - 1 && remaining >= costs[chosen];
            chosen++) {
          remaining -= costs[chosen];
        }
        points.getPoint(chosen, point);
        double[] trialCosts = new double[count];
        double trialTotal = 0;
        for (int index = 0; index < count; index++) {
          trialCosts[index] =
              Math.min(
                  costs[index],
                  points.getWeight(index) * points.computeSquaredDistance(index, point));
          trialTotal += trialCosts[index];
        }
        if (trialTotal < bestTotal) {
          bestTotal = trialTotal;
          bestCosts = trialCosts;
          best = chosen;
        }
      }
      costs = bestCosts;
      centers.addPoint(points.getPoint(best, point), 1);
    }
    return centers;
  }

  /** Runs weighted Lloyd iterations on {@code centers}, and returns them. */
  static PointSet moveCenters(
      TaskContext context, PointSet points, PointSet centers, int iterationCount) {
    double[] point = new double[points.getDimensionCount()];
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      long allocatedBytes = context.getMemory().getAllocatedBytes();
      PointTree tree = new PointTree(context, centers, new VectorKernel());
      for (int center = 0; center < centers.getCount(); center++) {
        centers.setWeight(center, 0);
      }
      for (int index = 0; index < points.getCount(); index++) {
        centers.mergePoint(
            tree.findNearest(points.getPoint(index, point)), point, points.getWeight(index));
      }
      context.getMemory().releaseTo(allocatedBytes);
    }
    return centers;
  }
}
