package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.hash.Hashing;

/**
 * Selects one row of every {@code rowStride} consecutive ones, by a hash of the group's number. It
 * takes constant time per selected row.
 */
public record RowSampler(int rowStride, long hashKey) implements RowSelector {
  @Override
  public int selectRows(PointBatch batch, long firstRow, int[] rows) {
    long group = firstRow / rowStride;
    int selectedCount = 0;
    for (long start = group * rowStride - firstRow; start < batch.rowCount; start += rowStride) {
      long row = start + Math.unsignedMultiplyHigh(Hashing.hashLong(hashKey, group++), rowStride);
      if (row >= 0 && row < batch.rowCount) {
        rows[selectedCount++] = (int) row;
      }
    }
    return selectedCount;
  }
}
