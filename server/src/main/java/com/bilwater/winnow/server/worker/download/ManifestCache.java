package com.bilwater.winnow.server.worker.download;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * The results whose row ranges this worker has recently served. A large download has hundreds of
 * ranges, and a busy leader would delay each one. Thread-safe.
 */
final class ManifestCache {
  /** Bounds how long a deleted result is served, and a repaired one is read at its old holders. */
  static final Duration LIFETIME = Duration.ofSeconds(5);

  private static final int MAX_ENTRY_COUNT = 4;

  private record Entry(FutureTask<CatalogMessage.PublishedResult> result, long startNanos) {}

  private final LongFunction<CatalogMessage.PublishedResult> loader;
  private final LongSupplier nanoClock;

  /** In order of their last use. Guarded by this object. */
  private final SequencedMap<Long, Entry> entriesByJobId = new LinkedHashMap<>();

  ManifestCache(LongFunction<CatalogMessage.PublishedResult> loader, LongSupplier nanoClock) {
    this.loader = loader;
    this.nanoClock = nanoClock;
  }

  /** Returns the job's result. Concurrent calls share one request, and a failure is not kept. */
  CatalogMessage.PublishedResult getResult(long jobId) {
    FutureTask<CatalogMessage.PublishedResult> result = findOrCreateEntry(jobId).result();
    // This does nothing if another thread has started it.
    result.run();
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, "The worker is stopping", e);
    }
  }

  private synchronized Entry findOrCreateEntry(long jobId) {
    long nowNanos = nanoClock.getAsLong();
    entriesByJobId
        .values()
        .removeIf(
            entry ->
                entry.result().state() == Future.State.FAILED
                    || nowNanos - entry.startNanos() >= LIFETIME.toNanos());
    Entry entry =
        Objects.requireNonNullElseGet(
            entriesByJobId.get(jobId),
            () -> new Entry(new FutureTask<>(() -> loader.apply(jobId)), nowNanos));
    entriesByJobId.putLast(jobId, entry);
    if (entriesByJobId.size() > MAX_ENTRY_COUNT) {
      entriesByJobId.pollFirstEntry();
    }
    return entry;
  }
}
