package com.bilwater.winnow.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Remembers which workers recently failed or delayed a download. Thread-safe. */
final class WorkerRanking {
  private static final long PENALTY_NANOS = Duration.ofSeconds(30).toNanos();

  private final Map<String, Long> failureNanosByUrl = new ConcurrentHashMap<>();

  void recordFailure(String workerUrl) {
    failureNanosByUrl.put(workerUrl, System.nanoTime());
  }

  /** Returns the first worker without a recent failure, or else the one whose failure is oldest. */
  Optional<String> selectWorker(Stream<String> workerUrls) {
    long nowNanos = System.nanoTime();
    failureNanosByUrl.values().removeIf(nanos -> nowNanos - nanos > PENALTY_NANOS);
    return workerUrls.min(
        Comparator.comparingLong(
            url -> failureNanosByUrl.getOrDefault(url, nowNanos - 2 * PENALTY_NANOS) - nowNanos));
  }
}
