package baseline;

import java.util.Arrays;

/** Open-addressing hash table that maps 64-bit vertex ids to dense indexes in insertion order. */
final class VertexIndex {
  /**
   * Each slot holds a dense index plus one; 0 marks an empty slot. The load factor is at most 1/2.
   */
  private int[] slots = new int[2048];

  private long[] ids = new long[1024];
  private int size;

  int size() {
    return size;
  }

  long getId(int index) {
    return ids[index];
  }

  boolean contains(long id) {
    return slots[findSlot(id)] != 0;
  }

  /** Returns the dense index of {@code id}, assigning the next index if {@code id} is absent. */
  int addVertex(long id) {
    int slot = findSlot(id);
    if (slots[slot] == 0) {
      if (size == ids.length) {
        growTable();
        slot = findSlot(id);
      }
      ids[size] = id;
      slots[slot] = ++size;
    }
    return slots[slot] - 1;
  }

  private int findSlot(long id) {
    int mask = slots.length - 1;
    int slot = (int) ((id * 0x9e3779b97f4a7c15L) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && ids[slots[slot] - 1] != id) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growTable() {
    ids = Arrays.copyOf(ids, 2 * ids.length);
    slots = new int[2 * slots.length];
    for (int index = 0; index < size; index++) {
      slots[findSlot(ids[index])] = index + 1;
    }
  }
}
