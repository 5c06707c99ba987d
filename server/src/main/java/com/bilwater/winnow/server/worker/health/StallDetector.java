package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.util.concurrent.atomic.AtomicLong;

/** Measures the fraction of recent time in which this process could not run at all. */
final class StallDetector implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_NANOS = 20_000_000;

  /** Above the delays of an ordinary run queue and of minor garbage collections. */
  private static final long MIN_STALL_NANOS = 40_000_000;

  private static final double DECAY_NANOS = 700e6;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private volatile double stalledFraction;
  private final AtomicLong runningNanos = new AtomicLong();
  private final Thread thread = runtime.startThread("stall-detector", this::measureStalls);

  /** Returns a coarse clock that stops during a stall, such as a pause or a long collection. */
  long getRunningMillis() {
    return runningNanos.get() / 1_000_000;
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
    long previousNanos = runtime.getTimeNanos();
    double fraction = 0;
    while (!Thread.currentThread().isInterrupted()) {
      runtime.parkNanos(SAMPLE_INTERVAL_NANOS);
      long elapsedNanos = runtime.getTimeNanos() - previousNanos;
      previousNanos += elapsedNanos;
      runningNanos.addAndGet(Math.min(elapsedNanos, SAMPLE_INTERVAL_NANOS + MIN_STALL_NANOS));
      double sample = elapsedNanos - SAMPLE_INTERVAL_NANOS > MIN_STALL_NANOS ? 1 : 0;
      fraction = sample + (fraction - sample) * Math.exp(-elapsedNanos / DECAY_NANOS);
      stalledFraction = fraction;
    }
  }
}
