package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.function.IntConsumer;

/**
 * An off-heap map from vertex id to a 32-bit value, initially 0, in at most 16 bytes per vertex.
 *
 * <p>Dense ids index an array. Sparse ids are hashed, with full avalanche, to buckets of one cache
 * line: five ids, five values, and five hash tags. A full bucket overflows into the next, and the
 * load factor is at most 0.8. Slots of sparse ids depend on the insertion order, so no output may
 * depend on them.
 *
 * <p>A cache miss costs as much as a hundred instructions, and the processor overlaps only the
 * misses within its reorder window. Batch methods therefore take their misses in loops that do
 * nothing else, and do their arithmetic in loops that are short enough for the JIT to vectorize.
 */
final class VertexTable implements VertexValues {
  /** The most sparse ids that a table holds. Their slots are unsigned 32-bit integers. */
  static final long MAX_SPARSE_VERTEX_COUNT = 2_500_000_000L;

  private static final int BUCKET_BYTES = 64;
  private static final int BUCKET_CAPACITY = 5;
  private static final int MEAN_BUCKET_SIZE = 4;

  /** Every slot, as an unsigned integer, is below this. */
  static final long SLOT_LIMIT = MAX_SPARSE_VERTEX_COUNT / MEAN_BUCKET_SIZE * BUCKET_CAPACITY;

  private static final int VALUES_OFFSET = 40;
  private static final int TAGS_OFFSET = 60;
  private static final int TAG_BITS = 6;

  /** The lowest bit of each of a bucket's tags. A tag is 0 if and only if its entry is unused. */
  private static final int TAG_ONES = 0x01041041;

  /** Set in the tags of a bucket while a thread adds an id to it through a view. */
  private static final int LOCK_BIT = Integer.MIN_VALUE;

  private static final VarHandle INTEGERS = JAVA_INT.varHandle();
  private static final long MAX_BUCKET_COUNT = SLOT_LIMIT / BUCKET_CAPACITY;

  /** An unsigned 32-bit integer times this, shifted right by 34, is its quotient by 5. */
  private static final long BUCKET_MULTIPLIER = 0xCCCC_CCCDL;

  private static final int BUCKET_SHIFT = 34;
  private static final long CLEARED_SLICE_BYTES = 8 << 20;

  private final MemorySegment table;
  private final MemorySegment values;
  private final VertexBitmap bitmap;
  private final boolean dense;
  private final boolean shared;
  private final long minId;
  private final long hashKey;
  private final int bucketCount;

  /** 0 for dense ids, whose values are not divided into buckets. */
  private final long bucketMultiplier;

  /** For each id of a batch, the offset of a bucket plus 6 more bits of its hash. */
  private final long[] probes = new long[EdgeBatch.MAX_CAPACITY];

