package com.bilwater.winnow.core.round;

import java.lang.foreign.MemorySegment;
import java.util.Objects;

/** Allocates a segment, whose start is aligned, as a stack. */
public class StackMemory implements TaskMemory {
  private final MemorySegment segment;
  private long allocatedBytes;
  private long peakAllocatedBytes;

  public StackMemory(MemorySegment segment) {
    this.segment = segment;
  }

  @Override
  public MemorySegment allocateBytes(String purpose, long byteCount) {
    if (byteCount > getAvailableBytes()) {
      throw new IllegalStateException(
          "Allocation of %d bytes for %s exceeds the %d bytes left in a reservation of %d"
              .formatted(byteCount, purpose, getAvailableBytes(), segment.byteSize()));
    }
    MemorySegment allocation = segment.asSlice(allocatedBytes, byteCount);
    allocatedBytes += TaskMemory.alignSize(byteCount);
    peakAllocatedBytes = Math.max(peakAllocatedBytes, allocatedBytes);
    return allocation;
  }

  @Override
  public long getAvailableBytes() {
    return segment.byteSize() - allocatedBytes;
  }

  @Override
  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  public long getPeakAllocatedBytes() {
    return peakAllocatedBytes;
  }

  @Override
  public void releaseTo(long allocatedBytes) {
    this.allocatedBytes = Objects.checkIndex(allocatedBytes, this.allocatedBytes + 1);
  }
}
