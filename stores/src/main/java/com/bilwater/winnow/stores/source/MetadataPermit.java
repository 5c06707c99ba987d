package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Limits the threads that analyze large metadata, such as a wide header or schema. That takes
 * several MiB of heap, which cannot be reserved before the file is read. Not thread-safe.
 *
 * <p>Any read can stall, so a holder must read only through {@link #wrapFile}.
 */
public final class MetadataPermit implements AutoCloseable {
  public static final int PERMIT_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 25, 1, 1024);

  private static final Semaphore PERMITS = new Semaphore(PERMIT_COUNT, true);
  private static final Set<Thread> WAITING_THREADS = ConcurrentHashMap.newKeySet();

  private boolean acquired;

  /** Returns a view of {@code file} that releases a held permit for the duration of each read. */
  public OpenFile wrapFile(OpenFile file) {
    return new OpenFile(file.file(), new ReleasingSource(file.source()), file.signature());
  }

  public static boolean isWaiting(Thread thread) {
    return WAITING_THREADS.contains(thread);
  }

  /** Waits for a permit, unless this instance already holds one. */
  public void ensureAcquired() {
    if (acquired) {
      return;
    }
    WAITING_THREADS.add(Thread.currentThread());
    try {
      PERMITS.acquire();
      acquired = true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new WinnowException(ErrorCode.CANCELLED, "The inspection was interrupted", e);
    } finally {
      WAITING_THREADS.remove(Thread.currentThread());
    }
  }

  @Override
  public void close() {
    releasePermit();
  }

  public void releasePermit() {
    if (acquired) {
      acquired = false;
      PERMITS.release();
    }
  }

  private final class ReleasingSource implements ByteSource {
    private final ByteSource source;

    ReleasingSource(ByteSource source) {
      this.source = source;
    }

    @Override
    public int readBytes(long position, ByteBuffer target) throws IOException {
      boolean wasAcquired = acquired;
      releasePermit();
      int byteCount = source.readBytes(position, target);
      if (wasAcquired) {
        ensureAcquired();
      }
      return byteCount;
    }

    @Override
    public void announceRanges(List<ByteRange> ranges) {
      source.announceRanges(ranges);
    }

    /** The owner of the wrapped file closes it. */
    @Override
    public void close() {}
  }
}
