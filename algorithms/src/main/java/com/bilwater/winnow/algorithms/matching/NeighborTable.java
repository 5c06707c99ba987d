package com.bilwater.winnow.algorithms.matching;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/**
 * The {@linkplain LinkCodec links} of each vertex to its mate and to up to {@value #NEIGHBOR_COUNT}
 * other neighbors, in one record of 16 bytes. That holds a whole grid. After the search, the weight
 * of a pair replaces the neighbors of its lower id.
 */
final class NeighborTable {
  static final int NONE = 0;
  static final int NEIGHBOR_COUNT = 3;

  private static final long RECORD_BYTES = Integer.BYTES * (1 + NEIGHBOR_COUNT);

  static final long NO_WEIGHT = Long.MAX_VALUE;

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

  /** Returns the first vertex from {@code start} on that has no mate, or else {@code end}. */
  int findUnmatched(int start, int end) {
    int vertex = start;
    while (vertex < end && getMateLink(vertex) != NONE) {
      vertex++;
    }
    return vertex;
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
   * Offers {@code count} links to their {@code vertices}. Each keeps its greatest, and so cheapest,
   * links to distinct vertices besides its mate, in descending order. The outcome does not depend
   * on the order of the offers or on duplicates. The loop has no branch.
   */
  void addNeighbors(int[] vertices, int[] links, int count) {
    MemorySegment table = records;
    int numberMask = codec.getNumber(-1);
    for (int index = 0; index < count; index++) {
      long offset = vertices[index] * RECORD_BYTES;
      int link = links[index];
      link &= maskDifferent(link, table.get(JAVA_INT_UNALIGNED, offset), numberMask);
      int first = table.get(JAVA_INT_UNALIGNED, offset + Integer.BYTES);
      int second = table.get(JAVA_INT_UNALIGNED, offset + 2 * Integer.BYTES);
      int third = table.get(JAVA_INT_UNALIGNED, offset + 3 * Integer.BYTES);
      // A stored link to the same vertex competes with the offer, and the later links move up.
      int keepsFirst = maskDifferent(link, first, numberMask);
      int keepsSecond = maskDifferent(link, second, numberMask);
      int keepsThird = maskDifferent(link, third, numberMask);
      link =
          Math.max(link, (first & ~keepsFirst) | (second & ~keepsSecond) | (third & ~keepsThird));
      first = Math.max(first & keepsFirst, second);
      second ^= (second ^ third) & ~(keepsFirst & keepsSecond);
      third &= keepsFirst & keepsSecond & keepsThird;
      table.set(JAVA_INT_UNALIGNED, offset + Integer.BYTES, Math.max(first, link));
      table.set(
          JAVA_INT_UNALIGNED, offset + 2 * Integer.BYTES, Math.max(second, Math.min(first, link)));
      table.set(
          JAVA_INT_UNALIGNED, offset + 3 * Integer.BYTES, Math.max(third, Math.min(second, link)));
    }
  }

  /** Returns -1 if two links lead to different vertices, or else 0. */
  private static int maskDifferent(int link, int otherLink, int numberMask) {
    return -((link ^ otherLink) & numberMask) >> 31;
  }

  /** Replaces the neighbors of a range of vertices with {@link #NO_WEIGHT}. */
  void clearWeights(int start, int end) {
    for (int vertex = start; vertex < end; vertex++) {
      records.set(JAVA_LONG_UNALIGNED, vertex * RECORD_BYTES + Long.BYTES, NO_WEIGHT);
    }
  }

  /** Returns the least encoded weight that was offered to {@code vertex}. */
  long getWeight(int vertex) {
    return records.get(JAVA_LONG_UNALIGNED, vertex * RECORD_BYTES + Long.BYTES);
  }

  void offerWeight(int vertex, long key) {
    records.set(
        JAVA_LONG_UNALIGNED, vertex * RECORD_BYTES + Long.BYTES, Math.min(key, getWeight(vertex)));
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
