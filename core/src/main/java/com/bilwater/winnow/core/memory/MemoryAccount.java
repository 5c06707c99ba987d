package com.bilwater.winnow.core.memory;

import java.util.concurrent.atomic.AtomicLong;

/** A limit on the heap bytes of one purpose. The class is thread-safe and never blocks. */
public final class MemoryAccount {
  private final String name;
  private final long maxBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryAccount(String name, long maxBytes) {
    this.name = name;
    this.maxBytes = maxBytes;
  }

  /** Reserves {@code byteCount} bytes, unless that exceeds the limit. */
  public boolean tryReserve(long byteCount) {
    long previousBytes;
    do {
      previousBytes = reservedBytes.get();
      if (byteCount > maxBytes - previousBytes) {
        return false;
      }
    } while (!reservedBytes.compareAndSet(previousBytes, previousBytes + byteCount));
    return true;
  }

  /** Returns bytes that {@link #tryReserve} of this account has granted. */
  public void releaseBytes(long byteCount) {
    long remainingBytes = reservedBytes.addAndGet(-byteCount);
    if (remainingBytes < 0) {
      reservedBytes.addAndGet(byteCount);
      throw new IllegalStateException(
          "Cannot release %d bytes of account %s, which has %d reserved"
              .formatted(byteCount, name, remainingBytes + byteCount));
    }
  }

  public long getMaxBytes() {
    return maxBytes;
  }
}
