package com.bilwater.winnow.server.storage.replication;

/** The mean latency of copies and fsyncs, against which a slow one is judged. */
public final class StoreLatency {

  /** How long a worker gets no new copies after it was slower than its peers. */
  public static final long SLOW_WORKER_BACKOFF_MILLIS = 10_000;

  private static final long MIN_HEDGE_MILLIS = 1000;
  private static final long MIN_BYTES_PER_MILLI = 10_000;
  private static final int HEDGE_FACTOR = 4;
  private static final int AVERAGED_REQUEST_COUNT = 8;

  private double meanMillis;

  public void recordLatency(long latencyMillis) {
    meanMillis += (latencyMillis - meanMillis) / AVERAGED_REQUEST_COUNT;
  }

  /**
   * Returns the age at which a request for {@code byteCount} bytes is also sent to another worker.
   */
  public long getHedgeMillis(long byteCount) {
    return Math.max(
        MIN_HEDGE_MILLIS + byteCount / MIN_BYTES_PER_MILLI, (long) (HEDGE_FACTOR * meanMillis));
  }
}
