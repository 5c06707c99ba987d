package com.bilwater.winnow.algorithms.attributes;

import com.bilwater.winnow.algorithms.graph.NamedRecordReader;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The attributes of each vertex, as codes of 1 to 4 bytes that are equal exactly if the values are.
 * A slot whose first code is 0 is empty. Threads may share the table once it has been read.
 */
final class AttributeTable {
  private static final ValueLayout.OfInt CODE =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final List<ColumnType> WORD_TYPES = List.of(ColumnType.INT64);
  private static final byte MARK = -1;

  private final TableLayout layout;
  private final MemorySegment slots;
  private final int slotBytes;
  private final int idOffset;
  private final int[] codeOffsets;
  private final int[] codeMasks;

  private boolean marksSlots;

  /** Describes the first row that contradicts an earlier one; empty if there is none. */
  private String conflict = "";

  AttributeTable(TableLayout layout, TaskMemory memory) {
    this.layout = layout;
    slots = memory.allocateBytes("vertex attributes", layout.getTableBytes());
    slotBytes = layout.getSlotBytes();
    idOffset = layout.getCodeBytes();
    codeOffsets = new int[layout.attributes().size()];
    codeMasks = new int[codeOffsets.length];
    for (int attribute = 0, offset = 0; attribute < codeOffsets.length; attribute++) {
      int codeBytes = layout.attributes().get(attribute).getCodeBytes();
      codeOffsets[attribute] = offset;
      codeMasks[attribute] = -1 >>> (Integer.SIZE - Byte.SIZE * codeBytes);
      offset += codeBytes;
    }
  }

