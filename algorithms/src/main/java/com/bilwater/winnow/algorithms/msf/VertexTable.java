package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/**
 * An off-heap map from vertex id to a 32-bit value, initially 0, in at most 16 bytes per vertex.
 *
 * <p>A vertex has a stable non-negative slot. Dense ids index an array. Sparse ids are hashed, with
 * full avalanche, to buckets of one cache line: five values, the entry count, and five ids. A full
 * bucket overflows into the next, and the load factor is at most 0.8. Slots of sparse ids depend on
 * the insertion order, so no output may depend on them.
 *
 * <p>A cache miss costs as much as a hundred instructions, and the processor overlaps only the
 * misses within its reorder window. Batch methods therefore take their misses in loops that do
 * nothing else.
 */
final class VertexTable {
  /** The most sparse ids that a table holds; slots are 31-bit integers. */
  static final long MAX_SPARSE_VERTEX_COUNT = 1_250_000_000L;

  private static final int BUCKET_BYTES = 64;
  private static final int BUCKET_CAPACITY = 5;
  private static final int MEAN_BUCKET_SIZE = 4;
  private static final int COUNT_OFFSET = 20;
  private static final int IDS_OFFSET = 24;
  private static final int ENTRY_BITS = 3;
  private static final long MAX_BUCKET_COUNT = 1L << (31 - ENTRY_BITS);

  private final MemorySegment table;
  private final boolean dense;
  private final long minId;
  private final long hashKey;
  private final int bucketCount;

  /** Selects the bucket part of a slot, which counts twice in its address; 0 for dense ids. */
  private final int bucketMask;

