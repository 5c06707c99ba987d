package com.bilwater.winnow.core.io;

import java.io.InterruptedIOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Allows one system call that may block on a disk. Such a call occupies the carrier of a virtual
 * thread, so the permits leave carriers free for other work while a disk hangs. Platform threads
 * never wait. A thread holds at most one permit.
 */
public final class DiskPermit implements AutoCloseable {
  private static final int FREE_CARRIER_COUNT = 2;
  private static final long TIMEOUT_SECONDS = 10;
  private static final Semaphore PERMITS =
      new Semaphore(
          Math.max(
              1,
              Integer.getInteger(
                      "jdk.virtualThreadScheduler.parallelism",
                      Runtime.getRuntime().availableProcessors())
                  - FREE_CARRIER_COUNT),
          true);
  private static final Set<DiskPermit> HELD_PERMITS = ConcurrentHashMap.newKeySet();

  private DiskPermit() {}

  /** Waits a bounded time for a permit, which the same thread must close. */
  public static DiskPermit acquirePermit() throws InterruptedIOException {
    try {
      if (Thread.currentThread().isVirtual()
          && !PERMITS.tryAcquire(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new InterruptedIOException(
            "Earlier disk accesses have been blocked for " + TIMEOUT_SECONDS + " s");
      }
      DiskPermit permit = new DiskPermit();
      HELD_PERMITS.add(permit);
      return permit;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for earlier disk accesses");
    }
  }

  /** Acquires a permit for a call in which a platform thread may also wait for a socket. */
  public static DiskPermit acquireTransferPermit() throws InterruptedIOException {
    DiskPermit permit = acquirePermit();
    if (!Thread.currentThread().isVirtual()) {
      HELD_PERMITS.remove(permit);
    }
    return permit;
  }

  /** Returns the permits of the calls in progress that wait for nothing but a disk. */
  public static Set<DiskPermit> listHeldPermits() {
    return Set.copyOf(HELD_PERMITS);
  }

  @Override
  public void close() {
    HELD_PERMITS.remove(this);
    if (Thread.currentThread().isVirtual()) {
      PERMITS.release();
    }
  }
}
