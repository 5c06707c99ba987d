package com.bilwater.winnow.server.worker.task;

import org.jspecify.annotations.Nullable;

/** What the {@link TaskScheduler} knows about a task that has its memory. Its lock guards this. */
final class RunningTask {
  private static final int MIN_BLOCKED_SAMPLES = 2;
  private static final long MAX_SHORT_TASK_NANOS = 200_000_000;

  final TaskScheduler.Task task;
  final TaskDemand demand;
  final long startNanos;
  volatile @Nullable ThreadStateProbe probe;
  int blockedSampleCount;

  /** Whether it leaves its core to tasks of a higher priority. */
  boolean yielding;

  boolean evicted;

  RunningTask(TaskScheduler.Task task, TaskDemand demand, long startNanos) {
    this.task = task;
    this.demand = demand;
    this.startNanos = startNanos;
  }

  int getPriority() {
    return demand.group().priority();
  }

  /** Returns whether it still has a slot for short tasks. */
  boolean isShort(long nowNanos) {
    return demand.expectedShort() && nowNanos - startNanos < MAX_SHORT_TASK_NANOS;
  }

  /** Returns whether it was blocked in consecutive samples, and so occupies no core. */
  boolean isBlocked() {
    return blockedSampleCount >= MIN_BLOCKED_SAMPLES;
  }

  /** Samples its thread, and returns whether a further sample must confirm that it is blocked. */
  boolean sampleThread() {
    ThreadStateProbe currentProbe = probe;
    // A task that yields sleeps, but would use a core.
    boolean blocked = !yielding && currentProbe != null && !currentProbe.isRunnable();
    blockedSampleCount = blocked ? blockedSampleCount + 1 : 0;
    return blocked && !isBlocked();
  }
}
