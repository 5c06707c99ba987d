package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.system.CpuPriority;
import org.jspecify.annotations.Nullable;

/** What the {@link TaskScheduler} knows about a task that has its memory. Its lock guards this. */
final class RunningTask {
  private static final int MIN_BLOCKED_SAMPLES = 2;
  private static final long MAX_SHORT_TASK_NANOS = 200_000_000;

  /** A time slice, at 100 clock ticks per second. */
  private static final long MAX_NORMAL_PRIORITY_TICKS =
      PreemptionPolicy.TIME_SLICE_NANOS / 10_000_000;

  final CpuPriority.Demotion demotion = new CpuPriority.Demotion();
  final TaskScheduler.Task task;
  final TaskDemand demand;
  final long startNanos;
  volatile @Nullable ThreadStateProbe probe;
  int blockedSampleCount;

  /** Whether it leaves its core to tasks of a higher priority. */
  boolean yielding;

  boolean evicted;

  /** Its thread's CPU time when it first competed with another group, or -1. */
  private long contentionStartTicks = -1;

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

  /** Returns whether its normal CPU priority can take a core from a task of another group. */
  boolean isFavoredOver(RunningTask other) {
    return demand.isLatencyBound()
        && !demotion.isApplied()
        && getPriority() == other.getPriority()
        && demand.group().id() != other.demand.group().id();
  }

  /**
   * Gives its thread the low priority once it has computed for a time slice since the first call,
   * and returns whether it did.
   */
  boolean demoteAfterTimeSlice() {
    ThreadStateProbe currentProbe = probe;
    if (currentProbe == null) {
      return false;
    }
    long ticks = currentProbe.readCpuTicks();
    if (contentionStartTicks < 0) {
      contentionStartTicks = ticks;
    }
    int threadId =
        ticks - contentionStartTicks < MAX_NORMAL_PRIORITY_TICKS ? -1 : currentProbe.readThreadId();
    if (threadId > 0) {
      demotion.demoteThread(threadId);
    }
    return threadId > 0;
  }
}
