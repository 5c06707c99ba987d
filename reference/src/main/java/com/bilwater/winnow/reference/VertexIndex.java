package com.bilwater.winnow.reference;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/**
 * Gives each endpoint of a list of edges a slot of its own, for arrays of vertex state. Any other
 * id gets a slot that no endpoint has. A narrow range of ids is indexed directly, and a wide one by
 * open addressing.
 */
final class VertexIndex {
  private static final VarHandle KEYS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int MAX_DIRECT_SLOTS_PER_EDGE = 6;
  private static final int MAX_SLOT_COUNT = Integer.MAX_VALUE - 16;

  private final long minId;

  /** The slot after the others. In a hash table it is that of id 0, which marks empty slots. */
  private final int lastSlot;

  /** Null for direct indexing. */
  private final long @Nullable [] keys;

  /**
   * Indexes {@code edges}.
   *
   * @param slotsPerEdge the size of a hash table, above 2
   */
  VertexIndex(EdgeList edges, double slotsPerEdge) {
    LongAccumulator least = new LongAccumulator(Math::min, Long.MAX_VALUE);
    LongAccumulator greatest = new LongAccumulator(Math::max, Long.MIN_VALUE);
    ParallelScan.forEachRange(
        edges.size,
        (start, end) -> {
          accumulateRange(edges.sources, start, end, least, greatest);
          accumulateRange(edges.targets, start, end, least, greatest);
        });
    minId = least.get();
    long maxOffset = greatest.get() - minId;
    long maxDirectSlots = Math.min((long) MAX_DIRECT_SLOTS_PER_EDGE * edges.size, MAX_SLOT_COUNT);
    if (Long.compareUnsigned(maxOffset, maxDirectSlots) < 0) {
      lastSlot = (int) maxOffset + 1;
      keys = null;
      return;
    }
    lastSlot = Math.toIntExact((long) (slotsPerEdge * edges.size) + 1);
    long[] table = new long[lastSlot + 1];
    keys = table;
    ParallelScan.forEachRange(
        edges.size,
        (start, end) -> {
          for (int index = start; index < end; index++) {
            insertId(table, edges.sources[index]);
            insertId(table, edges.targets[index]);
          }
        });
  }

  private static void accumulateRange(
      long[] ids, int start, int end, LongAccumulator least, LongAccumulator greatest) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = start; index < end; index++) {
      min = Math.min(min, ids[index]);
      max = Math.max(max, ids[index]);
    }
    least.accumulate(min);
    greatest.accumulate(max);
  }

  int getSlotCount() {
    return lastSlot + 1;
  }

  /**
   * Stores the slots of {@code count} ids from {@code start} on at the same indexes of {@code
   * slots}.
   */
  void findSlots(long[] ids, int start, int count, int[] slots) {
    int end = start + count;
    if (keys == null) {
      for (int index = start; index < end; index++) {
        long offset = ids[index] - minId;
        slots[index] = offset >= 0 && offset < lastSlot ? (int) offset : lastSlot;
      }
      return;
    }
    // This loop has no branch that depends on the table, so its cache misses overlap.
    for (int index = start; index < end; index++) {
      int slot = getHomeSlot(ids[index]);
      long difference = keys[slot] ^ ids[index];
      slots[index] = slot ^ (int) ((difference | -difference) >> 63);
    }
    for (int index = start; index < end; index++) {
      if (slots[index] < 0) {
        slots[index] = probeSlots(keys, ids[index], ~slots[index]);
      }
    }
  }

  /** Fills {@code slots} with those of the first ids, on all cores, and returns it. */
  int[] listSlots(long[] ids, int[] slots) {
    ParallelScan.forEachRange(
        slots.length, (start, end) -> findSlots(ids, start, end - start, slots));
    return slots;
  }

  static long hashId(long id) {
    long hash = (id ^ (id >>> 32)) * 0xD6E8FEB86659FD93L;
    return (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
  }

  private int getHomeSlot(long id) {
    return id == 0 ? lastSlot : (int) (((hashId(id) >>> 32) * lastSlot) >>> 32);
  }

  /** Returns the first slot from {@code firstSlot} on that has {@code id} or is empty. */
  private int probeSlots(long[] table, long id, int firstSlot) {
    int slot = firstSlot;
    while (table[slot] != id && table[slot] != 0) {
      slot = slot + 1 == lastSlot ? 0 : slot + 1;
    }
    return slot;
  }

  private void insertId(long[] table, long id) {
    int slot = getHomeSlot(id);
    long previousId;
    do {
      slot = probeSlots(table, id, slot);
      previousId = table[slot] == id ? id : (long) KEYS.compareAndExchange(table, slot, 0L, id);
    } while (previousId != 0 && previousId != id);
  }
}
