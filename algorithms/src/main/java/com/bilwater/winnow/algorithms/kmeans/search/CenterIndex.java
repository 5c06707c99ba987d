package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Exact nearest-center search, with ties to the lowest index. Every method that it chooses from
 * gives the same centers and distances, so the choice may depend on the task's size and memory. The
 * threads of a task share one index, and each has its own {@link Search}.
 */
public final class CenterIndex {
  /** Building a tree costs about as much as this many linear scans. */
  private static final int MAX_SCAN_COUNT = 64;

  private final PointSet centers;
  private final TaskMemory memory;
  private final DistinctPoints distinctCenters;
  private final @Nullable GridCells cells;
  private final @Nullable FloatCenters floatCenters;
  private @Nullable PointTree tree;

  /**
   * Creates an index that allocates {@link #getRequiredBytes} and {@code optionalBytes}.
   *
   * @param geographic whether every query is the unit vector of its position
   */
  public CenterIndex(
      TaskContext context, PointSet centers, boolean geographic, long optionalBytes) {
    this.centers = centers;
    int dimensionCount = centers.getDimensionCount();
    int count = centers.getCount();
    memory = context.reserveMemory(getRequiredBytes(count) + optionalBytes).getMemory();
    distinctCenters = new DistinctPoints(memory, centers);
    boolean dense = dimensionCount > CenterGrid.MAX_DIMENSION_COUNT;
    cells =
        dense || count == 0 || optionalBytes < GridCells.getMinBytes(count)
            ? null
            : new GridCells(memory, centers, distinctCenters, geographic, optionalBytes);
    floatCenters =
        count > 0
                && FloatCenters.isSuitable(dimensionCount, count)
                && optionalBytes >= FloatCenters.getRequiredBytes(dimensionCount, count)
            ? new FloatCenters(memory, centers)
            : null;
  }

  /** Returns the memory of a tree, which is built when a row needs it. */
  public static long getRequiredBytes(int centerCount) {
    return PointTree.getRequiredBytes(centerCount)
        + DistinctPoints.getRequiredBytes(centerCount)
        + TaskMemory.ALIGNMENT_BYTES;
  }

  /** Returns the further memory that makes searches faster. */
  public static long getOptionalBytes(
      int dimensionCount, int centerCount, long queryCount, int threadCount) {
    if (centerCount == 0) {
      return 0;
    }
    return dimensionCount <= CenterGrid.MAX_DIMENSION_COUNT
        ? GridCells.getPreferredBytes(centerCount, queryCount, threadCount)
        : FloatCenters.getRequiredBytes(dimensionCount, centerCount);
  }

  /** Returns a search for the thread of {@code context}. The index must have a center. */
  public Search createSearch(TaskContext context) {
    if (floatCenters != null) {
      return new Search(context, new DenseSearch(context, centers, floatCenters));
    }
    return new Search(context, cells == null ? null : new CenterGrid(cells, centers));
  }

  private synchronized PointTree getTree(TaskContext context) {
    if (tree == null) {
      tree = new PointTree(context.withMemory(memory), centers, distinctCenters::containsPoint);
    }
    return tree;
  }

  /** One thread's access to the index. */
  public final class Search {
    private final TaskContext context;
    private final @Nullable BatchSearch batchSearch;
    private final double[] point = new double[centers.getDimensionCount()];
    private PointTree.@Nullable Search treeSearch;
    private int scanCount;

    private Search(TaskContext context, @Nullable BatchSearch batchSearch) {
      this.context = context;
      this.batchSearch = batchSearch;
    }

    /** Sets the nearest center and the squared distance of each row of {@code batch}. */
    public void findNearest(PointBatch batch) {
      if (batchSearch == null) {
        Arrays.fill(batch.nearestCenters, PointTree.NOT_FOUND);
      } else if (batchSearch.findNearest(batch) == 0) {
        return;
      }
      for (int row = 0; row < batch.rowCount; row++) {
        if (batch.nearestCenters[row] == PointTree.NOT_FOUND) {
          searchRow(batch, row);
        }
      }
    }

    private void searchRow(PointBatch batch, int row) {
      context.checkCancellation();
      if (scanCount < MAX_SCAN_COUNT) {
        scanCount++;
        batch.scanCenters(row, centers, 0, centers.getCount(), point);
        return;
      }
      if (treeSearch == null) {
        treeSearch = getTree(context).createSearch();
      }
      batch.nearestCenters[row] = treeSearch.findNearest(batch.getPoint(row, point));
      batch.squaredDistances[row] = treeSearch.getFoundCost();
    }
  }
}
