package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Bounds the heap of the values that requests hold while they wait for a commit or a client. */
final class RequestHeap {
  private static final long PERMIT_TIMEOUT_SECONDS = 20;
  private static final long MIN_CHARGED_BYTES = 1 << 10;

  private final HeapAccount heap;
  private final HeapUse use;

  /** A value that is charged until {@link #close}. */
  record Reservation<T>(T value, HeapAccount.Reservation bytes) implements AutoCloseable {
    @Override
    public void close() {
      bytes.close();
    }
  }

  RequestHeap(HeapUse use) {
    this(HeapAccount.getInstance(), use);
  }

  RequestHeap(HeapAccount heap, HeapUse use) {
    this.heap = heap;
    this.use = use;
  }

  /**
   * Returns a value of {@code factory}. A value that does not fit is discarded during the wait, and
   * created again. The charge is at most 3/4 of the limit, which leaves room for small values.
   */
  <T> Reservation<T> reserveValue(Supplier<T> factory, ToLongFunction<T> byteEstimator)
      throws IOException {
    List<T> holder = new ArrayList<>(List.of(factory.get()));
    long byteCount =
        Math.min(
            byteEstimator.applyAsLong(holder.getFirst()) & -MIN_CHARGED_BYTES,
            heap.getMaxBytes(use) / 4 * 3);
    HeapAccount.Reservation bytes = heap.tryReserve(use, byteCount);
    if (bytes != null) {
      return new Reservation<>(holder.getFirst(), bytes);
    }
    // A local variable could keep the value reachable.
    holder.clear();
    bytes = reserveBytes(byteCount);
    try {
      return new Reservation<>(factory.get(), bytes);
    } catch (RuntimeException e) {
      bytes.close();
      throw e;
    }
  }

  /** Throws {@code CLUSTER_UNAVAILABLE} after a timeout, so that the client retries. */
  HeapAccount.Reservation reserveBytes(long byteCount) throws IOException {
    var request = heap.requestBytes(use, byteCount);
    try {
      return NodeRuntime.getCurrent()
          .awaitResult(request, Duration.ofSeconds(PERMIT_TIMEOUT_SECONDS));
    } catch (ExecutionException | TimeoutException _) {
      heap.withdrawRequest(request);
      throw createBusyFailure();
    } catch (InterruptedException _) {
      heap.withdrawRequest(request);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static WinnowException createBusyFailure() {
    return new WinnowException(
        ErrorCode.CLUSTER_UNAVAILABLE, "Too many large requests are in progress; retry later");
  }

  /** Throws {@code CLUSTER_UNAVAILABLE} after a timeout, so that the client retries. */
  static void acquirePermits(Semaphore permits, int permitCount) throws IOException {
    try {
      if (!NodeRuntime.getCurrent()
          .tryAcquire(permits, permitCount, Duration.ofSeconds(PERMIT_TIMEOUT_SECONDS))) {
        throw createBusyFailure();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
