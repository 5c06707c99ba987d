package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The heap for large metadata, such as a wide header or schema. That takes several MiB, which
 * cannot be reserved before the file is read. Not thread-safe.
 *
 * <p>Any read can stall, so a holder must read only through {@link #wrapFile}.
 */
public final class MetadataPermit implements AutoCloseable {
  private static final long ANALYSIS_BYTES = 3 << 20;

  private static final Set<Thread> WAITING_THREADS = ConcurrentHashMap.newKeySet();

  private HeapAccount.@Nullable Reservation analysisHeap;
  private HeapAccount.@Nullable Reservation footerHeap;

  private final @Nullable LongConsumer footerCheck;

  public MetadataPermit() {
    footerCheck = null;
  }

  /** Passes the heap of a wide footer to {@code footerCheck}, for a caller that has reserved it. */
  public MetadataPermit(LongConsumer footerCheck) {
    this.footerCheck = footerCheck;
  }

  /** Returns a view of {@code file} that releases a held permit for the duration of each read. */
  public OpenFile wrapFile(OpenFile file) {
    return new OpenFile(file.file(), new ReleasingSource(file.source()), file.signature());
  }

  public static boolean isWaiting(Thread thread) {
    return WAITING_THREADS.contains(thread);
  }

  /** Waits for a permit, unless this instance already holds one. */
  public void ensureAcquired() {
    if (analysisHeap == null) {
      analysisHeap = reserveHeap(HeapUse.METADATA, ANALYSIS_BYTES);
    }
  }

  /**
   * Waits for the heap of a footer, which stays reserved across reads and until {@link #close}.
   * Later calls have no effect. The first must precede {@link #ensureAcquired}.
   */
  public void reserveFooter(long byteCount) {
    if (footerCheck != null) {
      footerCheck.accept(byteCount);
    } else if (footerHeap == null) {
      footerHeap = reserveHeap(HeapUse.FOOTERS, byteCount);
    }
  }

  private static HeapAccount.Reservation reserveHeap(HeapUse use, long byteCount) {
    WAITING_THREADS.add(Thread.currentThread());
    try {
      return HeapAccount.getInstance().reserveBytes(use, byteCount);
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
    if (footerHeap != null) {
      footerHeap.close();
      footerHeap = null;
    }
  }

  public void releasePermit() {
    if (analysisHeap != null) {
      analysisHeap.close();
      analysisHeap = null;
    }
  }

  private final class ReleasingSource implements ByteSource {
    private final ByteSource source;

    ReleasingSource(ByteSource source) {
      this.source = source;
    }

    @Override
    public int readBytes(long position, ByteBuffer target) throws IOException {
      boolean wasAcquired = analysisHeap != null;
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
