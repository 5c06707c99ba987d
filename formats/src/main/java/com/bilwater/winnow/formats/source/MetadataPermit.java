package com.bilwater.winnow.formats.source;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Limits the threads that analyze large metadata, such as a wide header or schema. That takes
 * several MiB of heap, which cannot be reserved before the file is read. Not thread-safe.
 *
 * <p>A holder may read its file, and a stalled S3 read lasts for all its retries. So S3 objects
 * have permits of their own.
 */
public final class MetadataPermit implements AutoCloseable {
  public static final int PERMIT_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 25, 1, 1024);

  private static final Semaphore FILE_PERMITS = new Semaphore(PERMIT_COUNT, true);
  private static final Semaphore S3_PERMITS = new Semaphore(PERMIT_COUNT, true);
  private static final Set<Thread> WAITING_THREADS = ConcurrentHashMap.newKeySet();

  private final Semaphore permits;
  private boolean acquired;

  public MetadataPermit(String location) {
    permits = location.startsWith(S3Location.SCHEME) ? S3_PERMITS : FILE_PERMITS;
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
      permits.acquire();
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
      permits.release();
    }
  }
}
