package com.bilwater.winnow.server.driver.cluster;

import java.util.ArrayDeque;
import java.util.Deque;

/** Counts the recent failures of workers. Those of one moment, as of a rack, count once. */
final class ChurnMeter {
  private static final long WINDOW_MILLIS = 60_000;
  private static final long MIN_GAP_MILLIS = 1_000;
  private static final int MIN_LOSS_COUNT = 2;

  /** Copying all output costs about as much as repeating the tasks of one in this many workers. */
  private static final int WORKERS_PER_LOSS = 10;

  private final Deque<Long> lossMillis = new ArrayDeque<>();

  void recordLoss(long nowMillis) {
    if (lossMillis.isEmpty() || nowMillis - lossMillis.getLast() >= MIN_GAP_MILLIS) {
      lossMillis.addLast(nowMillis);
    }
  }

  boolean isChurning(int workerCount, long nowMillis) {
    while (!lossMillis.isEmpty() && nowMillis - lossMillis.getFirst() > WINDOW_MILLIS) {
      lossMillis.removeFirst();
    }
    return lossMillis.size() >= Math.max(MIN_LOSS_COUNT, workerCount / WORKERS_PER_LOSS);
  }
}
