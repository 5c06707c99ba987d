package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.LongArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The cells of an adaptive grid, which each thread of a task searches with a {@link CenterGrid}.
 */
final class GridCells {
  static final long MAX_BYTES = 48L << 20;

  /** A list starts with the number of queries until its cell is split, its length and its depth. */
  static final int HEADER_LENGTH = 3;

  /** The query count of a list whose cell stays as it is. */
  static final int NEVER_SPLIT = Integer.MAX_VALUE;

  static final int MAX_SCAN_LENGTH = 128;
  static final int INTS_PER_SLOT = 2;

  private static final int QUERIES_PER_CHILD = 3;

  /** The cell of a longer list is split at its first query, because more will follow. */
  private static final int MAX_DELAYED_LENGTH = 16;

  private static final int MAX_TABLE_BITS = 18;

  final GridFrame frame;
  final PackedCenters packedCenters;

  /** The lists. They share their memory with {@link #slots}. */
  final IntArray pool;

  /**
   * A trie over Morton codes. Its root, at slot 0, spans {@link #tableDepth} levels of cells, and
   * every other node a fixed number of levels. A cell fills all slots that it covers with one
   * reference: {@link PackedCenters}, a list's offset, or ~(the first slot of a node).
   */
  final LongArray slots;

  final int tableDepth;

  private final boolean packable;
  private final int poolCapacity;
  private final AtomicInteger poolLength;

  /** Creates the root cell in {@code maxBytes}, which is at least {@link #getMinBytes}. */
  GridCells(
      TaskMemory memory,
      PointSet centers,
      DistinctPoints distinctCenters,
      boolean geographic,
      long maxBytes) {
    frame = GridFrame.create(centers, geographic);
    int dimensionCount = frame.origin().length;
    tableDepth =
        Math.min(MAX_TABLE_BITS, 37 - Integer.numberOfLeadingZeros(centers.getCount()))
            / dimensionCount;
    poolCapacity = (int) (maxBytes / Integer.BYTES);
    pool = IntArray.allocate(memory, "grid cells", poolCapacity);
    slots = new LongArray(pool.segment());
    packedCenters = new PackedCenters(centers);
    packable = PackedCenters.canPack(centers);
    int slotCount = 1 << (tableDepth * dimensionCount);
    int root = slotCount * INTS_PER_SLOT;
    int memberCount = 0;
    for (int index = 0; index < centers.getCount(); index++) {
      if (distinctCenters.containsPoint(index)) {
        pool.set((long) root + HEADER_LENGTH + memberCount++, index);
      }
    }
    poolLength = new AtomicInteger(root + getListLength(memberCount));
    publishSlots(0, slotCount, completeList(root, memberCount, 0));
  }

  /** Returns the size of a grid that has only its root cell. */
  static long getMinBytes(long centerCount) {
    return 1024
        + Math.min(512 * centerCount, Long.BYTES << MAX_TABLE_BITS)
        + Integer.BYTES * centerCount;
  }

  /** Returns a size at which a grid rarely runs out of cells. */
  static long getPreferredBytes(long centerCount, long queryCount, int threadCount) {
    long refinedBytes = Math.min(2048 * centerCount, 4 * queryCount);
    // Threads that start together each split the largest cells.
    long threadBytes = 65536 + 64 * centerCount;
    return Math.min(
        MAX_BYTES,
        getMinBytes(centerCount) + threadCount * threadBytes + 448 * centerCount + refinedBytes);
  }

  /** Returns the ints that a list of {@code memberCount} centers takes in the pool. */
  static int getListLength(int memberCount) {
    return (HEADER_LENGTH + memberCount + 1) & -INTS_PER_SLOT;
  }

  /** Returns the offset of an even number of free ints, or -1 if the pool has fewer. */
  int allocateInts(long length) {
    int start =
        poolLength.getAndUpdate(used -> used + length > poolCapacity ? used : used + (int) length);
    return start + length > poolCapacity ? -1 : start;
  }

  /**
   * Completes the list at offset {@code list}, whose members were written. Returns its reference,
   * which is that offset unless the members are packed.
   */
  long completeList(int list, int memberCount, int depth) {
    if (memberCount <= PackedCenters.LENGTH && packable) {
      return PackedCenters.packIndexes(pool, list + HEADER_LENGTH, memberCount);
    }
    // The last third of the pool is kept for the busiest cells.
    int delayBits = list > poolCapacity / 3 * 2 ? 3 : 0;
    int queryCount =
        memberCount <= PackedCenters.LENGTH
            ? NEVER_SPLIT
            : QUERIES_PER_CHILD << (frame.origin().length + delayBits);
    pool.set(
        list,
        memberCount > (delayBits == 0 ? MAX_DELAYED_LENGTH : MAX_SCAN_LENGTH) ? 0 : queryCount);
    pool.set(list + 1L, memberCount);
    pool.set(list + 2L, depth);
    return list;
  }

  /** Sets slots to {@code reference}, after the writes of the list or node that it refers to. */
  void publishSlots(int firstSlot, int slotCount, long reference) {
    VarHandle.releaseFence();
    for (int slot = firstSlot; slot < firstSlot + slotCount; slot++) {
      slots.set(slot, reference);
    }
  }
}
