package com.bilwater.winnow.server.worker.task;

import java.util.function.IntSupplier;

/** Tells whether tasks have recently kept a worker's cores busy. Thread-safe. */
final class SaturationMeter {
  private static final long MIN_SAMPLE_INTERVAL_MILLIS = 20;
  private static final double AVERAGING_MILLIS = 300;
  private static final double SATURATED_SHARE = 0.6;

  private final int coreCount;
  private final IntSupplier busyCoreCount;
  private long sampleMillis = Long.MIN_VALUE / 2;
  private double busyShare;

  SaturationMeter(int coreCount, IntSupplier busyCoreCount) {
    this.coreCount = coreCount;
    this.busyCoreCount = busyCoreCount;
  }

  /** Takes a sample, whose weight grows with the time since the previous one. */
  synchronized boolean isSaturated(long nowMillis) {
    long elapsedMillis = nowMillis - sampleMillis;
    if (elapsedMillis >= MIN_SAMPLE_INTERVAL_MILLIS) {
      sampleMillis = nowMillis;
      double share = Math.min(1, (double) busyCoreCount.getAsInt() / coreCount);
      busyShare = share + (busyShare - share) * Math.exp(-elapsedMillis / AVERAGING_MILLIS);
    }
    return busyShare > SATURATED_SHARE;
  }
}
