package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Exact nearest-center search, with ties to the lowest index. Every method that it chooses from
 * gives the same centers and distances, so the choice may depend on the task's size and memory.
 */
final class CenterIndex {
  /** Building a tree costs about as much as this many linear scans. */
  private static final int MAX_SCAN_COUNT = 64;

  /** Below this many coordinate comparisons, a search ends before the Vector API pays off. */
  private static final double MIN_VECTOR_OPERATIONS = 2e7;

  private final TaskContext context;
  private final PointSet centers;
  private final long queryCount;
  private final double[] point;
  private final @Nullable CenterGrid grid;
  private @Nullable PointTree tree;
  private int scanCount;

  /** Creates an index, which may use all remaining task memory and needs {@link #getMinBytes}. */
  CenterIndex(TaskContext context, PointSet centers, long queryCount) {
    this.context = context;
    this.centers = centers;
    this.queryCount = queryCount;
    int dimensionCount = centers.getDimensionCount();
    int count = centers.getCount();
    point = new double[dimensionCount];
    long gridBytes =
        Math.min(
            CenterGrid.getPreferredBytes(count),
            context.getMemory().getAvailableBytes() - getMinBytes(dimensionCount, count));
    grid =
        dimensionCount <= CenterGrid.MAX_DIMENSION_COUNT
                && gridBytes >= CenterGrid.getMinBytes(count)
            ? new CenterGrid(context.getMemory(), centers, gridBytes)
            : null;
  }

  static long getMinBytes(int dimensionCount, long centerCount) {
    return PointTree.getRequiredBytes(dimensionCount, centerCount) + 4 * TaskMemory.ALIGNMENT_BYTES;
  }

  /** Returns the memory beyond {@link #getMinBytes} that makes searches faster. */
  static long getOptionalBytes(int dimensionCount, long centerCount) {
    return dimensionCount <= CenterGrid.MAX_DIMENSION_COUNT
        ? CenterGrid.getPreferredBytes(centerCount)
        : 0;
  }

  /** Returns the faster kernel for {@code queryCount} searches among {@code points}. */
  static DistanceKernel selectKernel(PointSet points, long queryCount) {
    int dimensionCount = points.getDimensionCount();
    double comparedCount = Math.min(points.getCount(), Math.scalb(24.0, dimensionCount));
    return queryCount * comparedCount * dimensionCount < MIN_VECTOR_OPERATIONS
        ? new ScalarKernel()
        : new VectorKernel();
  }

  /** Sets the nearest center and the squared distance of each row of {@code batch}. */
  void findNearest(PointBatch batch) {
    context.checkCancellation();
    if (grid == null) {
      Arrays.fill(batch.nearestCenters, PointTree.NOT_FOUND);
    } else if (grid.findNearest(batch) == 0) {
      return;
    }
    for (int row = 0; row < batch.rowCount; row++) {
      if (batch.nearestCenters[row] == PointTree.NOT_FOUND) {
        searchRow(batch, row);
      }
    }
  }

  private void searchRow(PointBatch batch, int row) {
    batch.getPoint(row, point);
    if (scanCount < MAX_SCAN_COUNT) {
      scanCount++;
      batch.squaredDistances[row] = Double.POSITIVE_INFINITY;
      for (int center = 0; center < centers.getCount(); center++) {
        double distance = centers.computeSquaredDistance(center, point);
        if (distance < batch.squaredDistances[row]) {
          batch.squaredDistances[row] = distance;
          batch.nearestCenters[row] = center;
        }
      }
      return;
    }
    if (tree == null) {
      tree =
          new PointTree(
              context,
              centers,
              grid == null ? selectKernel(centers, queryCount) : new ScalarKernel());
    }
    batch.nearestCenters[row] = tree.findNearest(point);
    batch.squaredDistances[row] = tree.getFoundCost();
  }
}
