package com.bilwater.winnow.server.driver.cluster;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Counts the recent failures of workers. Those of one moment, as of a rack, count once, or on a
 * large cluster for a small share of the threshold.
 */
final class ChurnMeter {
  private static final long WINDOW_MILLIS = 60_000;
  private static final long MIN_GAP_MILLIS = 1_000;
  private static final int MIN_LOSS_COUNT = 2;

  /** Failures in half of a window's moments can reach the threshold of any cluster. */
  private static final int MAX_REQUIRED_MOMENT_COUNT = 30;

  /** Copying all output costs about as much as repeating the tasks of one in this many workers. */
  private static final int WORKERS_PER_LOSS = 10;

  private record Moment(long startMillis, int lossCount) {}

  private final Deque<Moment> moments = new ArrayDeque<>();

  void recordLoss(long nowMillis) {
    if (moments.isEmpty() || nowMillis - moments.getLast().startMillis() >= MIN_GAP_MILLIS) {
      moments.addLast(new Moment(nowMillis, 1));
    } else {
      Moment last = moments.removeLast();
      moments.addLast(new Moment(last.startMillis(), last.lossCount() + 1));
    }
  }

  boolean isChurning(int workerCount, long nowMillis) {
    while (!moments.isEmpty() && nowMillis - moments.getFirst().startMillis() > WINDOW_MILLIS) {
      moments.removeFirst();
    }
    int threshold = Math.max(MIN_LOSS_COUNT, workerCount / WORKERS_PER_LOSS);
    int maxMomentCount = Math.ceilDiv(threshold, MAX_REQUIRED_MOMENT_COUNT);
    int lossCount = 0;
    for (Moment moment : moments) {
      lossCount += Math.min(moment.lossCount(), maxMomentCount);
    }
    return lossCount >= threshold;
  }
}
