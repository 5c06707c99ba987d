package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;

/**
 * Weighted k-means in one task: {@link WardMerging}, then passes of Hartigan's method, which moves
 * one point at a time to the cluster where it costs least. It uses no randomness.
 */
final class Reclustering {
  /** Lighter candidates are raised to this weight, which keeps reciprocals finite. */
  private static final double MIN_WEIGHT = 0x1p-900;

  /** A point stays in a cluster whose other points have less than this share of the weight. */
  private static final double MIN_REMAINING_SHARE = 1e-6;

  private static final int MAX_PASS_COUNT = 20;
  private static final double MIN_RELATIVE_GAIN = 1e-3;

  private final TaskContext context;
  private final PointSet points;
  private final PointSet centers;
  private final IntArray labels;

  private final double[] point;

  private Reclustering(TaskContext context, PointSet points, int centerCount) {
    this.context = context;
    this.points = points;
    point = new double[points.getDimensionCount()];
    centers = new PointSet(context.getMemory(), point.length, centerCount);
    centers.setCount(centerCount);
    labels = IntArray.allocate(context.getMemory(), "labels", points.getCount());
  }

  /** Returns the task memory needed besides the candidates. */
  static long getRequiredBytes(int dimensionCount, int candidateCount, int centerCount) {
    return PointSet.getRequiredBytes(dimensionCount, centerCount)
        + (long) candidateCount * Integer.BYTES
        + WardMerging.getRequiredBytes(dimensionCount, candidateCount);
  }

  /** Returns {@code centerCount} centers, or {@code candidates} if there are no more than that. */
  static PointSet findCenters(TaskContext context, PointSet candidates, int centerCount) {
    if (candidates.getCount() <= centerCount) {
      return candidates;
    }
    for (int index = 0; index < candidates.getCount(); index++) {
      candidates.setWeight(index, Math.max(MIN_WEIGHT, candidates.getWeight(index)));
    }

    Reclustering reclustering = new Reclustering(context, candidates, centerCount);
    WardMerging.labelPoints(context, candidates, centerCount, reclustering.labels);
    reclustering.computeCentroids();
    boolean improved = centerCount > 1;
    for (int pass = 0; pass < MAX_PASS_COUNT && improved; pass++) {
      improved = reclustering.movePoints();
      reclustering.computeCentroids();
    }
    return reclustering.centers;
  }

  private void computeCentroids() {
    Arrays.fill(point, 0);
    for (int center = 0; center < centers.getCount(); center++) {
      centers.setPoint(center, point, 0);
    }
    for (int index = 0; index < points.getCount(); index++) {
      centers.mergePoint(labels.get(index), points.getPoint(index, point), points.getWeight(index));
    }
  }

  /** Runs one pass, and returns whether it gained enough to run another. */
  private boolean movePoints() {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    PointTree tree = new PointTree(context, centers);
    double cost = 0;
    double gain = 0;
    for (int index = 0; index < points.getCount(); index++) {
      context.checkCancellation();
      double distance =
          centers.computeSquaredDistance(labels.get(index), points.getPoint(index, point));
      cost += points.getWeight(index) * distance;
      gain += movePoint(tree, index, distance);
    }
    context.getMemory().releaseTo(allocatedBytes);
    return gain > MIN_RELATIVE_GAIN * cost;
  }

  /** Moves {@link #point} to its cheapest cluster, and returns the decrease of the cost. */
  private double movePoint(PointTree tree, int index, double distance) {
    int source = labels.get(index);
    double weight = points.getWeight(index);
    double remainingShare = 1 - weight / centers.getWeight(source);
    if (remainingShare < MIN_REMAINING_SHARE) {
      return 0;
    }
    double removalGain = weight * distance / remainingShare;
    int target = tree.findMergePartner(point, weight, source, removalGain);
    if (target == PointTree.NOT_FOUND) {
      return 0;
    }
    labels.set(index, target);
    centers.mergePoint(source, point, -weight);
    centers.mergePoint(target, point, weight);
    tree.updatePoint(source);
    tree.updatePoint(target);
    return removalGain - tree.getFoundCost();
  }
}
