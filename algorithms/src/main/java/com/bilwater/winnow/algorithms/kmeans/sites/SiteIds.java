package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.LongArray;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** The text ids of consecutive rows in task memory, with a hash index. An id may be empty. */
final class SiteIds {
  private final MemorySegment text;
  private final LongArray offsets;

  /** A row plus 1, or 0 in a free slot. */
  private final IntArray slots;

  private final long slotCount;
  private int rowCount;

  SiteIds(TaskMemory memory, SiteSpec.TableSize size) {
    text = memory.allocateBytes("site ids", size.idBytes());
    offsets = LongArray.allocate(memory, "site id offsets", size.rowCount() + 1L);
    offsets.set(0, 0);
    slotCount = 2L * size.rowCount() + 1;
    slots = IntArray.allocate(memory, "site id slots", slotCount);
    slots.segment().fill((byte) 0);
  }

  static long getRequiredBytes(SiteSpec.TableSize size) {
    return size.idBytes()
        + (size.rowCount() + 1L) * (Long.BYTES + 2 * Integer.BYTES)
        + 3 * TaskMemory.ALIGNMENT_BYTES;
  }

  /** Appends {@code id}, and returns false if it is not empty and an earlier row has it. */
  boolean addId(byte[] id) {
    long slot = findSlot(id);
    long offset = offsets.get(rowCount);
    MemorySegment.copy(id, 0, text, ValueLayout.JAVA_BYTE, offset, id.length);
    offsets.set(++rowCount, offset + id.length);
    if (slots.get(slot) != 0) {
      return false;
    }
    slots.set(slot, id.length == 0 ? 0 : rowCount);
    return true;
  }

  byte[] getId(int row) {
    return text.asSlice(offsets.get(row), offsets.get(row + 1L) - offsets.get(row))
        .toArray(ValueLayout.JAVA_BYTE);
  }

  /** Returns the first row that has the non-empty {@code id}, or -1. */
  int findRow(byte[] id) {
    return slots.get(findSlot(id)) - 1;
  }

  private long findSlot(byte[] id) {
    long slot = Math.unsignedMultiplyHigh(Hashing.hashBytes(0, id, 0, id.length), slotCount);
    while (slots.get(slot) != 0 && !Arrays.equals(getId(slots.get(slot) - 1), id)) {
      slot = (slot + 1) % slotCount;
    }
    return slot;
  }
}
