package com.bilwater.winnow.runtime;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread per process that closes sockets whose deadline has passed. It wakes at the earliest
 * deadline and at least once per second, so a timeout of a second or more costs no thread wake-up.
 */
final class DeadlineWatchdog {

  private static final long MAX_SLEEP_NANOS = 1_000_000_000L;

  static final DeadlineWatchdog INSTANCE = new DeadlineWatchdog();

  private final Set<TcpSocket> sockets = ConcurrentHashMap.newKeySet();
  private volatile long nextScanNanos = StreamSocket.NO_DEADLINE;
  private final Thread thread =
      SystemRuntime.INSTANCE.startServiceThread("transport-watchdog", this::enforceDeadlines);

  private DeadlineWatchdog() {}

  void watchSocket(TcpSocket socket, long deadlineNanos) {
    sockets.add(socket);
    if (deadlineNanos < nextScanNanos) {
      LockSupport.unpark(thread);
    }
  }

  void unwatchSocket(TcpSocket socket) {
    sockets.remove(socket);
  }

  private void enforceDeadlines() {
    while (true) {
      // A deadline that is set during the scan is below this value, so it causes another scan.
      nextScanNanos = StreamSocket.NO_DEADLINE;
      long nowNanos = SystemRuntime.INSTANCE.getTimeNanos();
      long earliestNanos = nowNanos + MAX_SLEEP_NANOS;
      for (TcpSocket socket : sockets) {
        long deadlineNanos = socket.getDeadlineNanos();
        if (deadlineNanos <= nowNanos) {
          socket.expireDeadline();
        } else {
          earliestNanos = Math.min(earliestNanos, deadlineNanos);
        }
      }
      nextScanNanos = earliestNanos;
      LockSupport.parkNanos(earliestNanos - SystemRuntime.INSTANCE.getTimeNanos());
    }
  }
}
