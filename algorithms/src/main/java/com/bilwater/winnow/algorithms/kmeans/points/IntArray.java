package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** An array of ints in task memory, with undefined initial contents. */
public record IntArray(MemorySegment segment) {
  public static IntArray allocate(TaskMemory memory, String purpose, long length) {
    return new IntArray(memory.allocateBytes(purpose, length * Integer.BYTES));
  }

  public int get(long index) {
    return segment.get(ValueLayout.JAVA_INT_UNALIGNED, index * Integer.BYTES);
  }

  public void set(long index, int value) {
    segment.set(ValueLayout.JAVA_INT_UNALIGNED, index * Integer.BYTES, value);
  }
}
