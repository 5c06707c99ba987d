package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * A map from sparse id to a value of at most the vertex count, in which most lookups are one load.
 * It takes 24 bytes per vertex.
 *
 * <p>The hash is a bijection whose upper bits select one slot, so a 64-bit entry has room for the
 * remaining bits and for the value plus 1. An id whose slot is taken goes to a {@link VertexTable},
 * and has the complement of its slot there. If ids are independent of the hash, 17.6% of them
 * overflow, and more than that table's capacity do with probability below 1e-15.
 */
final class PackedVertexTable implements VertexValues {
  /** A smaller {@link VertexTable} fits the CPU cache, and the overflow would vary more. */
  private static final long MIN_VERTEX_COUNT = 1 << 13;

  private static final long MAX_VERTEX_COUNT = 1 << 29;
  private static final VarHandle ENTRIES = JAVA_LONG.varHandle();

  private final MemorySegment table;
  private final VertexTable overflow;
  private final long hashKey;
  private final int slotCount;
  private final int valueBits;
  private final boolean shared;
  private final long[] hashes = new long[EdgeBatch.MAX_CAPACITY];
  private final long[] entries = new long[EdgeBatch.MAX_CAPACITY];
  private final int[] missIndexes = new int[EdgeBatch.MAX_CAPACITY];
  private final long[] overflowIds = new long[EdgeBatch.MAX_CAPACITY];
  private final int[] overflowSlots = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] overflowValues = new int[EdgeBatch.MAX_CAPACITY];

  /** Allocates {@link #getRequiredBytes} from {@code memory}. */
  PackedVertexTable(TaskMemory memory, VertexDomain domain) {
    slotCount = countSlots(domain);
    table =
        memory.allocateBytes("packed vertex table", (long) slotCount * Long.BYTES).fill((byte) 0);
    overflow = new VertexTable(memory, getOverflowDomain(domain));
    // Ids that a VertexTable of this domain lists are then inserted sequentially.
    hashKey = VertexTable.getHashKey(domain);
    valueBits = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(slotCount);
    shared = false;
  }

  private PackedVertexTable(PackedVertexTable other) {
    table = other.table;
    overflow = other.overflow.createView();
    hashKey = other.hashKey;
    slotCount = other.slotCount;
    valueBits = other.valueBits;
    shared = true;
  }

  @Override
  public VertexValues createView() {
    return new PackedVertexTable(this);
  }

  static boolean supportsDomain(VertexDomain domain) {
    return !domain.isDense()
        && domain.maxVertexCount() >= MIN_VERTEX_COUNT
        && domain.maxVertexCount() <= MAX_VERTEX_COUNT;
  }

  static long getRequiredBytes(VertexDomain domain) {
    return (long) countSlots(domain) * Long.BYTES
        + VertexTable.getRequiredBytes(getOverflowDomain(domain));
  }

  /** Returns 2.5 slots per vertex, in whole cache lines. */
  private static int countSlots(VertexDomain domain) {
    return (int) (domain.maxVertexCount() * 5 / 2) & -(TaskMemory.ALIGNMENT_BYTES / Long.BYTES);
  }

  private static VertexDomain getOverflowDomain(VertexDomain domain) {
    return new VertexDomain(domain.minId(), domain.maxId(), domain.maxVertexCount() / 4);
  }

  @Override
  public void findValues(long[] ids, int count, int[] slots, int[] target) {
    VertexTable.computeHashes(hashKey, ids, count, hashes);
    computeSlots(count, slots);
    loadEntries(slots, count);
    int overflowCount = resolveMisses(ids, selectMisses(count, target), slots, target);
    overflow.findValues(overflowIds, overflowCount, overflowSlots, overflowValues);
    copyOverflow(overflowCount, slots, target);
  }

  private void computeSlots(int count, int[] slots) {
    for (int index = 0; index < count; index++) {
      slots[index] = (int) (((hashes[index] >>> 32) * slotCount) >>> 32);
    }
  }

  private void loadEntries(int[] slots, int count) {
    for (int index = 0; index < count; index++) {
      entries[index] = getEntry(slots[index]);
    }
  }

  /** Stores the values of the ids that are in their slots; lists and counts the others. */
  private int selectMisses(int count, int[] target) {
    int missCount = 0;
    for (int index = 0; index < count; index++) {
      long storedValue = entries[index] ^ (hashes[index] << valueBits);
      long value = storedValue - 1;
      target[index] = (int) value;
      missIndexes[missCount] = index;
      // Another hash leaves upper bits in storedValue; otherwise, an empty entry has the value -1.
      missCount += (int) (-((storedValue | value) >>> valueBits) >>> 63);
    }
    return missCount;
  }

  /** Adds the missed ids whose slots are empty; lists and counts those that overflow. */
  private int resolveMisses(long[] ids, int missCount, int[] slots, int[] target) {
    int overflowCount = 0;
    for (int miss = 0; miss < missCount; miss++) {
      int index = missIndexes[miss];
      if (entries[index] == 0 && claimSlot(slots[index], hashes[index])) {
        target[index] = 0;
      } else {
        missIndexes[overflowCount] = index;
        overflowIds[overflowCount++] = ids[index];
      }
    }
    return overflowCount;
  }

  /**
   * Returns false if another id of the same batch, or of another thread, has taken {@code slot}.
   */
  private boolean claimSlot(int slot, long hash) {
    long entry = (hash << valueBits) + 1;
    long previousEntry =
        shared
            ? (long) ENTRIES.compareAndExchange(table, (long) slot * Long.BYTES, 0L, entry)
            : getEntry(slot);
    if (previousEntry == 0 && !shared) {
      setEntry(slot, entry);
    }
    return previousEntry == 0 || (previousEntry ^ entry) >>> valueBits == 0;
  }

  private void copyOverflow(int count, int[] slots, int[] target) {
    for (int miss = 0; miss < count; miss++) {
      slots[missIndexes[miss]] = ~overflowSlots[miss];
      target[missIndexes[miss]] = overflowValues[miss];
    }
  }

  @Override
  public int getValue(int slot) {
    return slot < 0 ? overflow.getValue(~slot) : ((int) getEntry(slot) & ~(-1 << valueBits)) - 1;
  }

  @Override
  public void setValue(int slot, int value) {
    if (slot < 0) {
      overflow.setValue(~slot, value);
    } else {
      setEntry(slot, (getEntry(slot) & (-1L << valueBits)) + value + 1);
    }
  }

  private long getEntry(int slot) {
    return table.get(JAVA_LONG_UNALIGNED, (long) slot * Long.BYTES);
  }

  private void setEntry(int slot, long entry) {
    table.set(JAVA_LONG_UNALIGNED, (long) slot * Long.BYTES, entry);
  }
}
