package com.bilwater.winnow.client;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Limits the total retry rate of concurrent requests while no coordinator leads.
 *
 * <p>A batch has a request in progress for each job. Unlimited, their retries and TLS handshakes
 * compete with the election and the log replay of restarted coordinators. See
 * journal/power-loss.md.
 */
final class RetryRateLimiter {
  private final long intervalNanos;
  private final long maxDelayNanos;
  private long nextRetryNanos = System.nanoTime();
  private CountDownLatch leaderFound = new CountDownLatch(1);

  /** Permits one retry per {@code interval}, and delays none by more than {@code maxDelay}. */
  RetryRateLimiter(Duration interval, Duration maxDelay) {
    intervalNanos = interval.toNanos();
    maxDelayNanos = maxDelay.toNanos();
  }

  /** Blocks until the caller may retry, or until the next {@link #releaseWaiters}. */
  void awaitPermit() throws InterruptedException {
    long delayNanos;
    CountDownLatch release;
    synchronized (this) {
      long nowNanos = System.nanoTime();
      delayNanos = Math.clamp(nextRetryNanos - nowNanos, 0, maxDelayNanos);
      nextRetryNanos = nowNanos + delayNanos + intervalNanos;
      release = leaderFound;
    }
    var _ = release.await(delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Ends all current delays, because a response has shown that there is a leader. */
  synchronized void releaseWaiters() {
    leaderFound.countDown();
    leaderFound = new CountDownLatch(1);
    nextRetryNanos = System.nanoTime();
  }
}
