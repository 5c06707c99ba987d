package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.stores.local.LocalInputStore;
import com.bilwater.winnow.stores.s3.S3Location;
import com.bilwater.winnow.stores.source.InputStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls to input file systems on platform threads of its own. Nothing ends a call to a
 * hung mount, so its caller abandons it and fails with {@code INPUT_UNRESPONSIVE}. A call must
 * therefore not use task memory. S3 calls have timeouts, and run on their caller's thread.
 */
public final class InputCallExecutor implements AutoCloseable {
  private static final int MIN_READ_BUFFER_BYTES = 512 << 10;
  private static final int MAX_READ_BUFFER_BYTES = 4 << 20;

  /** The read buffers are in the worker's reserve, which grows with its heap. */
  private static final int HEAP_BYTES_PER_READ_BUFFER_BYTE = 20;

  /** The calls of requests that may run beside those of the tasks. */
  private static final int REQUEST_CALL_COUNT = 8;

  private static final int MAX_TASKS_PER_CORE = 5;
  private static final int POLLS_PER_SHORT_TIMEOUT = 5;
  private static final int LONG_TIMEOUT_FACTOR = 6;
  private static final ScopedValue<ThreadStateProbe> THREAD_PROBE = ScopedValue.newInstance();

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final Duration shortTimeout;
  private final Semaphore permits;
  private final ExecutorService threads;
  private final BlockedInputCalls blockedCalls = new BlockedInputCalls();
  private final BufferPool readBuffers;

  public InputCallExecutor(int coreCount, long heapBytes) {
    this(coreCount, heapBytes, Duration.ofSeconds(5));
  }

  InputCallExecutor(int coreCount, long heapBytes, Duration shortTimeout) {
    this.shortTimeout = shortTimeout;
    // A worker runs up to two loads per core. One without a buffer reads through the page cache.
    long poolBytes = heapBytes / HEAP_BYTES_PER_READ_BUFFER_BYTE;
    int bufferCount =
        Math.clamp(
            poolBytes / IsolatedSource.MIN_PREFETCHING_BUFFER_BYTES,
            coreCount + 1,
            2 * (coreCount + 1));
    long bufferBytes = Long.highestOneBit(poolBytes / bufferCount);
    readBuffers =
        new BufferPool(
            Math.clamp(bufferBytes, MIN_READ_BUFFER_BYTES, MAX_READ_BUFFER_BYTES), bufferCount);
    permits = new Semaphore(MAX_TASKS_PER_CORE * coreCount + REQUEST_CALL_COUNT, true);
    ThreadFactory factory = runtime.createThreadFactory("input-");
    threads =
        runtime.createCachedPool(
            action ->
                factory.newThread(
                    () -> {
                      try (ThreadStateProbe probe = new ThreadStateProbe()) {
                        ScopedValue.where(THREAD_PROBE, probe).run(action);
                      }
                    }),
            Duration.ofMinutes(1));
  }

  BufferPool getReadBuffers() {
    return readBuffers;
  }

  static boolean isLocal(String location) {
    return !location.startsWith(S3Location.SCHEME);
  }

  /** Runs a call for the request of another node, with the short timeout. */
  public <T> T runCall(String location, Supplier<T> call) {
    return runCall(location, () -> true, call);
  }

  <T> T runCall(String location, BooleanSupplier urgent, Supplier<T> call) {
    return runCall(new CallTarget(location), urgent, call, null);
  }

  /**
   * Returns the result of {@code call}, unless it stalls or {@code target} is known to hang.
   *
   * @param urgent whether the short timeout applies, as it does after an interrupt
   * @param cleanup runs on an input thread if the call is rejected, or returns after its timeout
   */
  <T> T runCall(
      CallTarget target, BooleanSupplier urgent, Supplier<T> call, @Nullable Runnable cleanup) {
    return isLocal(target.getLocation())
        ? startCall(target, urgent, call, cleanup).get()
        : call.get();
  }

