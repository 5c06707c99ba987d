package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.StackMemory;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.function.Consumer;

/**
 * Numbers sparse ids in ascending order, in 16 bytes per vertex.
 *
 * <p>The memory is first a hash set of the ids' offsets from the domain's minimum, and then both
 * buffers of a radix sort. After that it holds the sorted offsets, a table of the positions at
 * which their leading bits change, and room for a dense {@link VertexTable}. Offset 0 marks an
 * empty slot, so it always gets index 0, whether or not it was added.
 */
final class SortedIds {
  private static final VarHandle SLOTS = JAVA_LONG.varHandle();
  private static final int DIGIT_BITS = 11;

  /** Covers offset 0, and the alignment of the free memory. */
  private static final int PADDING_IDS = 64;

  private final VertexDomain domain;
  private final MemorySegment memory;
  private final long slotCount;
  private final long hashKey;
  private final int offsetBits;

  private MemorySegment offsets;
  private MemorySegment spare;
  private int idCount;
  private int bucketShift;

  SortedIds(TaskMemory taskMemory, VertexDomain domain, long hashKey) {
    this.domain = domain;
    this.hashKey = hashKey;
    memory = taskMemory.allocateBytes("sorted ids", getRequiredBytes(domain)).fill((byte) 0);
    slotCount = memory.byteSize() / Long.BYTES;
    offsetBits = Long.SIZE - Long.numberOfLeadingZeros(domain.maxId() - domain.minId());
    offsets = memory.asSlice(0, memory.byteSize() / 2);
    spare = memory.asSlice(offsets.byteSize());
  }

  static long getRequiredBytes(VertexDomain domain) {
    return 2 * TaskMemory.alignSize(Long.BYTES * (domain.maxVertexCount() + PADDING_IDS));
  }

  /** Adds {@code count} ids, and overwrites {@code scratch}. Threads may call this at once. */
  void addIds(long[] ids, int count, long[] scratch) {
    // This loop has no branch, so its cache misses overlap.
    for (int row = 0; row < count; row++) {
      scratch[row] = memory.getAtIndex(JAVA_LONG, getHomeSlot(ids[row] - domain.minId()));
    }
    for (int row = 0; row < count; row++) {
      long offset = ids[row] - domain.minId();
      if (offset != scratch[row] && offset != 0) {
        addOffset(offset);
      }
    }
  }

  private long getHomeSlot(long offset) {
    return Math.unsignedMultiplyHigh(Hashing.hashLong(hashKey, offset), slotCount);
  }

  private void addOffset(long offset) {
    long slot = getHomeSlot(offset);
    for (long probeCount = 0; probeCount < slotCount; probeCount++) {
      long stored = memory.getAtIndex(JAVA_LONG, slot);
      if (stored == 0) {
        stored = (long) SLOTS.compareAndExchange(memory, slot * Long.BYTES, 0L, offset);
      }
      if (stored == 0 || stored == offset) {
        return;
      }
      slot = slot + 1 == slotCount ? 0 : slot + 1;
    }
    throw createOverflowError();
  }

  private IllegalStateException createOverflowError() {
    return new IllegalStateException(
        "The input has more than its planned %d vertices; submit the job with another --seed"
            .formatted(domain.maxVertexCount()));
  }

  /** Assigns the indexes. No id may be added later. */
  void sortIds(TaskContext context) {
    long addedCount = 0;
    for (long slot = 0; slot < slotCount; slot++) {
      long offset = memory.getAtIndex(JAVA_LONG, slot);
      memory.setAtIndex(JAVA_LONG, addedCount, offset);
      addedCount += (offset | -offset) >>> 63;
    }
    if (addedCount > domain.maxVertexCount()) {
      throw createOverflowError();
    }
    offsets.setAtIndex(JAVA_LONG, addedCount, 0);
    idCount = (int) addedCount + 1;
    for (int shift = 0; shift < offsetBits; shift += DIGIT_BITS) {
      context.checkCancellation();
      sortByDigit(context, shift);
    }
    fillBuckets();
  }

