package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Bounds the heap of the values that requests hold while they wait for a commit or a client. */
final class RequestHeap {
  private static final long PERMIT_TIMEOUT_SECONDS = 20;

  private final int capacityKib;
  private final Semaphore freeKib;

  /** A value that is charged until {@link #close}. */
  record Reservation<T>(T value, Semaphore permits, int permitCount) implements AutoCloseable {
    @Override
    public void close() {
      permits.release(permitCount);
    }
  }

  RequestHeap(long capacityBytes) {
    capacityKib = Math.clamp(capacityBytes >> 10, 2, Integer.MAX_VALUE);
    freeKib = new Semaphore(capacityKib);
  }

  /**
   * Returns a value of {@code factory}. A value that does not fit is discarded during the wait, and
   * created again. The charge is at most 3/4 of the capacity, which leaves room for small values.
   */
  <T> Reservation<T> reserveValue(Supplier<T> factory, ToLongFunction<T> byteEstimator)
      throws IOException {
    List<T> holder = new ArrayList<>(List.of(factory.get()));
    int requiredKib =
        Math.clamp(byteEstimator.applyAsLong(holder.getFirst()) >> 10, 0, capacityKib / 4 * 3);
    if (freeKib.tryAcquire(requiredKib)) {
      return new Reservation<>(holder.getFirst(), freeKib, requiredKib);
    }
    // A local variable could keep the value reachable.
    holder.clear();
    acquirePermits(freeKib, requiredKib);
    try {
      return new Reservation<>(factory.get(), freeKib, requiredKib);
    } catch (RuntimeException e) {
      freeKib.release(requiredKib);
      throw e;
    }
  }

  /** Throws {@code CLUSTER_UNAVAILABLE} after a timeout, so that the client retries. */
  static void acquirePermits(Semaphore permits, int permitCount) throws IOException {
    try {
      if (!NodeRuntime.getCurrent()
          .tryAcquire(permits, permitCount, Duration.ofSeconds(PERMIT_TIMEOUT_SECONDS))) {
        throw new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE, "Too many large requests are in progress; retry later");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
