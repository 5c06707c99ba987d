package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** An array of longs in task memory, initially 0. */
public record LongArray(MemorySegment segment) {
  public static LongArray allocate(TaskMemory memory, String purpose, long length) {
    return new LongArray(memory.allocateBytes(purpose, length * Long.BYTES).fill((byte) 0));
  }

  public long get(long index) {
    return segment.get(ValueLayout.JAVA_LONG_UNALIGNED, index * Long.BYTES);
  }

  public void set(long index, long value) {
    segment.set(ValueLayout.JAVA_LONG_UNALIGNED, index * Long.BYTES, value);
  }
}