  private final int[] pendingIndexes = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] bucketTags = new int[EdgeBatch.MAX_CAPACITY];

  /** Allocates {@link #getRequiredBytes} from {@code memory}. */
  VertexTable(TaskMemory memory, VertexDomain domain) {
    this(memory.allocateBytes("vertex table", getRequiredBytes(domain)).fill((byte) 0), domain);
  }

  /** Creates an empty table in {@code bytes}, which are {@link #getRequiredBytes} zeros. */
  VertexTable(MemorySegment bytes, VertexDomain domain) {
    dense = domain.isDense();
    long slotCount = dense ? domain.getIdCount() : 0;
    long bitmapBytes = VertexBitmap.getRequiredBytes(slotCount);
    table = bytes.asSlice(0, bytes.byteSize() - bitmapBytes);
    bitmap = new VertexBitmap(bytes.asSlice(table.byteSize()), slotCount);
    values = table.asSlice(dense ? 0 : VALUES_OFFSET);
    minId = domain.minId();
    hashKey = getHashKey(domain);
    bucketCount = (int) (table.byteSize() / BUCKET_BYTES);
    bucketMultiplier = dense ? 0 : BUCKET_MULTIPLIER;
    shared = false;
  }

  private VertexTable(VertexTable other) {
    table = other.table;
    values = other.values;
    bitmap = other.bitmap;
    dense = other.dense;
    minId = other.minId;
    hashKey = other.hashKey;
    bucketCount = other.bucketCount;
    bucketMultiplier = other.bucketMultiplier;
    shared = true;
  }

  /** Allocates {@link #getRequiredBytes}, and clears them on all threads of {@code context}. */
  static VertexTable createInParallel(TaskContext context, VertexDomain domain) {
    MemorySegment bytes =
        context.getMemory().allocateBytes("vertex table", getRequiredBytes(domain));
    context.runInParallel(
        (int) Math.ceilDiv(bytes.byteSize(), CLEARED_SLICE_BYTES),
        index -> {
          long start = index * CLEARED_SLICE_BYTES;
          bytes
              .asSlice(start, Math.min(CLEARED_SLICE_BYTES, bytes.byteSize() - start))
              .fill((byte) 0);
        });
    return new VertexTable(bytes, domain);
  }

  @Override
  public VertexTable createView() {
    return new VertexTable(this);
  }

  static long getHashKey(VertexDomain domain) {
    return Hashing.deriveKey(domain.minId() ^ domain.maxId(), domain.maxVertexCount());
  }

  static long getRequiredBytes(VertexDomain domain) {
    return BUCKET_BYTES
        * (domain.isDense()
            ? Math.ceilDiv(getDenseBytes(domain.getIdCount()), BUCKET_BYTES)
            : Math.clamp(
                Math.ceilDiv(domain.maxVertexCount(), MEAN_BUCKET_SIZE), 1, MAX_BUCKET_COUNT));
  }

  /** Every bit of the bitmap has a value. */
  private static long getDenseBytes(long idCount) {
    return Math.ceilDiv(idCount, Integer.SIZE) * Integer.SIZE * Integer.BYTES
        + VertexBitmap.getRequiredBytes(idCount);
  }

  /** Returns a bitmap of the dense slots, with undefined contents; empty for sparse ids. */
  VertexBitmap getBitmap() {
    return bitmap;
  }

  /** Removes every vertex. */
  void clear() {
    table.fill((byte) 0);
  }

  @Override
  public int getValue(int slot) {
    return values.get(JAVA_INT_UNALIGNED, getValueOffset(slot));
  }

  @Override
  public void setValue(int slot, int value) {
    values.set(JAVA_INT_UNALIGNED, getValueOffset(slot), value);
  }

  /** Sets the values of {@code count} slots. */
  void setValues(int[] slots, int count, int[] source) {
    for (int index = 0; index < count; index++) {
      setValue(slots[index], source[index]);
    }
  }

  /** Atomically replaces a value if it is {@code expectedValue}; returns the previous value. */
  int exchangeValue(int slot, int expectedValue, int value) {
    return (int) INTEGERS.compareAndExchange(values, getValueOffset(slot), expectedValue, value);
  }

  /** Calls {@link #exchangeValue} for {@code count} slots. */
  void exchangeValues(int[] slots, int count, int[] expected, int[] source, int[] previous) {
    for (int index = 0; index < count; index++) {
      previous[index] = exchangeValue(slots[index], expected[index], source[index]);
    }
  }

  /**
   * Atomically raises the value of the slot at each index from {@code start} to {@code end},
   * exclusive, to {@code firstValue - index}, unless it is higher. Returns how many values were 0.
   */
  int raiseValues(int[] slots, int start, int end, int firstValue) {
    int zeroCount = 0;
    for (int index = start; index < end; ) {
      int value = getValue(slots[index]);
      int change = 0;
      if (value < firstValue - index) {
        int previous = exchangeValue(slots[index], value, firstValue - index);
        zeroCount += UnionFind.countUnseen(previous);
        change = previous ^ value;
      }
      index += UnionFind.countUnseen(change);
    }
    return zeroCount;
  }

  private long getValueOffset(int slot) {
    return getEntryOffset(slot, Integer.BYTES);
  }

  /** Returns the offset of a slot's entry in the buckets' arrays of {@code entryBytes} each. */
  private long getEntryOffset(int slot, int entryBytes) {
    long index = Integer.toUnsignedLong(slot);
    long bucket = (index * bucketMultiplier) >>> BUCKET_SHIFT;
    return index * entryBytes + bucket * (BUCKET_BYTES - BUCKET_CAPACITY * entryBytes);
  }

  @Override
  public void findValues(long[] ids, int count, int[] slots, int[] target) {
    findSlots(ids, count, slots);
    getValues(slots, count, target);
  }

  /** Reads the values of {@code count} slots. */
  void getValues(int[] slots, int count, int[] target) {
    if (dense) {
      getDenseValues(slots, count, target);
    } else {
      getSparseValues(slots, count, target);
    }
  }

  private void getSparseValues(int[] slots, int count, int[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = getValue(slots[index]);
    }
  }

  private void getDenseValues(int[] slots, int count, int[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = values.get(JAVA_INT_UNALIGNED, (long) slots[index] * Integer.BYTES);
    }
  }

  /** Reads the ids of {@code count} slots of sparse ids. */
  void getSparseIds(int[] slots, int count, long[] ids) {
    for (int index = 0; index < count; index++) {
      ids[index] = table.get(JAVA_LONG_UNALIGNED, getEntryOffset(slots[index], Long.BYTES));
    }
  }

  /**
   * Lists the slots of all sparse ids in groups that do not depend on the insertion order. It
   * stores each group in {@code slots}, ordered by hash, and passes its size to {@code consumer}.
   *
   * <p>No probe passes a bucket that is not full, so a group that lies between two such buckets has
   * the same ids in any insertion order. A sequence of full buckets exceeds half of 4,096 slots
   * with probability below 1e-20.
   */
  void listSparseSlots(int[] slots, IntConsumer consumer) {

    int lastBucket = bucketCount - 1;
    while (countEntries(lastBucket) == BUCKET_CAPACITY) {
      lastBucket--;
    }
    int count = 0;
    int bucket = lastBucket;
    do {
      bucket = bucket + 1 == bucketCount ? 0 : bucket + 1;
      int entryCount = countEntries(bucket);
      for (int entry = 0; entry < BUCKET_CAPACITY; entry++) {
        slots[count + entry] = getSlot(bucket, entry);
      }
      count += entryCount;
      if (bucket == lastBucket || (entryCount < BUCKET_CAPACITY && count >= slots.length / 2)) {
        getSparseIds(slots, count, probes);
        computeHashes(hashKey, probes, count, probes);
        sortByHash(probes, slots, count);
        consumer.accept(count);
        count = 0;
      }
    } while (bucket != lastBucket);
  }

  static void computeHashes(long hashKey, long[] ids, int count, long[] hashes) {
    for (int index = 0; index < count; index++) {
      hashes[index] = Hashing.mixBits(ids[index] + hashKey);
    }
  }

  /** An insertion sort, since slots are already in the order of their hashes' upper bits. */
  private static void sortByHash(long[] hashes, int[] slots, int count) {
    for (int sortedCount = 1; sortedCount < count; sortedCount++) {
      long hash = hashes[sortedCount];
      int slot = slots[sortedCount];
      int index = sortedCount;
      for (; index > 0 && Long.compareUnsigned(hashes[index - 1], hash) > 0; index--) {
        hashes[index] = hashes[index - 1];
        slots[index] = slots[index - 1];
      }
      hashes[index] = hash;
      slots[index] = slot;
    }
  }

  private int countEntries(int bucket) {
    return countTags(table.get(JAVA_INT_UNALIGNED, getTagsOffset(bucket)));
  }

  private static int countTags(int tags) {
    return (Integer.SIZE - Integer.numberOfLeadingZeros(tags) + TAG_BITS - 1) / TAG_BITS;
  }

  /** Finds the slots of {@code count} ids, adding those that are absent. */
  void findSlots(long[] ids, int count, int[] slots) {
    if (dense) {
      subtractMinId(minId, ids, count, slots);
      return;
    }
    computeHashes(hashKey, ids, count, probes);
    computeProbes(count);
    loadBucketTags(count);
    compareTags(count);
    findFirstMatches(count);
    computeSlots(count, slots);
    int pendingCount = selectMismatches(ids, count);
    for (int probeCount = 0; pendingCount > 0; probeCount++) {
      if (probeCount == bucketCount) {
        throw new IllegalStateException(
            "Vertex table is full: the task has more than its planned %d vertices; submit the job with another --seed"
                .formatted((long) bucketCount * MEAN_BUCKET_SIZE));
      }
      pendingCount = probeBuckets(ids, pendingCount, slots);
      loadBucketTags(pendingCount);
    }
  }

  static void subtractMinId(long minId, long[] ids, int count, int[] slots) {
    for (int index = 0; index < count; index++) {
      slots[index] = (int) (ids[index] - minId);
    }
  }

  private void computeProbes(int count) {
    for (int index = 0; index < count; index++) {
      long hash = probes[index];
      probes[index] =
          (((hash >>> 32) * bucketCount) >>> 32) * BUCKET_BYTES + (hash & (BUCKET_BYTES - 1));
    }
  }

  private void loadBucketTags(int count) {
    for (int index = 0; index < count; index++) {
      bucketTags[index] =
          table.get(JAVA_INT_UNALIGNED, (probes[index] & -BUCKET_BYTES) + TAGS_OFFSET);
    }
  }

  /** Clears the fields of {@link #bucketTags} that equal the id's tag. */
  private void compareTags(int count) {
    for (int index = 0; index < count; index++) {
      bucketTags[index] ^= getTag(probes[index]) * TAG_ONES;
    }
  }

  /** Replaces each of {@link #bucketTags} with the index of its first field that is 0. */
  private void findFirstMatches(int count) {
    for (int index = 0; index < count; index++) {
      bucketTags[index] = getFirstEntry(markZeroTags(bucketTags[index]));
    }
  }

  private void computeSlots(int count, int[] slots) {
    for (int index = 0; index < count; index++) {
      slots[index] = getSlot(getBucket(probes[index]), bucketTags[index]);
    }
  }

  /** Moves the probes of the ids that are not at their first matches to the front; counts them. */
  private int selectMismatches(long[] ids, int count) {
    int pendingCount = 0;
    for (int index = 0; index < count; index++) {
      int entry = bucketTags[index];
      if (getId(getBucket(probes[index]), entry) != ids[index] || entry == BUCKET_CAPACITY) {
        pendingIndexes[pendingCount] = index;
        probes[pendingCount++] = probes[index];
      }
    }
    return pendingCount;
  }

  /** Finds or adds each pending id in its bucket, or moves it to the next; counts those moved. */
  private int probeBuckets(long[] ids, int pendingCount, int[] slots) {
    int movedCount = 0;
    for (int pending = 0; pending < pendingCount; pending++) {
      int index = pendingIndexes[pending];
      long probe = probes[pending];
      int entry =
          shared
              ? findOrAddSharedEntry(getBucket(probe), ids[index], getTag(probe))
              : findOrAddEntry(getBucket(probe), ids[index], getTag(probe));
      slots[index] = getSlot(getBucket(probe), entry);
      if (entry == BUCKET_CAPACITY) {
        pendingIndexes[movedCount] = index;
        probes[movedCount++] =
            getBucket(probe) + 1 == bucketCount ? probe % BUCKET_BYTES : probe + BUCKET_BYTES;
      }
    }
    return movedCount;
  }

  /** Returns the entry of {@code id}, or {@link #BUCKET_CAPACITY} if other ids fill the bucket. */
  private int findOrAddEntry(int bucket, long id, int tag) {
    int tags = table.get(JAVA_INT_UNALIGNED, getTagsOffset(bucket));
    int entry = findEntry(bucket, tags, id, tag);
    if (isFree(entry, tags)) {
      table.set(JAVA_INT_UNALIGNED, getTagsOffset(bucket), addEntry(bucket, entry, tags, id, tag));
    }
    return entry;
  }

  private int findOrAddSharedEntry(int bucket, long id, int tag) {
    long tagsOffset = getTagsOffset(bucket);
    while (true) {
      int tags = (int) INTEGERS.getAcquire(table, tagsOffset) & ~LOCK_BIT;
      int entry = findEntry(bucket, tags, id, tag);
      if (!isFree(entry, tags)) {
        return entry;
      }
      if (INTEGERS.compareAndSet(table, tagsOffset, tags, tags | LOCK_BIT)) {
        INTEGERS.setRelease(table, tagsOffset, addEntry(bucket, entry, tags, id, tag));
        return entry;
      }
      Thread.onSpinWait();
    }
  }

  /** Returns the entry of {@code id}, or else the one after the bucket's entries. */
  private int findEntry(int bucket, int tags, long id, int tag) {
    for (int matches = markZeroTags(tags ^ (tag * TAG_ONES));
        matches != 0;
        matches &= matches - 1) {
      if (getId(bucket, getFirstEntry(matches)) == id) {
        return getFirstEntry(matches);
      }
    }
    return countTags(tags);
  }

  private static boolean isFree(int entry, int tags) {
    return entry < BUCKET_CAPACITY && tags >>> (entry * TAG_BITS) == 0;
  }

  /** Stores {@code id}, and returns the bucket's new tags. */
  private int addEntry(int bucket, int entry, int tags, long id, int tag) {
    table.set(JAVA_LONG_UNALIGNED, getIdOffset(bucket, entry), id);
    return tags | (tag << (entry * TAG_BITS));
  }

  private long getId(int bucket, int entry) {
    return table.get(JAVA_LONG_UNALIGNED, getIdOffset(bucket, entry));
  }

  private static long getIdOffset(int bucket, int entry) {
    return (long) bucket * BUCKET_BYTES + (long) entry * Long.BYTES;
  }

  private static int getSlot(int bucket, int entry) {
    return bucket * BUCKET_CAPACITY + entry;
  }

  private static int getBucket(long probe) {
    return (int) (probe >>> TAG_BITS);
  }

  private static int getTag(long probe) {
    return Math.max(1, (int) probe & (BUCKET_BYTES - 1));
  }

  /** Returns the highest bit of each field that is 0. */
  private static int markZeroTags(int tags) {
    int highBits = TAG_ONES << (TAG_BITS - 1);
    return highBits & ~(((tags | highBits) - TAG_ONES) | tags);
  }

  /** Returns the first marked field, or {@link #BUCKET_CAPACITY}. 43/256 is about 1/6. */
  private static int getFirstEntry(int marks) {
    return (Integer.numberOfTrailingZeros(marks) * 43) >>> 8;
  }

  private static long getTagsOffset(int bucket) {
    return (long) bucket * BUCKET_BYTES + TAGS_OFFSET;
  }
}
