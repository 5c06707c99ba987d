package com.bilwater.winnow.client.download;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Spreads a client's requests over the workers that have not recently failed or been slow.
 * Thread-safe.
 */
final class WorkerRanking {
  private static final long PENALTY_NANOS = Duration.ofSeconds(10).toNanos();

  private final Map<String, Long> failureNanosByUrl = new HashMap<>();
  private final Map<String, Integer> requestCountsByUrl = new HashMap<>();

  /** Selects the worker with the fewest open requests, if possible without a recent failure. */
  synchronized String startRequest(List<String> workerUrls) {
    failureNanosByUrl.values().removeIf(nanos -> System.nanoTime() - nanos > PENALTY_NANOS);
    String workerUrl =
        Collections.min(
            workerUrls,
            Comparator.<String, Boolean>comparing(failureNanosByUrl::containsKey)
                .thenComparingInt(url -> requestCountsByUrl.getOrDefault(url, 0)));
    requestCountsByUrl.merge(workerUrl, 1, Integer::sum);
    return workerUrl;
  }

  synchronized void finishRequest(String workerUrl) {
    requestCountsByUrl.merge(workerUrl, -1, Integer::sum);
  }

  synchronized void recordFailure(String workerUrl) {
    failureNanosByUrl.put(workerUrl, System.nanoTime());
  }
}
