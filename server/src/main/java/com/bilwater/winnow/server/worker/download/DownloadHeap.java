package com.bilwater.winnow.server.worker.download;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that downloads take for the columns, blocks and row groups of their results. A
 * download that does not fit waits without its manifest. Thread-safe.
 */
final class DownloadHeap {
  /** Each download may take this much without a reservation, so a small one never waits. */
  private static final long UNRESERVED_BYTES = 64 << 10;

  /** The size of a manifest is unknown until it has been decoded. */
  private static final int CAPACITY_KIB_PER_LOOKUP = 1536;

  private static final int MANIFEST_COLUMN_BYTES = 64;
  private static final int CSV_COLUMN_BYTES = 128;
  private static final int PARQUET_COLUMN_BYTES = 576;
  private static final int BLOCK_BYTES = 64;
  private static final int SLICE_BYTES = 192;
  private static final int ROW_GROUP_BYTES = 80;

  private final int capacityKib;
  private final Semaphore freeKib;
  private final Semaphore lookupPermits;
  private final Duration timeout;

  /** A result, and the heap that has been reserved for its download. */
  final class Reservation implements AutoCloseable {
    final CatalogMessage.PublishedResult result;
    private final int reservedKib;

    private Reservation(CatalogMessage.PublishedResult result, int reservedKib) {
      this.result = result;
      this.reservedKib = reservedKib;
    }

    @Override
    public void close() {
      freeKib.release(reservedKib);
    }
  }

  private record Lookup(@Nullable Reservation reservation, int requiredKib) {}

  DownloadHeap(long capacityBytes, Duration timeout) {
    capacityKib = Math.clamp(capacityBytes >> 10, 1, Integer.MAX_VALUE);
    freeKib = new Semaphore(capacityKib);
    lookupPermits = new Semaphore(Math.ceilDiv(capacityKib, CAPACITY_KIB_PER_LOOKUP), true);
    this.timeout = timeout;
  }

  /** Returns the heap of a download of {@code table}, apart from its connection and one batch. */
  static long estimateBytes(
      ResultManifest manifest, ResultManifest.Table table, ResultFormat format) {
    long byteCount = (long) BLOCK_BYTES * manifest.blocks().size();
    for (ResultManifest.Table listed : manifest.tables()) {
      byteCount += (long) SLICE_BYTES * listed.slices().size();
      for (Column column : listed.columns()) {
        // The header has each name again.
        byteCount += MANIFEST_COLUMN_BYTES + 3L * column.name().length();
      }
    }
    long columnCount = table.columns().size();
    if (format == ResultFormat.CSV) {
      return byteCount + CSV_COLUMN_BYTES * columnCount;
    }
    long rowGroupCount = (table.csvBytes() + Long.BYTES * columnCount * table.recordCount()) >> 20;
    return byteCount
        + PARQUET_COLUMN_BYTES * columnCount
        + rowGroupCount * (ROW_GROUP_BYTES + columnCount);
  }

  /**
   * Returns the result of {@code lookup} once its download fits, or null after the timeout. One
   * that exceeds the capacity takes all of it.
   */
  @Nullable Reservation reserveDownload(
      Supplier<CatalogMessage.PublishedResult> lookup,
      ToLongFunction<CatalogMessage.PublishedResult> byteEstimator)
      throws InterruptedException {
    long deadlineNanos = NodeRuntime.getCurrent().getTimeNanos() + timeout.toNanos();
    int heldKib = 0;
    try {
      while (acquirePermits(lookupPermits, 1, deadlineNanos)) {
        Lookup outcome;
        try {
          outcome = tryReserve(lookup, byteEstimator, heldKib);
        } finally {
          lookupPermits.release();
        }
        if (outcome.reservation() != null) {
          heldKib = 0;
          return outcome.reservation();
        }
        int requiredKib = outcome.requiredKib();
        freeKib.release(heldKib);
        heldKib = 0;
        if (!acquirePermits(freeKib, requiredKib, deadlineNanos)) {
          break;
        }
        heldKib = requiredKib;
      }
      return null;
    } finally {
      freeKib.release(heldKib);
    }
  }

  /** A waiting thread's frame would retain the manifest, so it is a local of this method alone. */
  private Lookup tryReserve(
      Supplier<CatalogMessage.PublishedResult> lookup,
      ToLongFunction<CatalogMessage.PublishedResult> byteEstimator,
      int heldKib) {
    CatalogMessage.PublishedResult result = lookup.get();
    long excessBytes = byteEstimator.applyAsLong(result) - UNRESERVED_BYTES;
    int requiredKib = Math.clamp(excessBytes >> 10, heldKib, capacityKib);
    boolean reserved = freeKib.tryAcquire(requiredKib - heldKib);
    return new Lookup(reserved ? new Reservation(result, requiredKib) : null, requiredKib);
  }

  private static boolean acquirePermits(Semaphore permits, int permitCount, long deadlineNanos)
      throws InterruptedException {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    return runtime.tryAcquire(
        permits, permitCount, Duration.ofNanos(deadlineNanos - runtime.getTimeNanos()));
  }
}
