package com.bilwater.winnow.core.memory;

import com.bilwater.winnow.core.round.StackMemory;
import java.lang.foreign.MemorySegment;

/** A contiguous range of a {@link MemoryPool}. Its segments must not be used after it is closed. */
public final class MemoryReservation extends StackMemory implements AutoCloseable {
  private final MemoryPool pool;
  private final MemorySegment segment;

  private boolean closed;

  MemoryReservation(MemoryPool pool, MemorySegment segment) {
    super(segment);
    this.pool = pool;
    this.segment = segment;
  }

  @Override
  public MemorySegment allocateBytes(String purpose, long byteCount) {
    if (closed) {
      throw new IllegalStateException("Cannot allocate " + purpose + " in a closed reservation");
    }
    return super.allocateBytes(purpose, byteCount);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      pool.releaseSegment(segment);
    }
  }
}
