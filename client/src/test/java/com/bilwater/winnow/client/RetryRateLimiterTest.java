package com.bilwater.winnow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RetryRateLimiterTest {
  private static final Duration ONE_DAY = Duration.ofDays(1);

  @Test
  void delaysAllButTheFirstRetryUntilRelease() throws Exception {
    RetryRateLimiter limiter = new RetryRateLimiter(ONE_DAY, ONE_DAY);
    for (int outageIndex = 0; outageIndex < 2; outageIndex++) {
      limiter.awaitPermit();
      List<FutureTask<Boolean>> retries = List.of(startRetry(limiter), startRetry(limiter));
      assertThat(retries).noneMatch(FutureTask::isDone);
      limiter.releaseWaiters();
      for (FutureTask<Boolean> retry : retries) {
        assertThat(retry.get()).isTrue();
      }
    }
  }

  @Test
  void permitsRetryAfterMaxDelayWithoutRelease() throws Exception {
    RetryRateLimiter limiter = new RetryRateLimiter(ONE_DAY, Duration.ofMillis(1));
    limiter.awaitPermit();
    assertThat(startRetry(limiter).get()).isTrue();
  }

  /** Returns once the retry is blocked in {@code limiter} or has its permit. */
  private static FutureTask<Boolean> startRetry(RetryRateLimiter limiter)
      throws InterruptedException {
    FutureTask<Boolean> retry =
        new FutureTask<>(
            () -> {
              limiter.awaitPermit();
              return true;
            });
    Thread thread = Thread.ofPlatform().daemon().start(retry);
    while (!retry.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return retry;
  }
}
