package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.CentralCube;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The tables that the {@link CachedSearch}es of a task share. Any center is a valid guess, so
 * threads write their guesses without synchronization.
 */
public final class CenterCache {
  private static final int TABLE_BITS = Character.SIZE;
  private static final int MAX_CENTER_COUNT = 1 << TABLE_BITS;

  /** Fewer rows do not repay the distances between all centers. */
  private static final int MIN_ROWS_PER_CENTER = 64;

  /** A quarter, less a margin that exceeds the rounding error of any distance. */
  private static final double SQUARED_RADIUS_SHARE = 0.2499;

  /** Smaller squared distances may have lost precision to underflow. */
  private static final double MIN_SQUARED_SEPARATION = 0x1p-900;

  private static final int MAX_CHUNK_LENGTH = 128;

  final PointSet centers;
  final CentralCube cube;
  final char[] centersBySlot = new char[1 << TABLE_BITS];

  /** For each center, the squared distance below which it is the nearest. */
  final double[] squaredRadii;

  public CenterCache(TaskContext context, PointSet centers) {
    this.centers = centers;
    cube = CentralCube.create(centers);
    squaredRadii = new double[centers.getCount()];
    int chunkLength =
        Math.min(MAX_CHUNK_LENGTH, PointBatch.getMaxRowCount(centers.getDimensionCount()));
    context.runInParallel(
        Math.ceilDiv(centers.getCount(), chunkLength),
        chunk -> {
          int first = chunk * chunkLength;
          computeRadii(context, first, Math.min(chunkLength, centers.getCount() - first));
        });
  }

  public static boolean supportsDimensions(int dimensionCount) {
    return dimensionCount > CenterGrid.MAX_DIMENSION_COUNT;
  }

  /** Returns whether the cache can speed up the search of {@code rowCount} rows. */
  public static boolean isSuitable(PointSet centers, long rowCount) {
    return supportsDimensions(centers.getDimensionCount())
        && centers.getCount() <= Math.min(MAX_CENTER_COUNT, rowCount / MIN_ROWS_PER_CENTER);
  }

  private void computeRadii(TaskContext context, int first, int count) {
    int[] indexes = IntStream.range(first, first + count).toArray();
    double[][] columns = new double[centers.getDimensionCount()][count];
    for (int dimension = 0; dimension < columns.length; dimension++) {
      centers.gatherCoordinates(indexes, count, dimension, columns[dimension]);
    }
    double[] point = new double[columns.length];
    double[] scratch = new double[count];
    double[] separations = new double[count];
    Arrays.fill(separations, Double.POSITIVE_INFINITY);
    for (int other = 0; other < centers.getCount(); other++) {
      context.checkCancellation();
      ColumnDistances.computeSquaredDistances(
          columns, count, centers.getPoint(other, point), scratch);
      if (other >= first && other < first + count) {
        scratch[other - first] = Double.POSITIVE_INFINITY;
      }
      lowerMinima(scratch, count, separations);
    }
    for (int row = 0; row < count; row++) {
      squaredRadii[first + row] =
          separations[row] < MIN_SQUARED_SEPARATION ? 0 : SQUARED_RADIUS_SHARE * separations[row];
    }
  }

  private static void lowerMinima(double[] values, int count, double[] minima) {
    for (int row = 0; row < count; row++) {
      minima[row] = Math.min(minima[row], values[row]);
    }
  }
}
