package com.bilwater.winnow.server.worker.task;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A bounded set of direct buffers for {@link IsolatedSource}, allocated on first use. They belong
 * to the worker's reserve and not to task memory. Thread-safe.
 */
final class ReadBufferPool {
  static final int BUFFER_BYTES = 512 << 10;

  private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();
  private int unallocatedCount;

  ReadBufferPool(int maxBufferCount) {
    unallocatedCount = maxBufferCount;
  }

  /** Returns null if all buffers are in use. */
  synchronized @Nullable ByteBuffer tryAcquireBuffer() {
    if (freeBuffers.isEmpty() && unallocatedCount > 0) {
      unallocatedCount--;
      return ByteBuffer.allocateDirect(BUFFER_BYTES);
    }
    return freeBuffers.poll();
  }

  /** Takes back a buffer to which no read can write any more. */
  synchronized void releaseBuffer(ByteBuffer buffer) {
    freeBuffers.push(buffer);
  }
}
