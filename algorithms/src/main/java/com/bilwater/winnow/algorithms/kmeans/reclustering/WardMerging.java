package com.bilwater.winnow.algorithms.kmeans.reclustering;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.KeyedIndexes;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.ExactScan;
import com.bilwater.winnow.algorithms.kmeans.search.PointTree;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * Ward's agglomerative clustering: it always merges the two clusters that add least to the cost.
 *
 * <p>A heap holds each cluster's cheapest merge. A merge never makes another one cheaper, so a
 * stale entry is a lower bound, and is searched again only when it reaches the top. That takes
 * about three searches per point, and O(n) memory.
 */
final class WardMerging {
  /** Ordinary inputs stay below this, and keep their large batches. */
  private static final long UNGUARDED_SEARCHES_PER_POINT = 16;

  private static final int SEARCHES_PER_MERGE = 4;

  private final PointSet clusters;
  private final IntArray parents;
  private final IntArray partners;
  private final KeyedIndexes heap;
  private final MergeSearch search;

  /** The clusters that left the heap and wait for a search. */
  private final int[] pending;

  private final double[] point;
  private int heapSize;
  private int pendingCount;
  private int batchMergeCount;
  private long searchCount;

  private WardMerging(TaskContext context, PointSet points, IntArray parents) {
    this.parents = parents;
    TaskMemory memory = context.getMemory();
    int count = points.getCount();
    point = new double[points.getDimensionCount()];
    clusters = points.createCopy(memory);
    partners = IntArray.allocate(memory, "merge partners", count);
    heap = new KeyedIndexes(memory, count);
    search = new MergeSearch(context, clusters, clusters);
    pending = new int[MergeSearch.CAPACITY];
    for (int index = 0; index < count; index++) {
      parents.set(index, index);
      requestPartner(index);
    }
    searchPending();
  }

  static long getRequiredBytes(int dimensionCount, int pointCount) {
    return PointSet.getRequiredBytes(dimensionCount, pointCount)
        + (long) pointCount * (Integer.BYTES + KeyedIndexes.ENTRY_BYTES)
        + MergeSearch.getRequiredBytes(dimensionCount, pointCount);
  }

  /**
   * Labels more than {@code clusterCount} points of positive weight with that many clusters, and
   * returns the number of searches.
   */
  static long labelPoints(TaskContext context, PointSet points, int clusterCount, IntArray labels) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    WardMerging merging = new WardMerging(context, points, labels);
    for (int remainingCount = points.getCount(); remainingCount > clusterCount; ) {
      // A merge is safe while the pending clusters cannot supply all of the remaining merges.
      if (merging.pendingCount >= remainingCount - clusterCount || merging.isCascading()) {
        merging.searchPending();
      }
      remainingCount -= merging.processCheapest() ? 1 : 0;
    }
    merging.convertParentsToLabels();
    context.getMemory().releaseTo(allocatedBytes);
    return merging.searchCount;
  }

  /**
   * Returns whether clusters become pending much faster than they merge. A pending partner blocks a
   * merge, so with equal or ascending distances one merge could make every cluster pending.
   */
  private boolean isCascading() {
    return searchCount > UNGUARDED_SEARCHES_PER_POINT * clusters.getCount()
        && pendingCount >= ExactScan.MIN_ROW_COUNT + SEARCHES_PER_MERGE * batchMergeCount;
  }

  private void requestPartner(int cluster) {
    partners.set(cluster, PointTree.NOT_FOUND);
    pending[pendingCount++] = cluster;
    if (pendingCount == pending.length) {
      searchPending();
    }
  }

  private void searchPending() {
    for (int row = 0; row < pendingCount; row++) {
      search.setQuery(row, pending[row], pending[row], Double.MAX_VALUE);
    }
    search.findPartners(pendingCount);
    for (int row = 0; row < pendingCount; row++) {
      partners.set(pending[row], search.getPartner(row));
      heap.pushEntry(heapSize++, search.getCost(row), pending[row]);
    }
    searchCount += pendingCount;
    pendingCount = 0;
    batchMergeCount = 0;
  }

  /** Processes the top of the heap, and returns whether it was a merge. */
  private boolean processCheapest() {
    int cluster = heap.getIndex(0);
    double searchedCost = heap.getKey(0);
    heap.popEntry(heapSize--);
    if (parents.get(cluster) != cluster) {
      return false;
    }
    int partner = partners.get(cluster);
    if (parents.get(partner) != partner
        || partners.get(partner) == PointTree.NOT_FOUND
        || clusters.computeMergeCost(
                partner, clusters.getPoint(cluster, point), clusters.getWeight(cluster))
            > searchedCost) {
      requestPartner(cluster);
      return false;
    }
    // The heavier cluster moves less, so keeping it keeps the tree's boxes smaller.
    int kept = clusters.getWeight(partner) > clusters.getWeight(cluster) ? partner : cluster;
    int removed = cluster + partner - kept;
    clusters.mergePoint(kept, clusters.getPoint(removed, point), clusters.getWeight(removed));
    parents.set(removed, kept);
    clusters.setWeight(removed, 0);
    search.updateCluster(kept);
    search.countRemovedCluster();
    batchMergeCount++;
    if (kept == cluster) {
      requestPartner(cluster);
    }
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
