package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskContext;

/**
 * The map task that assigns each row to its nearest broadcast center. It shuffles {@link
 * CellTotals} by range of centers. In the last round it returns the cost of its rows as an {@link
 * ExactSum}.
 *
 * @param rowStride one row in this many is used, selected by a hash of its row number
 */
record AssignTask(
    CellTotals.Format format,
    PointReader.Buffers buffers,
    int partitionSize,
    int rowStride,
    long hashKey)
    implements KMeansTask {
  @Override
  public byte[] runTask(TaskContext context) {
    PointSet centers = CenterRuns.readBroadcast(context, format.space(), 0);
    CellTotals totals = new CellTotals(context.getMemory(), format, 0, centers.getCount());
    ExactSum cost = new ExactSum();
    try (PointReader reader = PointReader.openInputs(context, format.space(), buffers)) {
      CenterIndex index = new CenterIndex(context, centers);
      PointBatch batch = reader.getBatch();
      int[] rows = new int[buffers.batchRows()];
      while (reader.readBatch()) {
        if (rowStride > 1) {
          batch.retainRows(rows, selectRows(reader.getFirstRow(), batch.rowCount, rows));
        }
        index.findNearest(batch);
        totals.addBatch(batch, centers);
        if (format.kind() != CellTotals.Kind.CENTROIDS) {
          cost.addProducts(batch.weights, batch.squaredDistances, batch.rowCount);
        }
      }
    }
    totals.writeShuffle(context, partitionSize);
    return cost.encodeSum();
  }

  private int selectRows(long firstRow, int rowCount, int[] rows) {
    long limit = Long.MAX_VALUE / rowStride;
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[selectedCount] = row;
      selectedCount += (int) (((Hashing.hashLong(hashKey, firstRow + row) >>> 1) - limit) >>> 63);
    }
    return selectedCount;
  }
}
