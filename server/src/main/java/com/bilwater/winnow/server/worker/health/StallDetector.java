package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.runtime.NodeRuntime;

/**
 * Measures the fraction of recent time in which this process could not run at all. It samples
 * rarely until a wake-up is late, because each one costs an idle worker about 0.06 ms.
 */
final class StallDetector implements AutoCloseable {
  private static final long SHORT_INTERVAL_NANOS = 20_000_000;

  /** The mean. It varies, because a CPU quota stalls a process at a fixed period. */
  private static final long LONG_INTERVAL_NANOS = 200_000_000;

  private static final int SHORT_SAMPLE_COUNT = 10;

  /** Above the delays of an ordinary run queue and of minor garbage collections. */
  private static final long MIN_STALL_NANOS = 40_000_000;

  private static final double DECAY_NANOS = 700e6;

  /** A sleep of the sampling thread, and the running time before it. */
  private record Sleep(long startNanos, long durationNanos, long runningNanos) {
    long getRunningNanos(long nowNanos) {
      return runningNanos + Math.clamp(nowNanos - startNanos, 0, durationNanos + MIN_STALL_NANOS);
    }
  }

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final Runnable onSlow;
  private final Thread thread;
  private volatile double stalledFraction;
  private volatile Sleep sleep = new Sleep(runtime.getTimeNanos(), SHORT_INTERVAL_NANOS, 0);

  /** Starts a detector that calls {@code onSlow} whenever {@link #isSlow} becomes true. */
  StallDetector(Runnable onSlow) {
    this.onSlow = onSlow;
    thread = runtime.startServiceThread("stall-detector", this::measureStalls);
  }

  /** Returns a clock that stops during a stall, such as a pause or a long collection. */
  long getRunningMillis() {
    return sleep.getRunningNanos(runtime.getTimeNanos()) / 1_000_000;
  }

  /** Returns whether the process was stalled for most of the last second or so. */
  boolean isSlow() {
    return stalledFraction > 0.5;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void measureStalls() {
    int shortSampleCount = 0;
    while (!Thread.currentThread().isInterrupted()) {
      Sleep current = sleep;
      runtime.parkNanos(current.durationNanos());
      long nowNanos = runtime.getTimeNanos();
      long elapsedNanos = nowNanos - current.startNanos();
      boolean stalled = elapsedNanos - current.durationNanos() > MIN_STALL_NANOS;
      shortSampleCount = stalled ? SHORT_SAMPLE_COUNT : Math.max(0, shortSampleCount - 1);
      long durationNanos =
          shortSampleCount > 0
              ? SHORT_INTERVAL_NANOS
              : runtime.getRandom().nextLong(LONG_INTERVAL_NANOS / 2, LONG_INTERVAL_NANOS * 3 / 2);
      sleep = new Sleep(nowNanos, durationNanos, current.getRunningNanos(nowNanos));
      boolean wasSlow = isSlow();
      double sample = stalled ? 1 : 0;
      stalledFraction = sample + (stalledFraction - sample) * Math.exp(-elapsedNanos / DECAY_NANOS);
      if (isSlow() && !wasSlow) {
        onSlow.run();
      }
    }
  }
}
