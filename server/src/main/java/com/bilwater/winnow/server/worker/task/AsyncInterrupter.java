package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.runtime.NodeRuntime;

/**
 * Interrupts the creating thread without blocking the caller. {@link Thread#interrupt} closes the
 * channel that a thread is using, and waits until that thread's system call returns.
 */
final class AsyncInterrupter implements AutoCloseable {
  private final Thread thread = Thread.currentThread();
  private boolean closed;

  void requestInterrupt() {
    NodeRuntime.getCurrent().startThread("task-interrupter", this::interruptThread);
  }

  private synchronized void interruptThread() {
    if (!closed) {
      thread.interrupt();
    }
  }

  /** Keeps a late interrupt from reaching the thread's next task. */
  @Override
  public synchronized void close() {
    closed = true;
  }
}
