package com.bilwater.winnow.protocol.transport;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread per process that aborts sockets whose deadline has passed. It wakes at the earliest
 * deadline and at least once per second, so a timeout of a second or more costs no thread wake-up.
 */
final class DeadlineWatchdog {
  static final long NO_DEADLINE = Long.MAX_VALUE;
  private static final long MAX_SLEEP_NANOS = 1_000_000_000L;
  private static final long ORIGIN_NANOS = System.nanoTime();
  static final DeadlineWatchdog INSTANCE = new DeadlineWatchdog();

  private final Set<SocketStream> streams = ConcurrentHashMap.newKeySet();
  private volatile long nextScanNanos = NO_DEADLINE;
  private final Thread thread =
      Thread.ofPlatform().daemon().name("transport-watchdog").start(this::enforceDeadlines);

  private DeadlineWatchdog() {}

  static long getTimeNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  void watchStream(SocketStream stream, long deadlineNanos) {
    streams.add(stream);
    if (deadlineNanos < nextScanNanos) {
      LockSupport.unpark(thread);
    }
  }

  void unwatchStream(SocketStream stream) {
    streams.remove(stream);
  }

  private void enforceDeadlines() {
    while (true) {
      // A deadline that is set during the scan is below this value, so it causes another scan.
      nextScanNanos = NO_DEADLINE;
      long nowNanos = getTimeNanos();
      long earliestNanos = nowNanos + MAX_SLEEP_NANOS;
      for (SocketStream stream : streams) {
        long deadlineNanos = stream.getDeadlineNanos();
        if (deadlineNanos <= nowNanos) {
          stream.abort(TransportException.Kind.TIMEOUT);
        } else {
          earliestNanos = Math.min(earliestNanos, deadlineNanos);
        }
      }
      nextScanNanos = earliestNanos;
      LockSupport.parkNanos(earliestNanos - getTimeNanos());
    }
  }
}
