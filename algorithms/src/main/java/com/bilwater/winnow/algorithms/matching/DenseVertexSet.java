package com.bilwater.winnow.algorithms.matching;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/**
 * A bitmap of the id range. A state record is a bit offset and the bits of one cell from there on.
 * A set with few members writes one record per member, which pages encode in about 10 bits.
 */
final class DenseVertexSet extends VertexSet {
  private static final List<ColumnType> STATE_TYPES = List.of(ColumnType.INT64, ColumnType.INT64);
  private static final int CELL_SHIFT = 6;

  /** The most members per cell, on average, for which each member gets its own record. */
  private static final int MAX_LISTED_MEMBERS_PER_CELL = 2;

  private final MemorySegment cells;
  private final long cellCount;
  private final long minId;
  private final long idCount;
  private long memberCount;

  DenseVertexSet(TaskMemory memory, VertexDomain domain) {
    cells = memory.allocateBytes("vertex bitmap", getRequiredBytes(domain)).fill((byte) 0);
    cellCount = cells.byteSize() / Long.BYTES;
    minId = domain.minId();
    idCount = domain.getIdCount();
  }

  static long getRequiredBytes(VertexDomain domain) {
    return Math.ceilDiv(domain.getIdCount(), Long.SIZE) * Long.BYTES;
  }

  /** Returns the most records in the state of a set. */
  static long getMaxStateRecords(VertexDomain domain) {
    return MAX_LISTED_MEMBERS_PER_CELL * (getRequiredBytes(domain) / Long.BYTES);
  }

  /** Loops pass the field as an argument, because the compiler reloads fields after a store. */
  private static long getCell(MemorySegment cells, long index) {
    return cells.get(JAVA_LONG_UNALIGNED, index * Long.BYTES);
  }

  /** Sets {@code bits} from bit {@code offset} on, and returns how many of them were clear. */
  private static int setBits(MemorySegment cells, long offset, long bits) {
    long byteOffset = (offset >>> CELL_SHIFT) * Long.BYTES;
    long cell = cells.get(JAVA_LONG_UNALIGNED, byteOffset);
    cells.set(JAVA_LONG_UNALIGNED, byteOffset, cell | (bits << offset));
    return Long.bitCount(~cell & (bits << offset));
  }

  @Override
  VertexLookup createLookup() {
    return this;
  }

  @Override
  public void flagAbsentIds(long[] ids, int count, byte[] flags) {
    MemorySegment bitmap = cells;
    long firstId = minId;
    for (int index = 0; index < count; index++) {
      long offset = ids[index] - firstId;
      long cell = bitmap.get(JAVA_LONG_UNALIGNED, (offset >>> CELL_SHIFT) * Long.BYTES);
      flags[index] = (byte) ~(cell >>> offset);
    }
  }

  @Override
  void addIds(long[] ids, int count) {
    MemorySegment bitmap = cells;
    long firstId = minId;
    int addedCount = 0;
    for (int index = 0; index < count; index++) {
      addedCount += setBits(bitmap, ids[index] - firstId, 1);
    }
    memberCount += addedCount;
  }

  @Override
  void addDisjointPairs(long[] firstIds, long[] secondIds, int count, byte[] flags) {
    MemorySegment bitmap = cells;
    long firstId = minId;
    int pairCount = 0;
    for (int index = 0; index < count; index++) {
      long first = firstIds[index] - firstId;
      long second = secondIds[index] - firstId;
      long firstByteOffset = (first >>> CELL_SHIFT) * Long.BYTES;
      long firstCell = bitmap.get(JAVA_LONG_UNALIGNED, firstByteOffset);
      long addedBit = setBits(bitmap, second, ~(firstCell >>> first) & 1);
      setBits(bitmap, first, addedBit);
      flags[index] = (byte) addedBit;
      pairCount += (int) addedBit;
    }
    memberCount += 2L * pairCount;
  }

  @Override
  long countMembers() {
    return memberCount;
  }

  /** Returns how many ids of the range belong to a partition of the state and are not members. */
  long countAbsentIds(int partition, int partitionCount) {
    long start = getFirstCell(partition, partitionCount);
    long end = getFirstCell(partition + 1, partitionCount);
    long absentCount = Math.min(idCount, end << CELL_SHIFT) - (start << CELL_SHIFT);
    for (long index = start; index < end; index++) {
      absentCount -= Long.bitCount(getCell(cells, index));
    }
    return absentCount;
  }

  private long getFirstCell(int partition, int partitionCount) {
    return cellCount * partition / partitionCount;
  }

  @Override
  void writeIds(RecordWriter writer) {
    RecordBatch page = new RecordBatch(ID_TYPES);
    for (long index = 0; index < cellCount; index++) {
      for (long bits = getCell(cells, index); bits != 0; bits &= bits - 1) {
        page.getLongs(0)[page.getRowCount()] =
            minId + (index << CELL_SHIFT) + Long.numberOfTrailingZeros(bits);
        finishRow(page, writer);
      }
    }
    writer.writeBatch(page);
  }

  @Override
  void writeState(int partition, int partitionCount, RecordWriter writer) {
    RecordBatch page = new RecordBatch(STATE_TYPES);
    long end = getFirstCell(partition + 1, partitionCount);
    for (long index = getFirstCell(partition, partitionCount); index < end; ) {
      index =
          memberCount <= MAX_LISTED_MEMBERS_PER_CELL * cellCount
              ? copyMembers(index, end, page)
              : copyCells(index, end, page);
      writer.writeBatch(page);
    }
  }

  /** Fills {@code page} from cell {@code start} on, and returns the first cell that is left. */
  private long copyMembers(long start, long end, RecordBatch page) {
    long[] offsets = page.getLongs(0);
    int rowCount = 0;
    long index = start;
    for (; index < end && rowCount + Long.SIZE <= offsets.length; index++) {
      for (long bits = getCell(cells, index); bits != 0; bits &= bits - 1) {
        offsets[rowCount++] = (index << CELL_SHIFT) + Long.numberOfTrailingZeros(bits);
      }
    }
    Arrays.fill(page.getLongs(1), 0, rowCount, 1);
    page.setRowCount(rowCount);
    return index;
  }

  /** Like {@link #copyMembers}, with one record per cell. */
  private long copyCells(long start, long end, RecordBatch page) {
    int rowCount = (int) Math.min(page.getCapacity(), end - start);
    long[] offsets = page.getLongs(0);
    for (int row = 0; row < rowCount; row++) {
      offsets[row] = (start + row) << CELL_SHIFT;
    }
    MemorySegment.copy(
        cells, JAVA_LONG_UNALIGNED, start * Long.BYTES, page.getLongs(1), 0, rowCount);
    page.setRowCount(rowCount);
    return start + rowCount;
  }

  @Override
  void mergeState(RecordReader reader, long maxMemberCount) {
    RecordBatch page = new RecordBatch(STATE_TYPES);
    while (memberCount < maxMemberCount && reader.readBatch(page)) {
      memberCount += mergeRecords(cells, page.getLongs(0), page.getLongs(1), page.getRowCount());
    }
  }

  private static int mergeRecords(MemorySegment cells, long[] offsets, long[] bits, int count) {
    int addedCount = 0;
    for (int row = 0; row < count; row++) {
      addedCount += setBits(cells, offsets[row], bits[row]);
    }
    return addedCount;
  }
}
