package com.bilwater.winnow.algorithms.matching;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** A bitmap of the id range. Its state is the index and the value of each nonzero cell. */
final class DenseVertexSet extends VertexSet {
  private static final List<ColumnType> STATE_TYPES = List.of(ColumnType.INT64, ColumnType.INT64);
  private static final int CELL_SHIFT = 6;

  private final MemorySegment cells;
  private final long cellCount;
  private final long minId;

  DenseVertexSet(TaskMemory memory, VertexDomain domain) {
    cells = memory.allocateBytes("vertex bitmap", getRequiredBytes(domain)).fill((byte) 0);
    cellCount = cells.byteSize() / Long.BYTES;
    minId = domain.minId();
  }

  static long getRequiredBytes(VertexDomain domain) {
    return Math.ceilDiv(domain.getIdCount(), Long.SIZE) * Long.BYTES;
  }

  private long getCell(long index) {
    return cells.get(JAVA_LONG_UNALIGNED, index * Long.BYTES);
  }

  private void setBits(long index, long bits) {
    cells.set(JAVA_LONG_UNALIGNED, index * Long.BYTES, getCell(index) | bits);
  }

  private int getBit(long id) {
    long offset = id - minId;
    return (int) (getCell(offset >>> CELL_SHIFT) >>> offset) & 1;
  }

  @Override
  boolean containsId(long id) {
    return getBit(id) != 0;
  }

  @Override
  void addId(long id) {
    long offset = id - minId;
    setBits(offset >>> CELL_SHIFT, 1L << offset);
  }

  @Override
  void addIds(long[] ids, int[] rows, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      addId(ids[rows[index]]);
    }
  }

  @Override
  long countMembers() {
    long memberCount = 0;
    for (long index = 0; index < cellCount; index++) {
      memberCount += Long.bitCount(getCell(index));
    }
    return memberCount;
  }

  @Override
  int selectAbsentRows(long[] ids, int[] rows, int rowCount, int[] selected) {
    int selectedCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      selected[selectedCount] = row;
      selectedCount += getBit(ids[row]) ^ 1;
    }
    return selectedCount;
  }

  @Override
  void writeIds(RecordWriter writer) {
    RecordBatch page = new RecordBatch(ID_TYPES);
    for (long index = 0; index < cellCount; index++) {
      for (long bits = getCell(index); bits != 0; bits &= bits - 1) {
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
    long end = cellCount * (partition + 1) / partitionCount;
    for (long index = cellCount * partition / partitionCount; index < end; index++) {
      long bits = getCell(index);
      if (bits != 0) {
        page.getLongs(0)[page.getRowCount()] = index;
        page.getLongs(1)[page.getRowCount()] = bits;
        finishRow(page, writer);
      }
    }
    writer.writeBatch(page);
  }

  @Override
  void mergeState(RecordReader reader) {
    RecordBatch page = new RecordBatch(STATE_TYPES);
    while (reader.readBatch(page)) {
      for (int row = 0; row < page.getRowCount(); row++) {
        setBits(page.getLongs(0)[row], page.getLongs(1)[row]);
      }
    }
  }
}
