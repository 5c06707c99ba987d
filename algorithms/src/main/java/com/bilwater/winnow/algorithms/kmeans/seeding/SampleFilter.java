package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.RowSelector;
import com.bilwater.winnow.core.hash.Hashing;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Divides each row's weight by its random number u, and drops the rows whose priority provably
 * cannot exceed the threshold of a sample.
 *
 * <p>Within a group of consecutive rows, u is the golden-ratio sequence rotated by a hash of the
 * group's number. Each u is thus uniform in (0, 1], and costs no hash of its own.
 */
public final class SampleFilter implements RowSelector {
  private static final int GROUP_ROWS = 512;
  private static final double[] SEQUENCE =
      IntStream.range(0, GROUP_ROWS).mapToDouble(row -> row * 0.6180339887498949 % 1).toArray();

  private final DistinctSample sample;
  private final DistanceBounds bounds;
  private final boolean weighted;
  private final long hashKey;
  private final double[] randomNumbers = new double[PointBatch.getMaxRowCount(1)];

  public SampleFilter(
      DistinctSample sample, DistanceBounds bounds, boolean weighted, long hashKey) {
    this.sample = sample;
    this.bounds = bounds;
    this.weighted = weighted;
    this.hashKey = hashKey;
  }

  @Override
  public int selectRows(PointBatch batch, long firstRow, int[] rows) {
    if (!weighted) {
      Arrays.fill(batch.weights, 1);
    }
    for (int start = 0; start < batch.rowCount; ) {
      int position = (int) ((firstRow + start) % GROUP_ROWS);
      int count = Math.min(batch.rowCount - start, GROUP_ROWS - position);
      long hash = Hashing.hashLong(hashKey, (firstRow + start) / GROUP_ROWS);
      System.arraycopy(SEQUENCE, position, randomNumbers, start, count);
      divideWeights(batch.weights, (double) (hash >>> 11) * 0x1p-53, start, start + count);
      start += count;
    }
    bounds.computeBounds(batch);
    return selectAbove(batch, sample.getThreshold(), rows);
  }

  private void divideWeights(double[] weights, double rotation, int start, int end) {
    for (int row = start; row < end; row++) {
      double rotated = randomNumbers[row] + rotation;
      weights[row] /= Math.floor(rotated) + 1 - rotated;
    }
  }

  private static int selectAbove(PointBatch batch, double threshold, int[] rows) {
    int count = 0;
    for (int row = 0; row < batch.rowCount; row++) {
      if (batch.weights[row] * batch.squaredDistances[row] > threshold) {
        rows[count++] = row;
      }
    }
    return count;
  }
}
