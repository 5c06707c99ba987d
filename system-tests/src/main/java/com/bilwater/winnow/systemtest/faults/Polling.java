package com.bilwater.winnow.systemtest.faults;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;

/** Waits for what the cluster does in the background. */
final class Polling {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final long INTERVAL_MILLIS = 100;

  private Polling() {}

  /** Throws unless {@code condition} holds within {@link #TIMEOUT}. */
  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    if (!waitUntilEmpty(() -> condition.call() ? List.of() : List.of(description)).isEmpty()) {
      throw new TimeoutException("Timed out waiting until " + description);
    }
  }

  /**
   * Calls {@code check} until it finds no problem; after {@link #TIMEOUT}, returns the problems.
   */
  static List<String> waitUntilEmpty(Callable<List<String>> check) throws Exception {
    long startNanos = System.nanoTime();
    while (true) {
      List<String> problems = check.call();
      if (problems.isEmpty() || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        return problems;
      }
      Thread.sleep(INTERVAL_MILLIS);
    }
  }
}
