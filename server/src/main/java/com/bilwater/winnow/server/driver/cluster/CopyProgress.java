package com.bilwater.winnow.server.driver.cluster;

/** Whether the copies to one degraded worker still succeed, so that a commit may wait for them. */
public final class CopyProgress {
  /** A copy that fails after this long without a successful one marks the worker as stalled. */
  private static final long MAX_UNSUCCESSFUL_MILLIS = 10_000;

  private static final long STALL_BACKOFF_MILLIS = 300_000;

  /** The time of the first request since the last success or stall, or -1. */
  private long firstRequestMillis = -1;

  private long stalledUntilMillis = Long.MIN_VALUE;

  CopyProgress() {}

  public void recordRequest(long nowMillis) {
    if (firstRequestMillis < 0) {
      firstRequestMillis = nowMillis;
    }
  }

  public void recordReply(boolean stored, long nowMillis) {
    if (stored) {
      firstRequestMillis = -1;
      stalledUntilMillis = Long.MIN_VALUE;
    } else if (firstRequestMillis >= 0
        && nowMillis - firstRequestMillis >= MAX_UNSUCCESSFUL_MILLIS) {
      firstRequestMillis = -1;
      stalledUntilMillis = nowMillis + STALL_BACKOFF_MILLIS;
    }
  }

  boolean isStalled(long nowMillis) {
    return nowMillis < stalledUntilMillis;
  }
}
