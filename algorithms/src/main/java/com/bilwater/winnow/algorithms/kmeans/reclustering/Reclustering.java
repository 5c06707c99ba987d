package com.bilwater.winnow.algorithms.kmeans.reclustering;

import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.search.PointTree;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.function.Supplier;

/**
 * Weighted k-means in one task: {@link WardMerging}, then Hartigan's method. Small instances, where
 * one misplaced center matters most, then try to add a few clusters and to merge them again.
 */
public final class Reclustering {
  /** Lighter candidates are raised to this weight, which keeps reciprocals finite. */
  private static final double MIN_WEIGHT = 0x1p-900;

  private static final int MAX_TRIAL_COUNT = 8;

  /** Trials x candidates x k stays below this. */
  private static final long MAX_TRIAL_PAIRS = 100_000;

  private static final int ADDED_CLUSTER_COUNT = 5;

  private Reclustering() {}

  /** Returns the task memory needed besides the candidates. */
  public static long getRequiredBytes(int dimensionCount, int candidateCount, int centerCount) {
    int assignmentCount = countTrials(centerCount, centerCount) == 0 ? 1 : 2;
    return PointSet.getRequiredBytes(dimensionCount, centerCount)
        + assignmentCount
            * ClusterAssignment.getRequiredBytes(
                dimensionCount, candidateCount, centerCount + ADDED_CLUSTER_COUNT)
        + WardMerging.getRequiredBytes(dimensionCount, candidateCount);
  }

  private static int countTrials(int candidateCount, int centerCount) {
    return centerCount == 1
        ? 0
        : (int) Math.min(MAX_TRIAL_COUNT, MAX_TRIAL_PAIRS / candidateCount / centerCount);
  }

  /**
   * Returns {@code centerCount} centers, or the candidates if there are no more than that. They are
   * in the order of a k-d tree, which gives their readers cache locality. All other memory, that of
   * the candidates included, is released.
   */
  public static PointSet findCenters(
      TaskContext context, PointSpace space, int centerCount, Supplier<PointSet> candidates) {
    PointSet centers = new PointSet(context.getMemory(), space.dimensionCount(), centerCount);
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    PointSet clusters = findClusters(context, candidates.get(), centerCount);
    PointTree tree = new PointTree(context, clusters);
    double[] point = new double[space.dimensionCount()];
    for (int position = 0; position < clusters.getCount(); position++) {
      space.projectCenter(clusters.getPoint(tree.getIndex(position), point));
      centers.addPoint(point, 1);
    }
    context.getMemory().releaseTo(allocatedBytes);
    return centers;
  }

  private static PointSet findClusters(TaskContext context, PointSet candidates, int centerCount) {
    if (candidates.getCount() <= centerCount) {
      return candidates;
    }
    for (int index = 0; index < candidates.getCount(); index++) {
      candidates.setWeight(index, Math.max(MIN_WEIGHT, candidates.getWeight(index)));
    }
    ClusterAssignment best =
        new ClusterAssignment(context, candidates, centerCount + ADDED_CLUSTER_COUNT);
    best.mergePoints(centerCount);
    best.refineClusters();
    int trialCount = countTrials(candidates.getCount(), centerCount);
    ClusterAssignment next =
        trialCount == 0
            ? best
            : new ClusterAssignment(context, candidates, centerCount + ADDED_CLUSTER_COUNT);
    for (int trial = 0; trial < trialCount; trial++) {
      next.splitClusters(best, ADDED_CLUSTER_COUNT, (trial + 0.5) / trialCount);
      next.refineClusters();
      next.mergeClusters(centerCount);
      next.refineClusters();
      if (next.computeCost() < best.computeCost()) {
        ClusterAssignment previous = best;
        best = next;
        next = previous;
      }
    }
    return best.getCenters();
  }
}
