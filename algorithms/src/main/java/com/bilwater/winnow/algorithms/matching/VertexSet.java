package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.List;

/**
 * An off-heap set of vertex ids in an array of 64-bit cells. The order in which it writes its
 * members depends neither on the insertion order nor on its capacity.
 */
abstract sealed class VertexSet permits DenseVertexSet, SparseVertexSet {
  static final List<ColumnType> ID_TYPES = List.of(ColumnType.INT64);

  abstract boolean containsId(long id);

  abstract void addId(long id);

  /** Adds the ids of the first {@code rowCount} of {@code rows}. */
  abstract void addIds(long[] ids, int[] rows, int rowCount);

  abstract long countMembers();

  /**
   * Copies to {@code selected} each of the first {@code rowCount} of {@code rows} whose id is not a
   * member, and returns their count. Both arrays may be the same.
   */
  abstract int selectAbsentRows(long[] ids, int[] rows, int rowCount, int[] selected);

  /** Writes the members as records of {@link #ID_TYPES}. */
  abstract void writeIds(RecordWriter writer);

  /** Writes one of {@code partitionCount} disjoint subsets, for {@link #mergeState}. */
  abstract void writeState(int partition, int partitionCount, RecordWriter writer);

  /** Adds the members that {@link #writeState} wrote. */
  abstract void mergeState(RecordReader reader);

  /** Adds the members in the round's broadcast. */
  final void mergeBroadcast(TaskContext context, int readerBytes) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    try (RecordReader reader =
        context.openBroadcast(0, context.getBroadcast().size(), readerBytes)) {
      mergeState(reader);
    }
    context.getMemory().releaseTo(allocatedBytes);
  }

  /** Counts the row just stored in {@code page}, and writes the page if it is full. */
  static void finishRow(RecordBatch page, RecordWriter writer) {
    page.setRowCount(page.getRowCount() + 1);
    if (page.getRowCount() == page.getCapacity()) {
      writer.writeBatch(page);
      page.setRowCount(0);
    }
  }
}
