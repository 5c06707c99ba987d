package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.RecordBatch;
import java.util.function.IntToLongFunction;

/** The ids of a batch's names, computed in groups whose table entries are loaded together. */
final class PrefetchedIds {
  private static final int GROUP_ROWS = 128;

  private final NameTable table;
  private final RecordBatch batch;
  private final IntToLongFunction computeId;
  private final long[] ids = new long[GROUP_ROWS];
  private final long[] scratch = new long[GROUP_ROWS];

  PrefetchedIds(NameTable table, RecordBatch batch, IntToLongFunction computeId) {
    this.table = table;
    this.batch = batch;
    this.computeId = computeId;
  }

  /** Returns the id of {@code row}. Each batch's rows must be requested in order, from 0. */
  long getId(int row) {
    prefetchGroup(row);
    return ids[row % GROUP_ROWS];
  }

  /** Loads the table entries of a group if {@code row} is its first. */
  void prefetchGroup(int row) {
    if (row % GROUP_ROWS == 0) {
      int count = Math.min(GROUP_ROWS, batch.getRowCount() - row);
      for (int index = 0; index < count; index++) {
        ids[index] = computeId.applyAsLong(row + index);
      }
      table.prefetchEntries(ids, count, scratch);
    }
  }
}
