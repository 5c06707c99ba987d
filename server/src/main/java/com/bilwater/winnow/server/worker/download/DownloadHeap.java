package com.bilwater.winnow.server.worker.download;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that downloads take for the columns, blocks and row groups of their results. A
 * download that does not fit waits without its manifest. While a job waits for the heap of
 * downloads, only those start that need no reservation. Thread-safe.
 */
final class DownloadHeap {
  /** Each download may take this much without a reservation, so a small one never waits. */
  private static final long UNRESERVED_BYTES = 64 << 10;

  /** The size of a manifest is unknown until it has been decoded. */
  private static final int CAPACITY_BYTES_PER_LOOKUP = 1536 << 10;

  /** What a download without a slot keeps for its connection and one batch. */
  private static final long BUFFER_BYTES = 256 << 10;

  /** These downloads need no reservation for their buffers, so they are never refused. */
  private static final int UNRESERVED_BUFFER_COUNT = 4;

  private static final Duration SUSPENSION_POLL_INTERVAL = Duration.ofMillis(100);

  private static final int MANIFEST_COLUMN_BYTES = 64;
  private static final int CSV_COLUMN_BYTES = 128;
  private static final int PARQUET_COLUMN_BYTES = 576;
  private static final int BLOCK_BYTES = 64;
  private static final int SLICE_BYTES = 192;
  private static final int ROW_GROUP_BYTES = 80;

  private final HeapAccount heap;
  private final Semaphore unreservedBuffers = new Semaphore(UNRESERVED_BUFFER_COUNT);
  private final Semaphore lookupPermits;
  private final Duration timeout;

  /** A result, and the heap that has been reserved for its download. */
  static final class Reservation implements AutoCloseable {
    final CatalogMessage.PublishedResult result;
    private final HeapAccount.Reservation tableHeap;
    private final Runnable bufferRelease;

    private Reservation(
        CatalogMessage.PublishedResult result,
        HeapAccount.Reservation tableHeap,
        Runnable bufferRelease) {
      this.result = result;
      this.tableHeap = tableHeap;
      this.bufferRelease = bufferRelease;
    }

    @Override
    public void close() {
      tableHeap.close();
      bufferRelease.run();
    }
  }

  /** Has no reservation if {@code requiredBytes} are not free, or if that is 0 and no buffer is. */
  private record Lookup(@Nullable Reservation reservation, long requiredBytes) {}

  DownloadHeap(HeapAccount heap, Duration timeout) {
    this.heap = heap;
    lookupPermits =
        new Semaphore(
            (int) Math.ceilDiv(heap.getMaxBytes(HeapUse.DOWNLOADS), CAPACITY_BYTES_PER_LOOKUP),
            true);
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
   * Returns the result of {@code lookup} once its download fits, or null after the timeout or
   * without a buffer. One that exceeds the capacity takes all of it.
   */
  @Nullable Reservation reserveDownload(
      Supplier<CatalogMessage.PublishedResult> lookup,
      ToLongFunction<CatalogMessage.PublishedResult> byteEstimator)
      throws InterruptedException {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    long deadlineNanos = runtime.getTimeNanos() + timeout.toNanos();
    var request = heap.requestBytes(HeapUse.DOWNLOADS, 0);
    Reservation reservation = null;
    try {
      while (true) {
        var tableHeap =
            runtime.awaitResult(request, Duration.ofNanos(deadlineNanos - runtime.getTimeNanos()));
        if (!runtime.tryAcquire(
            lookupPermits, 1, Duration.ofNanos(deadlineNanos - runtime.getTimeNanos()))) {
          return null;
        }
        Lookup outcome;
        try {
          outcome = tryReserve(lookup, byteEstimator, tableHeap);
        } finally {
          lookupPermits.release();
        }
        if (outcome.requiredBytes() == 0) {
          reservation = outcome.reservation();
          return reservation;
        }
        heap.withdrawRequest(request);
        while (heap.areDownloadsSuspended()) {
          if (runtime.getTimeNanos() >= deadlineNanos) {
            return null;
          }
          runtime.sleep(SUSPENSION_POLL_INTERVAL);
        }
        request = heap.requestBytes(HeapUse.DOWNLOADS, outcome.requiredBytes());
      }
    } catch (ExecutionException | TimeoutException _) {
      return null;
    } finally {
      if (reservation == null) {
        heap.withdrawRequest(request);
      }
    }
  }

  /** Returns heap for a buffer that only makes a download faster, or null. */
  HeapAccount.@Nullable Reservation tryReserveOptionalBuffer(long byteCount) {
    return isContended() || byteCount > heap.getMaxBytes(HeapUse.OPTIONAL_DOWNLOAD_BUFFERS)
        ? null
        : heap.tryReserve(HeapUse.OPTIONAL_DOWNLOAD_BUFFERS, byteCount);
  }

  /** Closes {@code buffer} if a job or a download waits for heap, and returns whether. */
  boolean tryReleaseOptionalBuffer(HeapAccount.Reservation buffer) {
    boolean contended = isContended();
    if (contended) {
      buffer.close();
    }
    return contended;
  }

  private boolean isContended() {
    return heap.areDownloadsSuspended()
        || heap.hasWaiters(HeapUse.DOWNLOADS)
        || heap.hasWaiters(HeapUse.LOADING_DRIVERS)
        || heap.hasWaiters(HeapUse.RECOVERED_DRIVERS);
  }

  /** A waiting thread's frame would retain the manifest, so it is a local of this method alone. */
  private Lookup tryReserve(
      Supplier<CatalogMessage.PublishedResult> lookup,
      ToLongFunction<CatalogMessage.PublishedResult> byteEstimator,
      HeapAccount.Reservation tableHeap) {
    CatalogMessage.PublishedResult result = lookup.get();
    long requiredBytes = byteEstimator.applyAsLong(result) - UNRESERVED_BYTES;
    boolean suspended = heap.areDownloadsSuspended();
    if ((suspended && requiredBytes > 0) || !tableHeap.tryGrowTo(requiredBytes)) {
      return new Lookup(null, requiredBytes);
    }
    if (unreservedBuffers.tryAcquire()) {
      return new Lookup(new Reservation(result, tableHeap, unreservedBuffers::release), 0);
    }
    HeapAccount.Reservation bufferHeap =
        suspended ? null : heap.tryReserve(HeapUse.DOWNLOAD_BUFFERS, BUFFER_BYTES);
    return new Lookup(
        bufferHeap == null ? null : new Reservation(result, tableHeap, bufferHeap::close), 0);
  }
}
