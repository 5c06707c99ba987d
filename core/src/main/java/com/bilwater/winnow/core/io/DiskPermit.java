package com.bilwater.winnow.core.io;

import com.bilwater.winnow.runtime.NodeLocal;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Allows one system call that may block on a disk. Such a call occupies the carrier of a virtual
 * thread, so the permits leave carriers free for other work while a disk hangs. Platform threads
 * never wait. A thread holds at most one permit.
 */
public final class DiskPermit implements AutoCloseable {
  private static final int FREE_CARRIER_COUNT = 2;
  private static final long TIMEOUT_SECONDS = 10;
  private static final NodeLocal<Semaphore> PERMITS =
      new NodeLocal<>(
          () ->
              new Semaphore(
                  Math.max(
                      1,
                      Integer.getInteger(
                              "jdk.virtualThreadScheduler.parallelism",
                              Runtime.getRuntime().availableProcessors())
                          - FREE_CARRIER_COUNT),
                  true));
  private static final NodeLocal<Set<DiskPermit>> HELD_PERMITS =
      new NodeLocal<>(ConcurrentHashMap::newKeySet);

  private DiskPermit() {}

  /** Waits a bounded time for a permit, which the same thread must close. */
  public static DiskPermit acquirePermit() throws InterruptedIOException {
    try {
      if (NodeRuntime.getCurrent().isVirtualThread()
          && !NodeRuntime.getCurrent()
              .tryAcquire(PERMITS.getValue(), 1, Duration.ofSeconds(TIMEOUT_SECONDS))) {
        throw new InterruptedIOException(
            "Earlier disk accesses have been blocked for " + TIMEOUT_SECONDS + " s");
      }
      DiskPermit permit = new DiskPermit();
      HELD_PERMITS.getValue().add(permit);
      return permit;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for earlier disk accesses");
    }
  }

  /** Returns the permits of the calls in progress that wait for nothing but a disk. */
  public static Set<DiskPermit> listHeldPermits() {
    return Set.copyOf(HELD_PERMITS.getValue());
  }

  @Override
  public void close() {
    HELD_PERMITS.getValue().remove(this);
    if (NodeRuntime.getCurrent().isVirtualThread()) {
      PERMITS.getValue().release();
    }
  }
}
