package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * A bitmap of dense slots that are known to be in one large component.
 *
 * <p>In most graphs nearly all heavy edges lie within that component. The bitmap is a 32nd of the
 * vertex table, so it rejects them without leaving the cache. Components only grow, so a stale
 * bitmap is still correct.
 */
final class GiantComponent {
  private static final int NO_SLOT = -1;

  private final VertexTable vertices;
  private final MemorySegment bitmap;
  private final long slotCount;
  private int memberSlot = NO_SLOT;
  private long missedCount;

  GiantComponent(VertexTable vertices) {
    this.vertices = vertices;
    bitmap = vertices.getBitmap();
    slotCount = bitmap.byteSize() * Byte.SIZE;
  }

  boolean isEmpty() {
    return memberSlot == NO_SLOT;
  }

  void clear() {
    memberSlot = NO_SLOT;
    missedCount = 0;
  }

  /** Returns 1 if {@code slot} is known to be in the component, and otherwise 0. */
  int countMember(int slot) {
    return (bitmap.getAtIndex(JAVA_INT_UNALIGNED, slot >>> 5) >>> slot) & 1;
  }

  /**
   * Notes that the vertex table rejected {@code edgeCount} edges that the bitmap did not. It is
   * refreshed once their cache misses have cost more than a scan of the table.
   */
  void recordMissedEdges(int edgeCount, UnionFind components) {
    missedCount += edgeCount;
    if (slotCount == 0
        || missedCount < slotCount / 4
        || components.getLargestSize() < components.getSeenCount() / 2) {
      return;
    }
    missedCount = 0;
    int root = components.getLargestRoot();
    if (isEmpty() || components.findRoot(memberSlot) != root) {
      bitmap.fill((byte) 0);
    }
    memberSlot = root;
    bitmap.setAtIndex(
        JAVA_INT_UNALIGNED,
        root >>> 5,
        bitmap.getAtIndex(JAVA_INT_UNALIGNED, root >>> 5) | (1 << root));
    for (int word = 0; word < slotCount / Integer.SIZE; word++) {
      addChildren(word);
    }
  }

  /** Adds those of 32 slots whose parents are members. */
  private void addChildren(int word) {
    int bits = bitmap.getAtIndex(JAVA_INT_UNALIGNED, word);
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      int slot = word * Integer.SIZE + bit;
      bits |= countMember(UnionFind.getParent(slot, vertices.getValue(slot))) << bit;
    }
    bitmap.setAtIndex(JAVA_INT_UNALIGNED, word, bits);
  }
}