  /**
   * Reads the broadcast from {@code firstRun} on, which is the vertex table or else the output of
   * {@link #writeWords}.
   */
  void readBroadcast(TaskContext context, int firstRun, boolean fromRows) {
    marksSlots = fromRows && layout.hasMarks();
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    try (RecordReader reader =
        context.openBroadcast(firstRun, context.getBroadcast().size(), TableLayout.READER_BYTES)) {
      if (fromRows) {
        readRows(reader, context.getMemory());
      } else {
        readWords(reader);
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
  }

  private void readRows(RecordReader reader, TaskMemory memory) {
    slots.fill((byte) 0);
    List<ValueDictionary> dictionaries =
        layout.attributes().stream()
            .map(attribute -> new ValueDictionary(memory, attribute, layout.hashKey()))
            .toList();
    RecordBatch batch = createRowBatch();
    for (long firstRow = 0; reader.readBatch(batch); firstRow += batch.getRowCount()) {
      long[] ids = batch.getLongs(0);
      for (int row = 0; row < batch.getRowCount(); row++) {
        // No edge has another id.
        if (ids[row] >= layout.minId() && ids[row] <= layout.maxId()) {
          storeVertex(findSlot(ids[row]), dictionaries, batch, row, firstRow + row);
        }
      }
    }
  }

  private RecordBatch createRowBatch() {
    List<ColumnType> types =
        new ArrayList<>(Collections.nCopies(codeOffsets.length, ColumnType.STRING));
    types.addFirst(ColumnType.INT64);
    return new RecordBatch(types);
  }

  private void storeVertex(
      long position,
      List<ValueDictionary> dictionaries,
      RecordBatch batch,
      int row,
      long tableRow) {
    long id = batch.getLongs(0)[row];
    boolean repeated = getCode(position, 0) != 0;
    for (int attribute = 0; attribute < codeOffsets.length; attribute++) {
      int code = dictionaries.get(attribute).encodeValue(batch.getStrings(1 + attribute), row);
      if (repeated && conflict.isEmpty() && code != getCode(position, attribute)) {
        conflict =
            "Record %d of --vertex-table repeats %s with another %s; keep one row for each id"
                .formatted(
                    tableRow + 1,
                    layout.named() ? "an id" : "the id " + id,
                    layout.attributes().get(attribute).name());
      }
      long offset = position + codeOffsets[attribute];
      slots.set(CODE, offset, slots.get(CODE, offset) | code);
    }
    if (!layout.dense()) {
      slots.set(ValueLayout.JAVA_LONG_UNALIGNED, position + idOffset, id);
    }
  }

  private void readWords(RecordReader reader) {
    RecordBatch batch = new RecordBatch(WORD_TYPES);
    for (long word = 0; reader.readBatch(batch); word += batch.getRowCount()) {
      MemorySegment.copy(
          batch.getLongs(0),
          0,
          slots,
          ValueLayout.JAVA_LONG,
          word * Long.BYTES,
          batch.getRowCount());
    }
  }

  void writeWords(RecordWriter writer) {
    RecordBatch batch = new RecordBatch(WORD_TYPES);
    for (long word = 0; word < layout.getWordCount(); word += batch.getRowCount()) {
      batch.setRowCount((int) Math.min(batch.getCapacity(), layout.getWordCount() - word));
      MemorySegment.copy(
          slots,
          ValueLayout.JAVA_LONG,
          word * Long.BYTES,
          batch.getLongs(0),
          0,
          batch.getRowCount());
      writer.writeBatch(batch);
    }
  }

  /** Returns the position of the slot that has or would have {@code id}. */
  private long findSlot(long id) {
    return layout.dense() ? (id - layout.minId()) * slotBytes : probeSlots(id, getHomeSlot(id));
  }

  private long getHomeSlot(long id) {
    return Math.unsignedMultiplyHigh(Hashing.hashLong(layout.hashKey(), id), layout.slotCount())
        * slotBytes;
  }

  private long probeSlots(long id, long firstPosition) {
    long position = firstPosition;
    while (slots.get(ValueLayout.JAVA_LONG_UNALIGNED, position + idOffset) != id
        && getCode(position, 0) != 0) {
      position = position + slotBytes == layout.slotCount() * slotBytes ? 0 : position + slotBytes;
    }
    return position;
  }

  /** Stores the positions of the slots of the first {@code count} ids, which are those of edges. */
  void findSlots(long[] ids, int count, long[] positions) {
    if (layout.dense()) {
      long minId = layout.minId();
      for (int index = 0; index < count; index++) {
        positions[index] = (ids[index] - minId) * slotBytes;
      }
    } else {
      for (int index = 0; index < count; index++) {
        positions[index] = findSlot(ids[index]);
      }
    }
  }

  /**
   * Stores the codes of {@code attribute} at {@code positions}. The loop has no branch, so its
   * cache misses overlap.
   */
  void gatherCodes(int attribute, long[] positions, int count, int[] codes) {
    int offset = codeOffsets[attribute];
    int mask = codeMasks[attribute];
    for (int index = 0; index < count; index++) {
      codes[index] = slots.get(CODE, positions[index] + offset) & mask;
    }
  }

  /** Marks the slots at {@code positions} from {@code start} on, except where an edge agrees. */
  void markSlots(long[] positions, int start, int count, long[] agreements) {
    for (int index = 0; index < count; index++) {
      long offset = positions[start + index] + slotBytes - 1;
      // Stores are rare, so threads keep sharing the cache lines.
      if ((slots.get(ValueLayout.JAVA_BYTE, offset) | agreements[index]) >= 0) {
        slots.set(ValueLayout.JAVA_BYTE, offset, MARK);
      }
    }
  }

  /** Reads the vertex table again, as {@link #readBroadcast} does, and writes the marked names. */
  void writeMarkedNames(TaskContext context, int firstRun, RecordWriter writer) {
    RecordBatch batch = createRowBatch();
    RecordBatch marked = new RecordBatch(List.of(ColumnType.STRING), batch.getCapacity());
    try (RecordReader reader =
        context.openBroadcast(firstRun, context.getBroadcast().size(), TableLayout.READER_BYTES)) {
      while (reader.readBatch(batch)) {
        StringColumn names = ((NamedRecordReader) reader).getNames(0);
        int markedCount = 0;
        for (int row = 0; row < batch.getRowCount(); row++) {
          long id = batch.getLongs(0)[row];
          if (!Ipv4Addresses.isAddress(id)
              && slots.get(ValueLayout.JAVA_BYTE, findSlot(id) + slotBytes - 1) == MARK) {
            marked
                .getStrings(0)
                .setValue(
                    markedCount++, names.getBytes(), names.getOffset(row), names.getLength(row));
          }
        }
        marked.setRowCount(markedCount);
        writer.writeBatch(marked);
      }
    }
  }

  private int getCode(long position, int attribute) {
    return slots.get(CODE, position + codeOffsets[attribute]) & codeMasks[attribute];
  }

  /** Returns whether scans mark the vertices that keep an edge: in the round that has the names. */
  boolean marksSlots() {
    return marksSlots;
  }

  String getConflict() {
    return conflict;
  }

  TableLayout getLayout() {
    return layout;
  }
}