  private final int[] pendingIndexes = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] pendingBuckets = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] entryCounts = new int[EdgeBatch.MAX_CAPACITY];

  /** Allocates {@link #getRequiredBytes} from {@code memory}. */
  VertexTable(TaskMemory memory, VertexDomain domain) {
    table = memory.allocateBytes("vertex table", getRequiredBytes(domain));
    dense = domain.isDense();
    minId = domain.minId();
    hashKey = Hashing.deriveKey(domain.minId() ^ domain.maxId(), domain.maxVertexCount());
    bucketCount = (int) (table.byteSize() / BUCKET_BYTES);
    bucketMask = dense ? 0 : -1 << ENTRY_BITS;
    clear();
  }

  static long getRequiredBytes(VertexDomain domain) {
    return BUCKET_BYTES
        * (domain.isDense()
            ? Math.ceilDiv(domain.getIdCount() * Integer.BYTES, BUCKET_BYTES)
            : Math.clamp(
                Math.ceilDiv(domain.maxVertexCount(), MEAN_BUCKET_SIZE), 1, MAX_BUCKET_COUNT));
  }

  /** Removes every vertex. */
  void clear() {
    table.fill((byte) 0);
  }

  int getValue(int slot) {
    return table.get(JAVA_INT_UNALIGNED, getValueOffset(slot));
  }

  void setValue(int slot, int value) {
    table.set(JAVA_INT_UNALIGNED, getValueOffset(slot), value);
  }

  private long getValueOffset(int slot) {
    return ((long) slot + (slot & bucketMask)) * Integer.BYTES;
  }

  /** Reads the values of {@code count} slots. */
  void getValues(int[] slots, int count, int[] values) {
    for (int index = 0; index < count; index++) {
      values[index] = getValue(slots[index]);
    }
  }

  /** Finds the slots of {@code count} ids, adding those that are absent. */
  void findSlots(long[] ids, int count, int[] slots) {
    if (dense) {
      subtractMinId(ids, count, slots);
      return;
    }
    computeBuckets(ids, count);
    int pendingCount = count;
    for (int probeCount = 0; pendingCount > 0; probeCount++) {
      if (probeCount == bucketCount) {
        throw new IllegalStateException(
            "Vertex table is full: the task has more than its planned %d vertices"
                .formatted((long) bucketCount * MEAN_BUCKET_SIZE));
      }
      loadEntryCounts(pendingCount);
      pendingCount = probeUnmatched(ids, matchIds(ids, pendingCount, slots), slots);
    }
  }

  private void subtractMinId(long[] ids, int count, int[] slots) {
    for (int index = 0; index < count; index++) {
      slots[index] = (int) (ids[index] - minId);
    }
  }

  private void computeBuckets(long[] ids, int count) {
    for (int index = 0; index < count; index++) {
      pendingIndexes[index] = index;
      pendingBuckets[index] =
          (int) (((Hashing.mixBits(ids[index] + hashKey) >>> 32) * bucketCount) >>> 32);
    }
  }

  private void loadEntryCounts(int pendingCount) {
    for (int pending = 0; pending < pendingCount; pending++) {
      entryCounts[pending] = getEntryCount(pendingBuckets[pending]);
    }
  }

  private int getEntryCount(int bucket) {
    return table.get(JAVA_INT_UNALIGNED, (long) bucket * BUCKET_BYTES + COUNT_OFFSET);
  }

  /** Resolves the pending ids that are in their bucket, without a branch; counts the others. */
  private int matchIds(long[] ids, int pendingCount, int[] slots) {
    int unmatchedCount = 0;
    for (int pending = 0; pending < pendingCount; pending++) {
      int index = pendingIndexes[pending];
      int bucket = pendingBuckets[pending];
      int entry = findEntry(bucket, ids[index]);
      slots[index] = (bucket << ENTRY_BITS) + entry;
      pendingIndexes[unmatchedCount] = index;
      pendingBuckets[unmatchedCount] = bucket;
      unmatchedCount += (entryCounts[pending] - entry - 1) >>> 31;
    }
    return unmatchedCount;
  }

  /** Adds each unmatched id to its bucket, or moves it on to the next; counts those moved. */
  private int probeUnmatched(long[] ids, int unmatchedCount, int[] slots) {
    int pendingCount = 0;
    for (int pending = 0; pending < unmatchedCount; pending++) {
      int index = pendingIndexes[pending];
      int bucket = pendingBuckets[pending];
      // An earlier occurrence in this batch may have added the id.
      int entryCount = getEntryCount(bucket);
      int entry = Math.min(entryCount, findEntry(bucket, ids[index]));
      slots[index] = (bucket << ENTRY_BITS) + entry;
      if (entry == BUCKET_CAPACITY) {
        pendingIndexes[pendingCount] = index;
        pendingBuckets[pendingCount++] = bucket + 1 == bucketCount ? 0 : bucket + 1;
      } else if (entry == entryCount) {
        long offset = (long) bucket * BUCKET_BYTES;
        table.set(JAVA_LONG_UNALIGNED, getIdOffset(offset, entry), ids[index]);
        table.set(JAVA_INT_UNALIGNED, offset + COUNT_OFFSET, entryCount + 1);
      }
    }
    return pendingCount;
  }

  /** Returns the first entry, used or not, that equals {@code id}, or else 64. */
  private int findEntry(int bucket, long id) {
    long offset = (long) bucket * BUCKET_BYTES;
    return Long.numberOfTrailingZeros(
        matchEntry(offset, 0, id)
            | matchEntry(offset, 1, id)
            | matchEntry(offset, 2, id)
            | matchEntry(offset, 3, id)
            | matchEntry(offset, 4, id));
  }

  /** Returns bit {@code entry} if that entry holds {@code id}, or else 0, without a branch. */
  private long matchEntry(long bucketOffset, int entry, long id) {
    long difference = table.get(JAVA_LONG_UNALIGNED, getIdOffset(bucketOffset, entry)) ^ id;
    return (((difference - 1) & ~difference) >>> 63) << entry;
  }

  private static long getIdOffset(long bucketOffset, int entry) {
    return bucketOffset + IDS_OFFSET + (long) entry * Long.BYTES;
  }
}
