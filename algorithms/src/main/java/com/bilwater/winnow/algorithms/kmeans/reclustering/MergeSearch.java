package com.bilwater.winnow.algorithms.kmeans.reclustering;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.CenterGrid;
import com.bilwater.winnow.algorithms.kmeans.search.DistanceMatrix;
import com.bilwater.winnow.algorithms.kmeans.search.ExactScan;
import com.bilwater.winnow.algorithms.kmeans.search.FloatCenters;
import com.bilwater.winnow.algorithms.kmeans.search.PointTree;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.ThreadStates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for each of a batch of weighted points, the cluster whose merge with it adds least to the
 * k-means cost. It uses a {@link PointTree} in low dimensions, and a {@link DenseMergeSearch} in
 * high ones. Threads search chunks of the batch; no result depends on their number.
 */
final class MergeSearch {
  /** The most rows of a batch. */
  static final int CAPACITY = 2048;

  private static final int MIN_DENSE_ROW_COUNT = 8;

  /** Shorter chunks cost more to dispatch or to vectorize than they save. */
  private static final int MIN_CHUNK_LENGTH = 64;

  private final TaskContext context;
  private final PointSet clusters;
  private final PointSet queries;
  private final PointTree tree;
  private final @Nullable FloatCenters floatCenters;
  private final List<ChunkSearch> chunkSearches = new ArrayList<>();
  private final int[] queryIndexes = new int[CAPACITY];

  /** For each row, first the excluded cluster and then the partner. */
  private final int[] partners = new int[CAPACITY];

  /** For each row, first the maximum cost and then that of the partner. */
  private final double[] costs = new double[CAPACITY];

  private int clusterCount;
  private int treeSize;

  /** Whether single precision has decided most rows of every batch so far. */
  private boolean singlePrecision = true;

  MergeSearch(TaskContext context, PointSet clusters, PointSet queries) {
    this.context = context;
    this.clusters = clusters;
    this.queries = queries;
    tree = new PointTree(context, clusters);
    clusterCount = clusters.getCount();
    treeSize = clusterCount;
    floatCenters =
        FloatCenters.isSuitable(clusters.getDimensionCount(), clusterCount)
            ? new FloatCenters(context.getMemory(), clusters)
            : null;
  }

  static long getRequiredBytes(int dimensionCount, int clusterCount) {
    return PointTree.getRequiredBytes(clusterCount)
        + (dimensionCount > CenterGrid.MAX_DIMENSION_COUNT
            ? FloatCenters.getRequiredBytes(dimensionCount, clusterCount)
            : 0);
  }

  /**
   * Counts a cluster whose weight became 0. Searches skip these, but slow down as they accumulate.
   */
  void countRemovedCluster() {
    if (3L * --clusterCount < 2L * treeSize) {
      tree.removeEmptyPoints(context);
      treeSize = clusterCount;
    }
  }

  /** Rereads a cluster that moved. */
  void updateCluster(int cluster) {
    tree.updatePoint(cluster);
    if (floatCenters != null) {
      floatCenters.updateCenter(cluster);
    }
  }

  /** Makes {@code row} ask for a cluster other than {@code excluded} below {@code maxCost}. */
  void setQuery(int row, int queryIndex, int excluded, double maxCost) {
    queryIndexes[row] = queryIndex;
    partners[row] = excluded;
    costs[row] = maxCost;
  }

  /** Returns the partner of a searched row, or {@link PointTree#NOT_FOUND}. */
  int getPartner(int row) {
    return partners[row];
  }

  double getCost(int row) {
    return costs[row];
  }

  void findPartners(int rowCount) {
    boolean approximates = singlePrecision && rowCount >= MIN_DENSE_ROW_COUNT;
    int maxLength = PointBatch.getMaxRowCount(clusters.getDimensionCount());
    int threadCount =
        Math.clamp(rowCount / Math.min(MIN_CHUNK_LENGTH, maxLength), 1, context.getThreadCount());
    int chunkLength = Math.clamp(Math.ceilDiv(rowCount, threadCount), 1, maxLength);
    while (chunkSearches.size() < threadCount) {
      chunkSearches.add(new ChunkSearch(maxLength));
    }
    AtomicInteger undecidedCount = new AtomicInteger();
    new ThreadStates<>(context, chunkSearches)
        .forEachItem(
            Math.ceilDiv(rowCount, chunkLength),
            (search, chunk) -> {
              int start = chunk * chunkLength;
              int count = Math.min(chunkLength, rowCount - start);
              undecidedCount.addAndGet(search.searchRows(start, count, approximates));
            });
    singlePrecision &= !approximates || 2 * undecidedCount.get() <= rowCount;
  }

  /** The buffers of one thread. The tree and the exact scan give equal results. */
  private final class ChunkSearch {
    private final PointTree.Search treeSearch = tree.createSearch();
    private final double[] point = new double[clusters.getDimensionCount()];
    private final PointBatch batch;
    private final int[] undecidedRows;
    private final @Nullable DenseMergeSearch denseSearch;
    private @Nullable ExactScan exactScan;

    ChunkSearch(int capacity) {
      batch = new PointBatch(new double[point.length][capacity], new double[capacity]);
      undecidedRows = new int[capacity];
      denseSearch =
          floatCenters == null
              ? null
              : new DenseMergeSearch(clusters, new DistanceMatrix(context, floatCenters), batch);
    }

    /** Returns how many of the rows were not decided in single precision. */
    int searchRows(int start, int count, boolean approximates) {
      loadRows(start, count);
      int undecidedCount = count;
      if (denseSearch != null && approximates) {
        undecidedCount = denseSearch.findPartners(undecidedRows);
      } else {
        Arrays.setAll(undecidedRows, row -> row);
      }
      // In over 1,000 dimensions, a full batch is smaller than MIN_ROW_COUNT.
      if (denseSearch != null
          && undecidedCount >= Math.min(ExactScan.MIN_ROW_COUNT, undecidedRows.length)) {
        exactScan = exactScan == null ? new ExactScan(context, clusters) : exactScan;
        exactScan.findMergePartners(batch, undecidedRows, undecidedCount);
      } else {
        for (int position = 0; position < undecidedCount; position++) {
          searchTree(undecidedRows[position]);
        }
      }
      System.arraycopy(batch.nearestCenters, 0, partners, start, count);
      System.arraycopy(batch.squaredDistances, 0, costs, start, count);
      return undecidedCount;
    }

    private void loadRows(int start, int count) {
      batch.rowCount = count;
      System.arraycopy(queryIndexes, start, undecidedRows, 0, count);
      for (int dimension = 0; dimension < point.length; dimension++) {
        queries.gatherCoordinates(undecidedRows, count, dimension, batch.coordinates[dimension]);
      }
      for (int row = 0; row < count; row++) {
        batch.weights[row] = queries.getWeight(queryIndexes[start + row]);
      }
      System.arraycopy(partners, start, batch.nearestCenters, 0, count);
      System.arraycopy(costs, start, batch.squaredDistances, 0, count);
    }

    private void searchTree(int row) {
      context.checkCancellation();
      batch.nearestCenters[row] =
          treeSearch.findMergePartner(
              batch.getPoint(row, point),
              batch.weights[row],
              batch.nearestCenters[row],
              batch.squaredDistances[row]);
      batch.squaredDistances[row] = treeSearch.getFoundCost();
    }
  }
}
