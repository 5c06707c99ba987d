package com.bilwater.winnow.core.names;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/**
 * An off-heap cache of the latest name of each hash, which empties itself when it is full.
 *
 * <p>A slot holds the low 32 bits of a hash and the offset of a name. The first slot with those
 * bits is the hash's only entry, so a name that collides with an earlier one always replaces it.
 */
final class NameCache {
  /** The offset of an absent entry. */
  static final int ABSENT = 0;

  /** The most hashes of one call to {@link #findEntries}. */
  static final int MAX_GROUP_SIZE = 512;

  private static final int LOADED_ENTRY_BYTES = 30;
  private static final int FIRST_TEXT_OFFSET = Character.BYTES;

  private final MemorySegment slots;
  private final MemorySegment text;
  private final int slotMask;
  private final int maxEntryCount;
  private final int[] pendingIndexes = new int[MAX_GROUP_SIZE];
  private final long[] loadedValues = new long[MAX_GROUP_SIZE];
  private int entryCount;
  private int textEnd;
  private long generation;

  /** Allocates at most {@code byteCount} bytes, between a sixth and a third of them for slots. */
  NameCache(TaskMemory memory, int byteCount) {
    int slotBytes = Integer.highestOneBit(byteCount / 3);
    slots = memory.allocateBytes("name cache slots", slotBytes);
    text =
        memory.allocateBytes(
            "name cache text", (byteCount - slotBytes) & -TaskMemory.ALIGNMENT_BYTES);
    slotMask = slotBytes / Long.BYTES - 1;
    maxEntryCount = slotMask / 4 * 3;
    clearEntries();
  }

  private void clearEntries() {
    slots.fill((byte) 0);
    // No name is empty, so none equals the text of an absent entry.
    text.set(JAVA_CHAR_UNALIGNED, ABSENT, (char) 0);
    entryCount = 0;
    textEnd = FIRST_TEXT_OFFSET;
    generation++;
  }

  /** Returns a number that changes whenever the offsets of {@link #findEntries} become invalid. */
  long getGeneration() {
    return generation;
  }

  /**
   * Finds the text offsets of {@code count} hashes, and loads their cache lines. Loads have loops
   * of their own, so that the cache misses overlap, and no loop has an unpredictable branch.
   */
  void findEntries(long[] hashes, int count, int[] offsets) {
    for (int index = 0; index < count; index++) {
      pendingIndexes[index] = index;
    }
    for (int step = 0, pendingCount = count; pendingCount > 0; step++) {
      loadSlots(hashes, pendingCount, step);
      pendingCount = selectMismatches(hashes, pendingCount, offsets);
    }
    loadNames(offsets, count);
  }

  private void loadSlots(long[] hashes, int pendingCount, int step) {
    for (int pending = 0; pending < pendingCount; pending++) {
      int slot = (getHome(hashes[pendingIndexes[pending]]) + step) & slotMask;
      loadedValues[pending] = slots.get(JAVA_LONG_UNALIGNED, (long) slot * Long.BYTES);
    }
  }

  /** Keeps the hashes pending whose slots belong to other hashes, and counts them. */
  private int selectMismatches(long[] hashes, int pendingCount, int[] offsets) {
    int mismatchCount = 0;
    for (int pending = 0; pending < pendingCount; pending++) {
      int index = pendingIndexes[pending];
      long entry = loadedValues[pending];
      offsets[index] = (int) entry;
      pendingIndexes[mismatchCount] = index;
      long difference = (entry ^ (hashes[index] << Integer.SIZE)) >>> Integer.SIZE;
      mismatchCount += ((int) (-difference >> Integer.SIZE) & -(int) entry) >>> 31;
    }
    return mismatchCount;
  }

  /** Loads the first bytes of each entry, which may lie in two cache lines. */
  private void loadNames(int[] offsets, int count) {
    for (int index = 0; index < count; index++) {
      long offset = offsets[index];
      loadedValues[index] =
          text.get(JAVA_BYTE, offset) ^ text.get(JAVA_BYTE, offset + LOADED_ENTRY_BYTES - 1);
    }
  }

  /** Returns whether the entry at {@code offset} has the name in {@code row}. */
  boolean hasName(int offset, StringColumn names, int row) {
    int length = names.getLength(row);
    return text.get(JAVA_CHAR_UNALIGNED, offset) == length
        && NameWords.isEqual(
            text, (long) offset + Character.BYTES, names.getBytes(), names.getOffset(row), length);
  }

  /**
   * Makes the name in {@code row} the latest one of {@code hash}; returns false if it already was.
   */
  boolean putName(long hash, StringColumn names, int row) {
    int slot = findSlot(hash);
    int offset = (int) getSlot(slot);
    if (hasName(offset, names, row)) {
      return false;
    }
    int length = names.getLength(row);
    if (entryCount == maxEntryCount
        || textEnd + Character.BYTES + length > text.byteSize() - LOADED_ENTRY_BYTES) {
      clearEntries();
      slot = findSlot(hash);
    } else if (offset != ABSENT) {
      generation++;
    }
    slots.setAtIndex(JAVA_LONG_UNALIGNED, slot, hash << Integer.SIZE | textEnd);
    text.set(JAVA_CHAR_UNALIGNED, textEnd, (char) length);
    NameWords.writeName(
        text, (long) textEnd + Character.BYTES, names.getBytes(), names.getOffset(row), length);
    textEnd += Character.BYTES + length;
    entryCount++;
    return true;
  }

  /** Returns the slot of {@code hash}, or the empty slot where it belongs. */
  private int findSlot(long hash) {
    int slot = getHome(hash);
    for (long entry = getSlot(slot); entry != 0 && (int) (entry >>> Integer.SIZE) != (int) hash; ) {
      slot = (slot + 1) & slotMask;
      entry = getSlot(slot);
    }
    return slot;
  }

  private int getHome(long hash) {
    return (int) (hash >>> Integer.SIZE) & slotMask;
  }

  private long getSlot(int slot) {
    return slots.getAtIndex(JAVA_LONG_UNALIGNED, slot);
  }
}
