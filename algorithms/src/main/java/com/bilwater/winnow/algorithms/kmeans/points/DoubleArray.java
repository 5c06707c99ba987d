package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** An array of doubles in task memory, with undefined initial contents. */
public record DoubleArray(MemorySegment segment) {
  public static DoubleArray allocate(TaskMemory memory, String purpose, long length) {
    return new DoubleArray(memory.allocateBytes(purpose, length * Double.BYTES));
  }

  public double get(long index) {
    return segment.get(ValueLayout.JAVA_DOUBLE_UNALIGNED, index * Double.BYTES);
  }

  public void set(long index, double value) {
    segment.set(ValueLayout.JAVA_DOUBLE_UNALIGNED, index * Double.BYTES, value);
  }
}
