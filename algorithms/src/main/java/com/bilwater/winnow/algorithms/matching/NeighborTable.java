package com.bilwater.winnow.algorithms.matching;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/**
 * The {@linkplain LinkCodec links} of each vertex to its mate and to up to {@value #NEIGHBOR_COUNT}
 * other neighbors, in one record of 16 bytes. That holds a whole grid.
 */
final class NeighborTable {
  static final int NONE = 0;
  static final int NEIGHBOR_COUNT = 3;

  private static final long RECORD_BYTES = Integer.BYTES * (1 + NEIGHBOR_COUNT);

  private final MemorySegment records;
  private final LinkCodec codec;

  NeighborTable(TaskMemory memory, int numberCount, LinkCodec codec) {
    this.codec = codec;
    records =
        memory.allocateBytes("neighbor table", getRequiredBytes(numberCount)).fill((byte) NONE);
  }

  static long getRequiredBytes(long numberCount) {
    return TaskMemory.alignSize(numberCount * RECORD_BYTES);
  }

  LinkCodec getCodec() {
    return codec;
  }

  int getMateLink(int vertex) {
    return records.get(JAVA_INT_UNALIGNED, vertex * RECORD_BYTES);
  }

  /** Reads the mate links of a range of {@code vertices}, in a loop whose cache misses overlap. */
  void readMateLinks(int[] vertices, int start, int end, int[] links) {
    MemorySegment table = records;
    for (int index = start; index < end; index++) {
      links[index] = table.get(JAVA_INT_UNALIGNED, vertices[index] * RECORD_BYTES);
    }
  }

  void setMateLink(int vertex, int link) {
    records.set(JAVA_INT_UNALIGNED, vertex * RECORD_BYTES, link);
  }

  /** Returns the link in {@code slot}, or {@link #NONE}. */
  int getNeighborLink(int vertex, int slot) {
    return records.get(JAVA_INT_UNALIGNED, getSlotOffset(vertex, slot));
  }

  private static long getSlotOffset(int vertex, int slot) {
    return vertex * RECORD_BYTES + Integer.BYTES * (1L + slot);
  }

  /**
   * Offers {@code count} links, none of which repeats an edge, to their {@code vertices}. Each
   * keeps the cheapest besides its mate, and of equal ones the first. The loop has no branch.
   */
  void addNeighbors(int[] vertices, int[] links, int count) {
    MemorySegment table = records;
    int numberMask = codec.getNumber(-1);
    for (int index = 0; index < count; index++) {
      long offset = vertices[index] * RECORD_BYTES;
      int link = links[index];
      link &= -((link ^ table.get(JAVA_INT_UNALIGNED, offset)) & numberMask) >> 31;
      for (int slot = 1; slot <= NEIGHBOR_COUNT; slot++) {
        long slotOffset = offset + (long) slot * Integer.BYTES;
        int stored = table.get(JAVA_INT_UNALIGNED, slotOffset);
        int swappedBits = (stored ^ link) & (((stored | numberMask) - link) >> 31);
        table.set(JAVA_INT_UNALIGNED, slotOffset, stored ^ swappedBits);
        link ^= swappedBits;
      }
    }
  }

  /** Gives {@code vertex} a new mate. The previous one takes its slot, or else a free slot. */
  void replaceMate(int vertex, int link) {
    for (int slot = 0; slot < NEIGHBOR_COUNT; slot++) {
      int stored = getNeighborLink(vertex, slot);
      if (stored == NONE || codec.getNumber(stored) == codec.getNumber(link)) {
        records.set(JAVA_INT_UNALIGNED, getSlotOffset(vertex, slot), getMateLink(vertex));
        break;
      }
    }
    setMateLink(vertex, link);
  }
}
