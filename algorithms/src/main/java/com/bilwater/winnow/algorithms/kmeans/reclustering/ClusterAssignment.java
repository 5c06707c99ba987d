package com.bilwater.winnow.algorithms.kmeans.reclustering;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.PointTree;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;

/**
 * An assignment of weighted points to non-empty clusters, which Hartigan's method improves: it
 * moves one point at a time to the cluster where it costs least. That escapes many of the local
 * minima of Lloyd's method when clusters have few points.
 */
final class ClusterAssignment {
  /** A point stays in a cluster whose other points have less than this share of the weight. */
  private static final double MIN_REMAINING_SHARE = 1e-6;

  private static final int MAX_PASS_COUNT = 20;
  private static final double MIN_RELATIVE_GAIN = 3e-3;

  private final TaskContext context;
  private final PointSet points;
  private final PointSet centers;
  private final IntArray labels;
  private final IntArray sizes;
  private final double[] point;

  /** Creates an assignment with room for {@code capacity} clusters; its contents are undefined. */
  ClusterAssignment(TaskContext context, PointSet points, int capacity) {
    this.context = context;
    this.points = points;
    point = new double[points.getDimensionCount()];
    centers = new PointSet(context.getMemory(), point.length, capacity);
    labels = IntArray.allocate(context.getMemory(), "labels", points.getCount());
    sizes = IntArray.allocate(context.getMemory(), "cluster sizes", capacity);
  }

  static long getRequiredBytes(int dimensionCount, long pointCount, int capacity) {
    return PointSet.getRequiredBytes(dimensionCount, capacity)
        + (pointCount + 2L * capacity) * Integer.BYTES;
  }

  /** Returns the centroids and weights of the clusters. */
  PointSet getCenters() {
    return centers;
  }

  /** Forms {@code clusterCount} clusters from single points. */
  void mergePoints(int clusterCount) {
    WardMerging.labelPoints(context, points, clusterCount, labels);
    computeCentroids(clusterCount);
  }

  /** Forms {@code clusterCount} clusters from the current ones. */
  void mergeClusters(int clusterCount) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    IntArray mergedLabels =
        IntArray.allocate(context.getMemory(), "merged labels", centers.getCount());
    WardMerging.labelPoints(context, centers, clusterCount, mergedLabels);
    for (int index = 0; index < points.getCount(); index++) {
      labels.set(index, mergedLabels.get(labels.get(index)));
    }
    context.getMemory().releaseTo(allocatedBytes);
    computeCentroids(clusterCount);
  }

  /**
   * Copies {@code source}, and starts up to {@code addedCount} clusters at a systematic sample of
   * the points, in proportion to their cost.
   *
   * @param phase the position of the first sample, in [0, 1)
   */
  void splitClusters(ClusterAssignment source, int addedCount, double phase) {
    labels.segment().copyFrom(source.labels.segment());
    computeCentroids(source.centers.getCount());
    int maxCount = centers.getCount() + addedCount;
    double interval = source.computeCost() / addedCount;
    double remainingCost = phase * interval;
    for (int index = 0; index < points.getCount() && centers.getCount() < maxCount; index++) {
      remainingCost -= source.computeCost(index);
      if (remainingCost < 0 && computeRemovalGain(index) > 0) {
        remainingCost += interval;
        centers.addPoint(points.getPoint(index, point), 0);
        movePoint(index, centers.getCount() - 1);
      }
    }
  }

  /** Runs passes of Hartigan's method until one gains little. */
  void refineClusters() {
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      long allocatedBytes = context.getMemory().getAllocatedBytes();
      MergeSearch search = new MergeSearch(context, centers, points);
      double gain = 0;
      for (int first = 0; first < points.getCount(); first += MergeSearch.CAPACITY) {
        gain +=
            movePoints(search, first, Math.min(MergeSearch.CAPACITY, points.getCount() - first));
      }
      context.getMemory().releaseTo(allocatedBytes);
      computeCentroids(centers.getCount());
      if (gain <= MIN_RELATIVE_GAIN * computeCost()) {
        return;
      }
    }
  }

  double computeCost() {
    double cost = 0;
    for (int index = 0; index < points.getCount(); index++) {
      cost += computeCost(index);
    }
    return cost;
  }

  private double computeCost(int index) {
    return points.getWeight(index)
        * centers.computeSquaredDistance(labels.get(index), points.getPoint(index, point));
  }

  /** Returns how much the cost falls without point {@code index}, or 0 if it must stay. */
  private double computeRemovalGain(int index) {
    double remainingShare = 1 - points.getWeight(index) / centers.getWeight(labels.get(index));
    return remainingShare < MIN_REMAINING_SHARE || sizes.get(labels.get(index)) == 1
        ? 0
        : computeCost(index) / remainingShare;
  }

  private void computeCentroids(int clusterCount) {
    Arrays.fill(point, 0);
    sizes.segment().fill((byte) 0);
    centers.setCount(0);
    while (centers.getCount() < clusterCount) {
      centers.addPoint(point, 0);
    }
    for (int index = 0; index < points.getCount(); index++) {
      updateCluster(index, 1);
    }
  }

  /** Adds point {@code index} to the cluster of its label, or removes it if {@code sign} is -1. */
  private void updateCluster(int index, int sign) {
    int cluster = labels.get(index);
    sizes.set(cluster, sizes.get(cluster) + sign);
    centers.mergePoint(cluster, points.getPoint(index, point), sign * points.getWeight(index));
  }

  private void movePoint(int index, int target) {
    updateCluster(index, -1);
    labels.set(index, target);
    updateCluster(index, 1);
  }

  /** Moves a range of points to their cheapest clusters, and returns the decrease of the cost. */
  private double movePoints(MergeSearch search, int first, int count) {
    for (int index = first; index < first + count; index++) {
      search.setQuery(index - first, index, labels.get(index), computeRemovalGain(index));
    }
    search.findPartners(count);
    double gain = 0;
    for (int row = 0; row < count; row++) {
      if (search.getPartner(row) != PointTree.NOT_FOUND) {
        gain += tryMove(search, first + row, search.getPartner(row));
      }
    }
    return gain;
  }

  /** Checks a move again, because earlier moves of its batch may have changed both clusters. */
  private double tryMove(MergeSearch search, int index, int target) {
    double gain =
        computeRemovalGain(index)
            - centers.computeMergeCost(
                target, points.getPoint(index, point), points.getWeight(index));
    if (gain <= 0) {
      return 0;
    }
    int source = labels.get(index);
    movePoint(index, target);
    search.updateCluster(source);
    search.updateCluster(target);
    return gain;
  }
}
