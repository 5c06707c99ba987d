package com.bilwater.winnow.algorithms.names;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.names.NameWords;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.util.function.LongConsumer;

/**
 * An off-heap multimap from id to name with a fixed capacity. Its methods return false when it is
 * full, and callers then work in several passes, so no bound on the total name length is needed.
 *
 * <p>It uses linear probing on the high bits of a key. {@link #addNames} takes a name's hash as the
 * key, so hashes with one prefix are adjacent. The methods for resolving ids hash them again: a
 * slice of a result that is sorted by id has a narrow range of them, which would form one cluster.
 */
final class NameTable {
  /** The dimensions of a table: 2^{@code slotBits} slots, of which half can be used. */
  record Size(int slotBits, long textBytes) {
    private static final int MIN_SLOT_BITS = 10;
    private static final long MIN_TEXT_BYTES = 256 * 1024;
    private static final int MIN_TEXT_BYTES_PER_SLOT = 12;
    private static final int MAX_TEXT_BYTES_PER_SLOT = 32;

    /** Returns a size for {@code nameCount} names within {@code maxBytes}, or the smallest. */
    static Size chooseSize(long nameCount, long maxBytes) {
      int slotBits = MIN_SLOT_BITS;
      while (1L << slotBits < 2 * nameCount
          && MIN_TEXT_BYTES + ((2L * (SLOT_BYTES + MIN_TEXT_BYTES_PER_SLOT)) << slotBits)
              <= maxBytes) {
        slotBits++;
      }
      return new Size(
          slotBits,
          Math.clamp(
              maxBytes - new Size(slotBits, 0).getRequiredBytes(),
              MIN_TEXT_BYTES,
              MIN_TEXT_BYTES + ((long) MAX_TEXT_BYTES_PER_SLOT << slotBits)));
    }

    /**
     * Returns this size with only the slots that {@code nameCount} names need, which fit the CPU
     * cache better.
     */
    Size limitSlots(long nameCount) {
      return new Size(
          Math.clamp(Long.SIZE - Long.numberOfLeadingZeros(2 * nameCount), MIN_SLOT_BITS, slotBits),
          textBytes);
    }

    long getRequiredBytes() {
      return ((long) SLOT_BYTES << slotBits) + textBytes + TaskMemory.ALIGNMENT_BYTES;
    }

    /** Returns how many names of {@code nameBytes} each fit. */
    long getCapacity(long nameBytes) {
      return Math.min(
          1L << (slotBits - 1), (textBytes - FIRST_TEXT_OFFSET) / (nameBytes + Integer.BYTES));
    }
  }

  private static final int SLOT_BYTES = 2 * Long.BYTES;
  private static final int PREFETCHED_SLOT_COUNT = 256;

  // A slot holds an id and the text offset of the name's length and bytes, or one of these.
  private static final long EMPTY = 0;
  private static final long UNNAMED = 1;

  private static final long FIRST_TEXT_OFFSET = 2;

  private final MemorySegment slots;
  private final MemorySegment text;
  private final int slotBits;
  private final long slotMask;
  private final long[] prefetchedValues = new long[PREFETCHED_SLOT_COUNT];
  private byte[] nameBuffer = new byte[256];
  private int prefixBits;
  private long entryCount;
  private long textEnd;

  /** Allocates a table, which must be cleared before use. */
  NameTable(TaskMemory memory, Size size) {
    slotBits = size.slotBits();
    slotMask = (1L << slotBits) - 1;
    slots = memory.allocateBytes("name slots", (long) SLOT_BYTES << slotBits);
    text = memory.allocateBytes("name text", size.textBytes());
  }

  /** Removes every entry. The next ids share their first {@code sharedPrefixBits} hash bits. */
  void clearEntries(int sharedPrefixBits) {
    slots.fill((byte) EMPTY);
    prefixBits = sharedPrefixBits;
    entryCount = 0;
    textEnd = FIRST_TEXT_OFFSET;
  }

  /** Adds the absent ones of {@code count} names whose hashes start with {@code prefix}. */
  boolean addNames(long[] hashes, StringColumn names, int count, long prefix) {
    for (int row = 0; row < count; row++) {
      prefetchGroup(hashes, row, count, true);
      if (hashes[row] >>> (NameHash.BIT_COUNT - prefixBits) == prefix
          && !addName(hashes[row], names, row)) {
        return false;
      }
    }
    return true;
  }

  private boolean addName(long id, StringColumn names, int row) {
    long slot = findSlot(id);
    while (getTextOffset(slot) != EMPTY) {
      long offset = getTextOffset(slot);
      int length = names.getLength(row);
      if (text.get(JAVA_INT_UNALIGNED, offset) == length
          && NameWords.isEqual(
              text, offset + Integer.BYTES, names.getBytes(), names.getOffset(row), length)) {
        return true;
      }
      slot = probeSlots(slot + 1, id);
    }
    return occupySlot(slot, id) && storeName(slot, names, row);
  }

  /** Adds the absent ones of {@code count} ids without names. Replaces the ids with their keys. */
  boolean addIds(long[] ids, int count) {
    convertToKeys(ids, count);
    for (int row = 0; row < count; row++) {
      prefetchGroup(ids, row, count, false);
      long slot = findSlot(ids[row]);
      if (getTextOffset(slot) == EMPTY && !occupySlot(slot, ids[row])) {
        return false;
      }
    }
    return true;
  }

