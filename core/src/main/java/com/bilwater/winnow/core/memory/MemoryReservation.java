package com.bilwater.winnow.core.memory;

import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.util.Objects;

/** A contiguous range of a {@link MemoryPool}. Its segments must not be used after it is closed. */
public final class MemoryReservation implements TaskMemory, AutoCloseable {
  private final MemoryPool pool;
  private final MemorySegment segment;
  private long allocatedBytes;
  private long peakAllocatedBytes;
  private boolean closed;

  MemoryReservation(MemoryPool pool, MemorySegment segment) {
    this.pool = pool;
    this.segment = segment;
  }

  @Override
  public MemorySegment allocateBytes(String purpose, long byteCount) {
    if (closed) {
      throw new IllegalStateException("Cannot allocate " + purpose + " in a closed reservation");
    }
    if (byteCount > getAvailableBytes()) {
      throw new IllegalStateException(
          "Allocation of %d bytes for %s exceeds the %d bytes left in a reservation of %d"
              .formatted(byteCount, purpose, getAvailableBytes(), segment.byteSize()));
    }
    MemorySegment allocation = segment.asSlice(allocatedBytes, byteCount);
    allocatedBytes += MemoryPool.alignSize(byteCount);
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

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      pool.releaseSegment(segment);
    }
  }
}
