package com.bilwater.winnow.core.memory;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A limit on the heap bytes of one purpose. A child also charges its parent, so children may have
 * limits whose sum exceeds the parent's. The class is thread-safe and never blocks.
 */
public final class MemoryAccount {
  private final @Nullable MemoryAccount parent;
  private final String name;
  private final long maxBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  /** Creates an account without a parent. */
  public MemoryAccount(String name, long maxBytes) {
    this(null, name, maxBytes);
  }

  private MemoryAccount(@Nullable MemoryAccount parent, String name, long maxBytes) {
    this.parent = parent;
    this.name = name;
    this.maxBytes = maxBytes;
  }

  /** Returns an account whose reservations also count against this one. */
  public MemoryAccount createChild(String childName, long maxChildBytes) {
    return new MemoryAccount(this, name + "/" + childName, maxChildBytes);
  }

  /** Reserves {@code byteCount} bytes, unless that exceeds the limit here or in an ancestor. */
  public boolean tryReserve(long byteCount) {
    long previousBytes;
    do {
      previousBytes = reservedBytes.get();
      if (byteCount > maxBytes - previousBytes) {
        return false;
      }
    } while (!reservedBytes.compareAndSet(previousBytes, previousBytes + byteCount));
    if (parent != null && !parent.tryReserve(byteCount)) {
      reservedBytes.addAndGet(-byteCount);
      return false;
    }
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
    if (parent != null) {
      parent.releaseBytes(byteCount);
    }
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  public long getMaxBytes() {
    return maxBytes;
  }
}
