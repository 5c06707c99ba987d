package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.hash.Hashing;

/**
 * Selects one row in {@code rowStride} by a hash of its row number. It collects the selected rows
 * into full batches, because vectorized searches are several times slower on short ones.
 */
final class RowSampler {
  private final PointReader reader;
  private final int rowStride;
  private final long hashKey;
  private final PointBatch batch;

  /** The selected rows of the reader's batch; those in [start, end) are not yet copied. */
  private final int[] rows;

  private int start;
  private int end;
  private boolean exhausted;

  RowSampler(PointReader reader, int rowStride, long hashKey) {
    this.reader = reader;
    this.rowStride = rowStride;
    this.hashKey = hashKey;
    PointBatch source = reader.getBatch();
    rows = new int[source.weights.length];
    batch =
        rowStride == 1
            ? source
            : new PointBatch(
                new double[source.coordinates.length][rows.length], new double[rows.length]);
  }

  /** Returns the batch that {@link #readBatch} fills. */
  PointBatch getBatch() {
    return batch;
  }

  /** Reads the next selected rows, or returns false at the end. */
  boolean readBatch() {
    if (rowStride == 1) {
      return reader.readBatch();
    }
    batch.rowCount = 0;
    while (batch.rowCount < rows.length && !exhausted) {
      if (start < end) {
        int count = Math.min(end - start, rows.length - batch.rowCount);
        batch.appendRows(reader.getBatch(), rows, start, count);
        start += count;
      } else if (reader.readBatch()) {
        start = 0;
        end = selectRows(reader.getFirstRow(), reader.getBatch().rowCount);
      } else {
        exhausted = true;
      }
    }
    return batch.rowCount > 0;
  }

  private int selectRows(long firstRow, int rowCount) {
    long limit = Long.MAX_VALUE / rowStride;
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[selectedCount] = row;
      selectedCount += (int) (((Hashing.hashLong(hashKey, firstRow + row) >>> 1) - limit) >>> 63);
    }
    return selectedCount;
  }
}
