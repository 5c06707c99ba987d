package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.NativeMemory;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** At most a fixed number of equal native buffers, allocated on first use and never freed. */
public final class BufferPool {
  private static final Duration ACQUIRE_TIMEOUT = Duration.ofSeconds(60);

  /** Shared by the process, so that a worker reuses the buffers of its warm-up. */
  private static final Map<Integer, Deque<MemorySegment>> FREE_BUFFERS_BY_SIZE =
      new ConcurrentHashMap<>();

  private final int bufferBytes;
  private final Semaphore permits;
  private final Deque<MemorySegment> freeBuffers;

  /** A buffer that its holder returns to the pool by closing it, once. */
  public record Buffer(BufferPool pool, MemorySegment segment) implements AutoCloseable {
    @Override
    public void close() {
      pool.freeBuffers.addFirst(segment);
      pool.permits.release();
    }
  }

  public BufferPool(int bufferBytes, int maxBufferCount) {
    this.bufferBytes = bufferBytes;
    freeBuffers =
        FREE_BUFFERS_BY_SIZE.computeIfAbsent(bufferBytes, _ -> new ConcurrentLinkedDeque<>());
    permits = new Semaphore(maxBufferCount, true);
  }

  /** Waits a bounded time for a buffer. */
  public Buffer acquireBuffer() {
    try {
      if (!NodeRuntime.getCurrent().tryAcquire(permits, 1, ACQUIRE_TIMEOUT)) {
        throw new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "No storage buffer of %d bytes became free within %d s; the worker is overloaded"
                .formatted(bufferBytes, ACQUIRE_TIMEOUT.toSeconds()));
      }
    } catch (InterruptedException e) {
      throw Waits.createCancellation(e);
    }
    return takeBuffer();
  }

  /** Returns a buffer, or null if all are in use. */
  public @Nullable Buffer tryAcquireBuffer() {
    return permits.tryAcquire() ? takeBuffer() : null;
  }

  private Buffer takeBuffer() {
    MemorySegment segment = freeBuffers.pollFirst();
    return new Buffer(this, segment == null ? NativeMemory.allocateBuffer(bufferBytes) : segment);
  }
}
