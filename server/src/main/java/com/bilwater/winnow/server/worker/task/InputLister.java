package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputPattern;
import com.bilwater.winnow.formats.source.InputStore;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Runs one worker's listing tasks, and bounds the heap that they take together. The drivers of all
 * workers may request a listing at once, so one beyond {@link InputPattern#SMALL_LISTING_BYTES}
 * needs a permit. A smaller one never waits, and one that hangs gives up its permit.
 */
final class InputLister {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  private final InputStore store;
  private final Duration stallTimeout;
  private final Semaphore permits;

  InputLister(InputStore store, long heapBytes) {
    this(store, heapBytes, STALL_TIMEOUT);
  }

  /** Creates a lister for which a listing hangs once it uses no CPU for {@code stallTimeout}. */
  InputLister(InputStore store, long heapBytes, Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
    this.store = store;
    permits = new Semaphore(InputPattern.getMaxConcurrentListings(heapBytes), true);
  }

  /** Returns an encoded {@link FileListing}. An interrupt ends the wait for a permit. */
  byte[] listInput(TaskWork.ListInput work) {

    long smallBytes = Math.min(work.maxListingBytes(), InputPattern.SMALL_LISTING_BYTES);
    try {
      // Without a permit, so that a store that hangs does not block the listings of other stores.
      return encodeListing(work, smallBytes);
    } catch (WinnowException failure) {
      if (failure.getCode() != ErrorCode.INPUT_LIMIT_EXCEEDED
          || smallBytes == work.maxListingBytes()) {
        throw failure;
      }
    }
    try {
      permits.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new WinnowException(AttemptContext.CANCELLATION);
    }
    ThreadStateProbe probe = new ThreadStateProbe();
    Thread watchdog = Thread.startVirtualThread(() -> releasePermitOnStall(probe));
    try {
      return encodeListing(work, work.maxListingBytes());
    } finally {
      watchdog.interrupt();
    }
  }

  /** Releases a permit when the probed thread has stalled, or when this one is interrupted. */
  private void releasePermitOnStall(ThreadStateProbe probe) {
    try (probe) {
      long ticks;
      do {
        ticks = probe.readCpuTicks();
        Thread.sleep(stallTimeout);
      } while (ticks < 0 || probe.readCpuTicks() != ticks || probe.isRunnable());
    } catch (InterruptedException _) {
      // The listing has ended.
    } finally {
      permits.release();
    }
  }

  private byte[] encodeListing(TaskWork.ListInput work, long maxListingBytes) {
    return RecordCodec.encode(
        FileListing.class,
        FileListing.compressFiles(
            store.listFiles(work.location(), maxListingBytes, work.markerRequired())));
  }
}