  /** Stores the names of the ids that are present without one. Replaces the ids with their keys. */
  boolean resolveIds(long[] ids, StringColumn names, int count) {
    convertToKeys(ids, count);
    for (int row = 0; row < count; row++) {
      prefetchGroup(ids, row, count, false);
      long slot = findSlot(ids[row]);
      if (getTextOffset(slot) == UNNAMED && !storeName(slot, names, row)) {
        return false;
      }
    }
    return true;
  }

  /** Finds the slots of {@code count} ids that {@link #addIds} has added, and loads their names. */
  void findIdSlots(long[] ids, int count, long[] idSlots) {
    System.arraycopy(ids, 0, idSlots, 0, count);
    convertToKeys(idSlots, count);
    for (int row = 0; row < count; row++) {
      prefetchGroup(idSlots, row, count, false);
      idSlots[row] = findSlot(idSlots[row]);
    }
    for (int start = 0; start < count; start += PREFETCHED_SLOT_COUNT) {
      int groupSize = Math.min(PREFETCHED_SLOT_COUNT, count - start);
      for (int index = 0; index < groupSize; index++) {
        prefetchedValues[index] = getTextOffset(idSlots[start + index]);
      }
      prefetchNames(groupSize);
    }
  }

  private static void convertToKeys(long[] ids, int count) {
    for (int row = 0; row < count; row++) {
      ids[row] = Hashing.mixBits(ids[row]);
    }
  }

  /** Returns the first slot with {@code id}, or the empty slot where it belongs. */
  private long findSlot(long id) {
    return probeSlots(getHome(id), id);
  }

  /** If {@code row} starts a group, loads its home slots, with overlapping cache misses. */
  private void prefetchGroup(long[] keys, int row, int rowCount, boolean loadsNames) {
    if (row % PREFETCHED_SLOT_COUNT == 0) {
      int count = Math.min(PREFETCHED_SLOT_COUNT, rowCount - row);
      prefetchSlots(keys, row, count);
      prefetchNames(loadsNames ? count : 0);
    }
  }

  private void prefetchSlots(long[] keys, int startRow, int count) {
    for (int index = 0; index < count; index++) {
      prefetchedValues[index] = getTextOffset(getHome(keys[startRow + index]));
    }
  }

  /**
   * Loads the names at the offsets in {@link #prefetchedValues}, which may span two cache lines.
   */
  private void prefetchNames(int count) {
    long lastOffset = text.byteSize() - 1;
    for (int index = 0; index < count; index++) {
      long offset = prefetchedValues[index];
      prefetchedValues[index] =
          text.get(JAVA_BYTE, offset) ^ text.get(JAVA_BYTE, Math.min(lastOffset, offset + 31));
    }
  }

  private long getHome(long id) {
    return (id << (1 + prefixBits)) >>> (Long.SIZE - slotBits);
  }

  /** Returns whether another name has the id of {@code slot}. */
  boolean hasCollision(long slot) {
    long id = getId(slot);
    return getTextOffset(probeSlots(findSlot(id) + 1, id)) != EMPTY;
  }

  /** Visits the slots that have a name. */
  void forEachSlot(LongConsumer visitor) {
    for (long slot = 0; slot <= slotMask; slot++) {
      if (getTextOffset(slot) > UNNAMED) {
        visitor.accept(slot);
      }
    }
  }

  /** Sets {@code row} of {@code names} to the name in {@code slot}. */
  void readName(long slot, StringColumn names, int row) {
    int length = copyName(slot);
    names.setValue(row, nameBuffer, 0, length);
  }

  private int copyName(long slot) {
    long offset = getTextOffset(slot);
    if (offset <= UNNAMED) {
      throw new IllegalStateException(
          "The vertex with key %d has no name in the dictionary".formatted(getId(slot)));
    }
    int length = text.get(JAVA_INT_UNALIGNED, offset);
    if (nameBuffer.length < length) {
      nameBuffer = new byte[length];
    }
    NameWords.readName(text, offset + Integer.BYTES, nameBuffer, length);
    return length;
  }

  private long probeSlots(long start, long id) {
    long slot = start;
    while (getTextOffset(slot) != EMPTY && getId(slot) != id) {
      slot++;
    }
    return slot;
  }

  private boolean occupySlot(long slot, long id) {
    if (entryCount > slotMask / 2) {
      return false;
    }
    entryCount++;
    slots.set(JAVA_LONG_UNALIGNED, getAddress(slot), id);
    slots.set(JAVA_LONG_UNALIGNED, getAddress(slot) + Long.BYTES, UNNAMED);
    return true;
  }

  private boolean storeName(long slot, StringColumn names, int row) {
    int length = names.getLength(row);
    if (textEnd + Integer.BYTES + length > text.byteSize()) {
      return false;
    }
    slots.set(JAVA_LONG_UNALIGNED, getAddress(slot) + Long.BYTES, textEnd);
    text.set(JAVA_INT_UNALIGNED, textEnd, length);
    NameWords.writeName(
        text, textEnd + Integer.BYTES, names.getBytes(), names.getOffset(row), length);
    textEnd += Integer.BYTES + length;
    return true;
  }

  /** Slot numbers wrap around. */
  private long getAddress(long slot) {
    return (slot & slotMask) * SLOT_BYTES;
  }

  private long getId(long slot) {
    return slots.get(JAVA_LONG_UNALIGNED, getAddress(slot));
  }

  private long getTextOffset(long slot) {
    return slots.get(JAVA_LONG_UNALIGNED, getAddress(slot) + Long.BYTES);
  }
}
