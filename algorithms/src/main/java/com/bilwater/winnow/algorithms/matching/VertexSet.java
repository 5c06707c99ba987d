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
abstract sealed class VertexSet implements VertexLookup permits DenseVertexSet, SparseVertexSet {
  static final List<ColumnType> ID_TYPES = List.of(ColumnType.INT64);

  /**
   * Returns a lookup for another thread. While ids are being added it may miss a member, but it
   * never finds an id that is not one.
   */
  abstract VertexLookup createLookup();

  abstract void addIds(long[] ids, int count);

  /**
   * Visits {@code count} pairs of distinct ids in order, and adds both ids if neither is a member.
   * Sets the lowest bit of each flag to whether its pair was added.
   */
  abstract void addDisjointPairs(long[] firstIds, long[] secondIds, int count, byte[] flags);

  abstract long countMembers();

  /** Writes the members as records of {@link #ID_TYPES}. */
  abstract void writeIds(RecordWriter writer);

  /** Writes one of {@code partitionCount} disjoint subsets, for {@link #mergeState}. */
  abstract void writeState(int partition, int partitionCount, RecordWriter writer);

  /** Adds the members that {@link #writeState} wrote, until there are {@code maxMemberCount}. */
  abstract void mergeState(RecordReader reader, long maxMemberCount);

  /** Adds the members in the round's broadcast. */
  final void mergeBroadcast(TaskContext context, int readerBytes) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    try (RecordReader reader =
        context.openBroadcast(
            0, WindowLimit.countMatchedSets(context.getBroadcast()), readerBytes)) {
      mergeState(reader, Long.MAX_VALUE);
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
