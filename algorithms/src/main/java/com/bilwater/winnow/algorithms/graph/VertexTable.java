package com.bilwater.winnow.algorithms.graph;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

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
 */
public final class VertexTable {
  /** The most sparse ids that a table holds; slots are 31-bit integers. */
  public static final long MAX_SPARSE_VERTEX_COUNT = 1_250_000_000L;

  /** What {@link #findSlot} returns for a sparse id that was never added. */
  public static final int NO_SLOT = -1;

  private static final int BUCKET_BYTES = 64;
  private static final int BUCKET_CAPACITY = 5;
  private static final int MEAN_BUCKET_SIZE = 4;
  private static final int COUNT_OFFSET = 20;
  private static final int IDS_OFFSET = 24;
  private static final int ENTRY_BITS = 3;
  private static final long MAX_BUCKET_COUNT = 1L << (31 - ENTRY_BITS);
  private static final int PREFETCH_COUNT = 256;

  private final MemorySegment table;
  private final boolean dense;
  private final long minId;
  private final long hashKey;
  private final int bucketCount;

  /** Selects the bucket part of a slot, which counts twice in its address; 0 for dense ids. */
  private final int bucketMask;

  /** Allocates {@link #getRequiredBytes} from {@code memory}. */
  public VertexTable(TaskMemory memory, VertexDomain domain) {
    table = memory.allocateBytes("vertex table", getRequiredBytes(domain));
    dense = domain.isDense();
    minId = domain.minId();
    hashKey = Hashing.deriveKey(domain.minId() ^ domain.maxId(), domain.maxVertexCount());
    bucketCount = (int) (table.byteSize() / BUCKET_BYTES);
    bucketMask = dense ? 0 : -1 << ENTRY_BITS;
    clear();
  }

  public static long getRequiredBytes(VertexDomain domain) {
    return BUCKET_BYTES
        * (domain.isDense()
            ? Math.ceilDiv(domain.getIdCount() * Integer.BYTES, BUCKET_BYTES)
            : Math.clamp(
                Math.ceilDiv(domain.maxVertexCount(), MEAN_BUCKET_SIZE), 1, MAX_BUCKET_COUNT));
  }

  /** Removes every vertex. */
  public void clear() {
    table.fill((byte) 0);
  }

  public int getValue(int slot) {
    return table.get(JAVA_INT_UNALIGNED, getValueOffset(slot));
  }

  public void setValue(int slot, int value) {
    table.set(JAVA_INT_UNALIGNED, getValueOffset(slot), value);
  }

  private long getValueOffset(int slot) {
    return ((long) slot + (slot & bucketMask)) * Integer.BYTES;
  }

  /** Returns the slot of {@code id}, or {@link #NO_SLOT}. A dense id always has a slot. */
  public int findSlot(long id) {
    return dense ? (int) (id - minId) : probeBuckets(id, getBucket(id), false);
  }

  /** Returns the slot of {@code id}, adding the vertex if it is absent. */
  public int findOrAddSlot(long id) {
    return dense ? (int) (id - minId) : probeBuckets(id, getBucket(id), true);
  }

  /** Applies {@link #findSlot} to {@code count} ids, with overlapping cache misses. */
  public void findSlots(long[] ids, int count, int[] slots) {
    resolveSlots(ids, count, slots, false);
  }

  /** Applies {@link #findOrAddSlot} to {@code count} ids, with overlapping cache misses. */
  public void findOrAddSlots(long[] ids, int count, int[] slots) {
    resolveSlots(ids, count, slots, true);
  }

  private void resolveSlots(long[] ids, int count, int[] slots, boolean addAbsent) {
    if (dense) {
      subtractMinId(ids, count, slots);
      return;
    }
    for (int start = 0; start < count; start += PREFETCH_COUNT) {
      int end = Math.min(count, start + PREFETCH_COUNT);
      prefetchBuckets(ids, start, end, slots);
      probeRange(ids, start, end, slots, addAbsent);
    }
  }

  private void subtractMinId(long[] ids, int count, int[] slots) {
    for (int index = 0; index < count; index++) {
      slots[index] = (int) (ids[index] - minId);
    }
  }

  private void prefetchBuckets(long[] ids, int start, int end, int[] buckets) {
    for (int index = start; index < end; index++) {
      buckets[index] = getBucket(ids[index]);
    }
    // A count is never negative, so this changes nothing, but the compiler must keep the load.
    for (int index = start; index < end; index++) {
      buckets[index] |= getEntryCount(buckets[index]) >> 31;
    }
  }

  private void probeRange(long[] ids, int start, int end, int[] slots, boolean addAbsent) {
    for (int index = start; index < end; index++) {
      slots[index] = probeBuckets(ids[index], slots[index], addAbsent);
    }
  }

  private int getBucket(long id) {
    return (int) (((Hashing.mixBits(id + hashKey) >>> 32) * bucketCount) >>> 32);
  }

  private int getEntryCount(int bucket) {
    return table.get(JAVA_INT_UNALIGNED, (long) bucket * BUCKET_BYTES + COUNT_OFFSET);
  }

  private int probeBuckets(long id, int firstBucket, boolean addAbsent) {
    int bucket = firstBucket;
    do {
      long offset = (long) bucket * BUCKET_BYTES;
      int entryCount = getEntryCount(bucket);
      int entry =
          Long.numberOfTrailingZeros(
              matchEntry(offset, 0, id)
                  | matchEntry(offset, 1, id)
                  | matchEntry(offset, 2, id)
                  | matchEntry(offset, 3, id)
                  | matchEntry(offset, 4, id));
      if (entry < entryCount) {
        return (bucket << ENTRY_BITS) + entry;
      }
      if (entryCount < BUCKET_CAPACITY) {
        if (!addAbsent) {
          return NO_SLOT;
        }
        table.set(JAVA_LONG_UNALIGNED, getIdOffset(offset, entryCount), id);
        table.set(JAVA_INT_UNALIGNED, offset + COUNT_OFFSET, entryCount + 1);
        return (bucket << ENTRY_BITS) + entryCount;
      }
      bucket = bucket + 1 == bucketCount ? 0 : bucket + 1;
    } while (bucket != firstBucket);
    throw new IllegalStateException(
        "Vertex table is full: the task has more than its planned %d vertices"
            .formatted((long) bucketCount * MEAN_BUCKET_SIZE));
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
