package com.bilwater.winnow.core.round;

import java.lang.foreign.MemorySegment;

/** A task's off-heap reservation, allocated as a stack. Not thread-safe. */
public interface TaskMemory {
  /** The alignment of allocations; each size is rounded up to a multiple of it. */
  int ALIGNMENT_BYTES = 64;

  /** Returns the bytes that an allocation of {@code byteCount} takes. */
  static long alignSize(long byteCount) {
    return Math.addExact(byteCount, ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
  }

  /**
   * Allocates {@code byteCount} bytes with undefined contents.
   *
   * @throws IllegalStateException if the reservation is exceeded, which is a planning defect
   */
  MemorySegment allocateBytes(String purpose, long byteCount);

  long getAvailableBytes();

  /** Returns the top of the stack, for {@link #releaseTo}. */
  long getAllocatedBytes();

  /**
   * Frees everything allocated since {@link #getAllocatedBytes} returned {@code allocatedBytes}.
   */
  void releaseTo(long allocatedBytes);
}
