package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/** The 16-bit values of dense ids, which miss the cache less often than a {@link VertexTable}. */
final class NarrowVertexTable implements VertexValues {
  static final int MAX_VALUE = Character.MAX_VALUE;

  private final MemorySegment values;
  private final long minId;

  NarrowVertexTable(TaskMemory memory, VertexDomain domain) {
    values = memory.allocateBytes("narrow vertex table", domain.getIdCount() * Character.BYTES);
    values.fill((byte) 0);
    minId = domain.minId();
  }

  @Override
  public VertexValues createView() {
    return this;
  }

  @Override
  public void findValues(long[] ids, int count, int[] slots, int[] target) {
    VertexTable.subtractMinId(minId, ids, count, slots);
    getValues(slots, count, target);
  }

  @Override
  public int getValue(int slot) {
    return values.get(JAVA_CHAR_UNALIGNED, (long) slot * Character.BYTES);
  }

  @Override
  public void setValue(int slot, int value) {
    values.set(JAVA_CHAR_UNALIGNED, (long) slot * Character.BYTES, (char) value);
  }

  private void getValues(int[] slots, int count, int[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = getValue(slots[index]);
    }
  }
}
