package com.bilwater.winnow.client.download;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.util.Objects;
import java.util.Queue;

/**
 * A reusable buffer for one row range. Such buffers outlive young collections, so without reuse a
 * download would allocate its whole size in the old generation.
 */
final class PartBuffer extends ByteArrayOutputStream {
  private final Queue<PartBuffer> pool;

  private PartBuffer(Queue<PartBuffer> pool, int capacity) {
    super(capacity);
    this.pool = pool;
  }

  /**
   * Returns an empty buffer from {@code pool}, or a new one that {@link #releaseBuffer} adds to it.
   */
  static PartBuffer acquireBuffer(Queue<PartBuffer> pool, int capacity) {
    return Objects.requireNonNullElseGet(pool.poll(), () -> new PartBuffer(pool, capacity));
  }

  /** Returns the contents without copying them. */
  InputStream openStream() {
    return new ByteArrayInputStream(buf, 0, count);
  }

  void releaseBuffer() {
    reset();
    pool.add(this);
  }
}
