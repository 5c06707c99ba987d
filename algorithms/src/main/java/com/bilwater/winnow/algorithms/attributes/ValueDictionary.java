package com.bilwater.winnow.algorithms.attributes;

import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Numbers the distinct values of an attribute from 1, in the order of their first occurrence. */
final class ValueDictionary {
  private final TableLayout.Attribute attribute;
  private final long hashKey;
  private final long slotCount;

  /** Open addressing; a slot has a code, or 0. */
  private final MemorySegment slots;

  /** By code, where its value ends in {@link #text}. */
  private final MemorySegment endOffsets;

  private final MemorySegment text;
  private int valueCount;

  ValueDictionary(TaskMemory memory, TableLayout.Attribute attribute, long hashKey) {
    this.attribute = attribute;
    this.hashKey = hashKey;
    slotCount = 2 * (attribute.valueCount() + 1);
    MemorySegment segment =
        memory.allocateBytes("attribute dictionary", getRequiredBytes(attribute));
    long indexBytes = slotCount * Integer.BYTES;
    segment.asSlice(0, 2 * indexBytes).fill((byte) 0);
    slots = segment.asSlice(0, indexBytes);
    endOffsets = segment.asSlice(indexBytes, indexBytes);
    text = segment.asSlice(2 * indexBytes);
  }

  static long getRequiredBytes(TableLayout.Attribute attribute) {
    return TaskMemory.alignSize(
        2 * Long.BYTES * (attribute.valueCount() + 1) + attribute.textBytes());
  }

  /** Returns the code of the value in {@code row}, and adds the value if it is new. */
  int encodeValue(StringColumn values, int row) {
    byte[] bytes = values.getBytes();
    int offset = values.getOffset(row);
    int length = values.getLength(row);
    long slot =
        Math.unsignedMultiplyHigh(Hashing.hashBytes(hashKey, bytes, offset, length), slotCount);
    for (int code = getCode(slot); code != 0; code = getCode(slot)) {
      if (hasValue(code, bytes, offset, length)) {
        return code;
      }
      slot = slot + 1 == slotCount ? 0 : slot + 1;
    }
    if (valueCount == attribute.valueCount()) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          "Column %s of --vertex-table has more than the estimated %d distinct values; submit the job with another --seed"
              .formatted(attribute.name(), valueCount));
    }
    long start = getEndOffset(valueCount++);
    MemorySegment.copy(bytes, offset, text, ValueLayout.JAVA_BYTE, start, length);
    endOffsets.setAtIndex(ValueLayout.JAVA_LONG, valueCount, start + length);
    slots.setAtIndex(ValueLayout.JAVA_INT, slot, valueCount);
    return valueCount;
  }

  private boolean hasValue(int code, byte[] bytes, int offset, int length) {
    return MemorySegment.mismatch(
            text,
            getEndOffset(code - 1),
            getEndOffset(code),
            MemorySegment.ofArray(bytes),
            offset,
            (long) offset + length)
        < 0;
  }

  private int getCode(long slot) {
    return slots.getAtIndex(ValueLayout.JAVA_INT, slot);
  }

  private long getEndOffset(int code) {
    return endOffsets.getAtIndex(ValueLayout.JAVA_LONG, code);
  }
}