  private void sortByDigit(TaskContext context, int shift) {
    MemorySegment source = offsets;
    MemorySegment target = spare;
    int chunkCount = context.getThreadCount();
    int[][] positions = new int[chunkCount][1 << DIGIT_BITS];
    context.runInParallel(
        chunkCount,
        chunk -> countDigits(getChunk(source, chunk, chunkCount), shift, positions[chunk]));
    int position = 0;
    for (int digit = 0; digit < 1 << DIGIT_BITS; digit++) {
      for (int[] chunkPositions : positions) {
        int count = chunkPositions[digit];
        chunkPositions[digit] = position;
        position += count;
      }
    }
    context.runInParallel(
        chunkCount,
        chunk -> moveOffsets(getChunk(source, chunk, chunkCount), shift, positions[chunk], target));
    offsets = target;
    spare = source;
  }

  private MemorySegment getChunk(MemorySegment source, int chunk, int chunkCount) {
    long start = (long) idCount * chunk / chunkCount;
    long end = idCount * (chunk + 1L) / chunkCount;
    return source.asSlice(start * Long.BYTES, (end - start) * Long.BYTES);
  }

  private static int getDigit(long offset, int shift) {
    return (int) (offset >>> shift) & ((1 << DIGIT_BITS) - 1);
  }

  private static void countDigits(MemorySegment chunk, int shift, int[] counts) {
    for (long index = 0; index < chunk.byteSize() / Long.BYTES; index++) {
      counts[getDigit(chunk.getAtIndex(JAVA_LONG, index), shift)]++;
    }
  }

  private static void moveOffsets(
      MemorySegment chunk, int shift, int[] positions, MemorySegment target) {
    for (long index = 0; index < chunk.byteSize() / Long.BYTES; index++) {
      long offset = chunk.getAtIndex(JAVA_LONG, index);
      target.setAtIndex(JAVA_LONG, positions[getDigit(offset, shift)]++, offset);
    }
  }

  /**
   * Stores the first index of each bucket, and then the id count, at the start of the spare half.
   */
  private void fillBuckets() {
    int bucketBits = Math.max(1, Integer.SIZE - 2 - Integer.numberOfLeadingZeros(idCount));
    bucketShift = Math.max(0, offsetBits - bucketBits);
    long bucket = 0;
    for (int index = 0; index <= idCount; index++) {
      long lastBucket =
          index < idCount ? offsets.getAtIndex(JAVA_LONG, index) >>> bucketShift : 1L << bucketBits;
      for (; bucket <= lastBucket; bucket++) {
        spare.setAtIndex(JAVA_INT, bucket, index);
      }
    }
  }

  VertexDomain getIndexDomain() {
    return new VertexDomain(0, idCount - 1L, idCount);
  }

  /** Returns the memory that this object no longer uses after {@link #sortIds}. */
  TaskMemory getFreeMemory() {
    return new StackMemory(spare.asSlice(TaskMemory.alignSize((idCount / 2 + 3L) * Integer.BYTES)));
  }

  long getId(int index) {
    return domain.minId() + offsets.getAtIndex(JAVA_LONG, index);
  }

  /** Returns one thread's function that replaces the added ids of edges with their indexes. */
  Consumer<EdgeBatch> createIdReplacer() {
    int[] indexes = new int[EdgeBatch.MAX_CAPACITY];
    int[] lengths = new int[EdgeBatch.MAX_CAPACITY];
    return edges -> {
      replaceIds(edges.getLowerIds(), edges.getSize(), indexes, lengths);
      replaceIds(edges.getHigherIds(), edges.getSize(), indexes, lengths);
    };
  }

  /** All binary searches advance one step at a time, so that their cache misses overlap. */
  private void replaceIds(long[] ids, int count, int[] indexes, int[] lengths) {
    int maxLength = 0;
    for (int row = 0; row < count; row++) {
      long bucket = (ids[row] - domain.minId()) >>> bucketShift;
      indexes[row] = spare.getAtIndex(JAVA_INT, bucket);
      lengths[row] = spare.getAtIndex(JAVA_INT, bucket + 1) - indexes[row];
      maxLength = Math.max(maxLength, lengths[row]);
    }
    for (; maxLength > 1; maxLength -= maxLength / 2) {
      for (int row = 0; row < count; row++) {
        int half = lengths[row] >>> 1;
        indexes[row] += half & (EdgeBatch.countLess(ids[row], getId(indexes[row] + half)) - 1);
        lengths[row] -= half;
      }
    }
    for (int row = 0; row < count; row++) {
      ids[row] = indexes[row];
    }
  }
}
