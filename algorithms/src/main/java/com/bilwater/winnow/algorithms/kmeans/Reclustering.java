package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;

/**
 * Weighted k-means in one task: {@link WardMerging}, then Hartigan's method. Small instances, where
 * one misplaced center matters most, then try to add a few clusters and to merge them again.
 */
final class Reclustering {
  /** Lighter candidates are raised to this weight, which keeps reciprocals finite. */
  private static final double MIN_WEIGHT = 0x1p-900;

  private static final int MAX_TRIAL_COUNT = 8;

  /** Trials x candidates x k stays below this. */
  private static final long MAX_TRIAL_PAIRS = 100_000;

  private static final int ADDED_CLUSTER_COUNT = 5;

  private Reclustering() {}

  /** Returns the task memory needed besides the candidates. */
  static long getRequiredBytes(int dimensionCount, int candidateCount, int centerCount) {
    int partitionCount = countTrials(centerCount, centerCount) == 0 ? 1 : 2;
    return partitionCount
            * Partition.getRequiredBytes(
                dimensionCount, candidateCount, centerCount + ADDED_CLUSTER_COUNT)
        + WardMerging.getRequiredBytes(dimensionCount, candidateCount);
  }

  private static int countTrials(int candidateCount, int centerCount) {
    return centerCount == 1
        ? 0
        : (int) Math.min(MAX_TRIAL_COUNT, MAX_TRIAL_PAIRS / candidateCount / centerCount);
  }

  /** Returns {@code centerCount} centers, or {@code candidates} if there are no more than that. */
  static PointSet findCenters(TaskContext context, PointSet candidates, int centerCount) {
    if (candidates.getCount() <= centerCount) {
      return candidates;
    }
    for (int index = 0; index < candidates.getCount(); index++) {
      candidates.setWeight(index, Math.max(MIN_WEIGHT, candidates.getWeight(index)));
    }
    Partition best = new Partition(context, candidates, centerCount + ADDED_CLUSTER_COUNT);
    best.mergePoints(centerCount);
    best.refineClusters();
    int trialCount = countTrials(candidates.getCount(), centerCount);
    Partition next =
        trialCount == 0
            ? best
            : new Partition(context, candidates, centerCount + ADDED_CLUSTER_COUNT);
    for (int trial = 0; trial < trialCount; trial++) {
      next.splitClusters(best, ADDED_CLUSTER_COUNT, (trial + 0.5) / trialCount);
      next.refineClusters();
      next.mergeClusters(centerCount);
      next.refineClusters();
      if (next.computeCost() < best.computeCost()) {
        Partition previous = best;
        best = next;
        next = previous;
      }
    }
    return best.getCenters();
  }
}
