package com.bilwater.winnow.simulation.scheduler;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The threads that wait for a change of one simulated object. Timers may signal it. */
public final class WaitQueue {
  private final List<Thread> threads = new ArrayList<>(1);

  /** Waits until {@code condition} holds; returns false early after an interrupt. */
  public boolean waitUntil(BooleanSupplier condition) {
    Thread thread = Thread.currentThread();
    while (!thread.isInterrupted() && !condition.getAsBoolean()) {
      threads.add(thread);
      LockSupport.park(this);
      threads.remove(thread);
    }
    return !thread.isInterrupted();
  }

  public void signalThreads() {
    threads.forEach(LockSupport::unpark);
  }
}