  /**
   * Starts a call to a local file, and returns the rest of {@link #runCall}, which the caller must
   * run exactly once.
   */
  <T> Supplier<T> startCall(
      CallTarget target, BooleanSupplier urgent, Supplier<T> call, @Nullable Runnable cleanup) {
    String location = target.getLocation();
    BiConsumer<Path, Path> linkListener =
        (requestedPath, resolvedPath) -> {
          target.recordResolution(requestedPath, resolvedPath);
          if (blockedCalls.isRejected(target, runtime.getTimeNanos())) {
            throw createUnresponsive(location);
          }
        };
    AtomicReference<@Nullable ThreadStateProbe> probe = new AtomicReference<>();
    AtomicLong lookupCount = new AtomicLong();
    CompletableFuture<T> result;
    permits.acquireUninterruptibly();
    try {
      if (blockedCalls.isRejected(target, runtime.getTimeNanos())) {
        throw abandonCall(location, CompletableFuture.completedFuture(location), cleanup);
      }
      result =
          CompletableFuture.supplyAsync(
              () -> {
                probe.set(THREAD_PROBE.get());
                return ScopedValue.where(FileLookup.LOOKUP_COUNT, lookupCount)
                    .where(LocalInputStore.LINK_LISTENER, linkListener)
                    .call(call::get);
              },
              threads);
    } catch (RuntimeException | Error e) {
      permits.release();
      throw e;
    }
    return () -> {
      try {
        if (!awaitCall(result, probe, lookupCount, urgent)) {
          BlockedInputCalls.Call blocked = blockedCalls.addCall(target, runtime.getTimeNanos());
          throw abandonCall(
              location, result.whenComplete((_, _) -> blockedCalls.removeCall(blocked)), cleanup);
        }
      } finally {
        permits.release();
      }
      try {
        return result.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    };
  }

  private WinnowException abandonCall(
      String location, CompletableFuture<?> result, @Nullable Runnable cleanup) {
    if (cleanup != null) {
      var _ = result.whenCompleteAsync((_, _) -> cleanup.run(), threads);
    }
    return createUnresponsive(location);
  }

  private static WinnowException createUnresponsive(String location) {
    return new WinnowException(
        ErrorCode.INPUT_UNRESPONSIVE,
        "The file system of %s does not respond; check its mount".formatted(location));
  }

  /**
   * Returns false if the call's thread has used no CPU time and begun no lookup for the timeout.
   */
  private boolean awaitCall(
      CompletableFuture<?> result,
      AtomicReference<@Nullable ThreadStateProbe> probe,
      AtomicLong lookupCount,
      BooleanSupplier urgent) {
    boolean interrupted = false;
    long lastTicks = -1;
    long lastLookupCount = 0;
    boolean polled = false;
    int stalledPollCount = 0;
    try {
      while (true) {
        try {
          var _ = runtime.awaitResult(result, shortTimeout.dividedBy(POLLS_PER_SHORT_TIMEOUT));
          return true;
        } catch (ExecutionException _) {
          return true;
        } catch (InterruptedException _) {
          interrupted = true;
        } catch (TimeoutException _) {
          ThreadStateProbe thread = probe.get();
          long ticks = thread == null ? -1 : thread.readCpuTicks();
          long currentLookupCount = lookupCount.get();
          boolean stalled =
              thread != null
                  && currentLookupCount == lastLookupCount
                  && ticks == lastTicks
                  && (ticks < 0 || !thread.isRunnable());
          stalledPollCount = stalled ? stalledPollCount + 1 : 0;
          // The lookups before the first poll may only have led to a hung mount.
          if (polled && currentLookupCount != lastLookupCount) {
            InputStore.PROGRESS_LISTENER.orElse(() -> {}).run();
          }
          polled = true;
          lastTicks = ticks;
          lastLookupCount = currentLookupCount;
          if (stalledPollCount >= POLLS_PER_SHORT_TIMEOUT * LONG_TIMEOUT_FACTOR
              || (stalledPollCount >= POLLS_PER_SHORT_TIMEOUT
                  && (interrupted || urgent.getAsBoolean()))) {
            return result.isDone();
          }
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Interrupts no thread, because interrupting a blocked read blocks too. */
  @Override
  public void close() {
    threads.shutdown();
  }
}
