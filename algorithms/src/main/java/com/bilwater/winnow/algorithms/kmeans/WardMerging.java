package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * Ward's agglomerative clustering: it always merges the two clusters that add least to the cost.
 *
 * <p>A heap holds each cluster's cheapest merge. A merge never makes another one cheaper, so a
 * stale entry is a lower bound, and is searched again only when it reaches the top. That takes
 * about three tree searches per point, and O(n) memory.
 */
final class WardMerging {
  private final PointSet clusters;
  private final IntArray parents;
  private final IntArray partners;
  private final KeyedIndexes heap;
  private final PointTree tree;
  private final double[] point;
  private int heapSize;

  private WardMerging(
      TaskContext context, PointSet points, DistanceKernel kernel, IntArray parents) {
    this.parents = parents;
    TaskMemory memory = context.getMemory();
    heapSize = points.getCount();
    point = new double[points.getDimensionCount()];
    clusters = new PointSet(memory, point.length, heapSize);
    for (int index = 0; index < heapSize; index++) {
      clusters.addPoint(points.getPoint(index, point), points.getWeight(index));
      parents.set(index, index);
    }
    partners = IntArray.allocate(memory, "merge partners", heapSize);
    heap = new KeyedIndexes(memory, heapSize);
    tree = new PointTree(context, clusters, kernel);
    for (int index = heapSize - 1; index >= 0; index--) {
      context.checkCancellation();
      updatePartner(index, index);
    }
  }

  static long getRequiredBytes(int dimensionCount, long pointCount) {
    return PointSet.getRequiredBytes(dimensionCount, pointCount)
        + pointCount * (Integer.BYTES + KeyedIndexes.ENTRY_BYTES)
        + PointTree.getRequiredBytes(dimensionCount, pointCount);
  }

  /** Labels more than {@code clusterCount} points of positive weight with that many clusters. */
  static void labelPoints(
      TaskContext context,
      PointSet points,
      int clusterCount,
      DistanceKernel kernel,
      IntArray labels) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    WardMerging merging = new WardMerging(context, points, kernel, labels);
    for (int remainingCount = points.getCount(); remainingCount > clusterCount; ) {
      context.checkCancellation();
      remainingCount -= merging.processCheapest() ? 1 : 0;
    }
    merging.convertParentsToLabels();
    context.getMemory().releaseTo(allocatedBytes);
  }

  private void updatePartner(int heapPosition, int cluster) {
    clusters.getPoint(cluster, point);
    partners.set(
        cluster,
        tree.findMergePartner(point, clusters.getWeight(cluster), cluster, Double.MAX_VALUE));
    heap.siftDown(heapPosition, heapSize, tree.getFoundCost(), cluster);
  }

  /** Processes the top of the heap, and returns whether it was a merge. */
  private boolean processCheapest() {
    int cluster = heap.getIndex(0);
    if (parents.get(cluster) != cluster) {
      heapSize--;
      heap.siftDown(0, heapSize, heap.getKey(heapSize), heap.getIndex(heapSize));
      return false;
    }
    int partner = partners.get(cluster);
    double distance = clusters.computeSquaredDistance(partner, clusters.getPoint(cluster, point));
    double cost = distance / (1 / clusters.getWeight(cluster) + 1 / clusters.getWeight(partner));
    if (parents.get(partner) != partner || cost > heap.getKey(0)) {
      updatePartner(0, cluster);
      return false;
    }
    // The heavier cluster moves less, so keeping it keeps the tree's boxes smaller.
    int kept = clusters.getWeight(partner) > clusters.getWeight(cluster) ? partner : cluster;
    int removed = cluster + partner - kept;
    clusters.mergePoint(kept, clusters.getPoint(removed, point), clusters.getWeight(removed));
    parents.set(removed, kept);
    tree.removePoint(removed);
    tree.updatePoint(kept);
    return true;
  }

  private void convertParentsToLabels() {
    IntArray rootLabels = partners;
    int labelCount = 0;
    for (int index = 0; index < clusters.getCount(); index++) {
      int root = index;
      while (parents.get(root) != root) {
        parents.set(root, parents.get(parents.get(root)));
        root = parents.get(root);
      }
      parents.set(index, root);
      if (root == index) {
        rootLabels.set(index, labelCount++);
      }
    }
    for (int index = 0; index < clusters.getCount(); index++) {
      parents.set(index, rootLabels.get(parents.get(index)));
    }
  }
}
