package com.bilwater.winnow.runtime;

import java.util.concurrent.locks.ReentrantLock;

/**
 * Replaces {@code synchronized} around code that waits or accesses a file or a socket, which the
 * simulation cannot schedule inside a monitor: {@code try (var _ = lock.acquireLock()) {...}}.
 */
public final class ScopedLock extends ReentrantLock implements AutoCloseable {
  private static final long serialVersionUID = 1L;

  /** Waits for the lock, and returns it for a try-with-resources statement. */
  public ScopedLock acquireLock() {
    lock();
    return this;
  }

  /** Releases one hold of the lock. */
  @Override
  public void close() {
    unlock();
  }
}
