package com.bilwater.winnow.server.worker.download;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.worker.result.TableRows;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one download. It acquires a slot when it reads, can lose that slot while it writes
 * to its client, and then resumes each reader at its next row.
 */
final class DownloadSession implements DownloadSlots.Holder, AutoCloseable {
  static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(20);

  private final long jobId;
  private final TableRows rows;
  private final DownloadLimits limits;
  private final DownloadSlots slots;
  private final StorageService storage;

  /** The download's thread holds it except while it writes to its client. */
  private final ReentrantLock lock = new ReentrantLock();

  private @Nullable Lease lease;

  /** What exists only while the download has a slot. */
  private static final class Lease {
    final MemorySegment buffer;
    final ReadSession reads;
    final Map<RecordReader, RecordReader> storageReaders = new HashMap<>();
    @Nullable RecordBatch batch;
    @Nullable ResultWriter formatter;

    Lease(MemorySegment buffer, ReadSession reads) {
      this.buffer = buffer;
      this.reads = reads;
    }
  }

  /** Only the calling thread may use the session, except for {@link #tryPreemption}. */
  DownloadSession(
      long jobId,
      TableRows rows,
      DownloadLimits limits,
      DownloadSlots slots,
      StorageService storage) {
    this.jobId = jobId;
    this.rows = rows;
    this.limits = limits;
    this.slots = slots;
    this.storage = storage;
    lock.lock();
  }

  @Override
  public long getJobId() {
    return jobId;
  }

  /**
   * Opens a row range with one of {@code readerCount} equal shares of the slot.
   *
   * @param readerCount 1 or 2
   */
  RecordReader openRows(long firstRow, long rowCount, int readerIndex, int readerCount) {
    return new RecordReader() {
      private long batchRow = firstRow;
      private long nextRow = firstRow;

      @Override
      public boolean readBatch(RecordBatch batch) {
        long remainingRowCount = firstRow + rowCount - nextRow;
        batchRow = nextRow;
        if (remainingRowCount == 0) {
          batch.setRowCount(0);
          return false;
        }
        Lease current = acquireLease();
        long shareBytes = current.buffer.byteSize() / readerCount;
        // Of the four buffers in a download's share, the other two hold decoded rows.
        RecordReader reader =
            current.storageReaders.computeIfAbsent(
                this,
                _ ->
                    current.reads.openRuns(
                        rows.selectRows(nextRow, remainingRowCount, 0),
                        current.buffer.asSlice(readerIndex * shareBytes, shareBytes),
                        2 * limits.bufferRecords() / readerCount));
        boolean hasBatch = reader.readBatch(batch);
        nextRow += batch.getRowCount();
        return hasBatch;
      }

      @Override
      public long getBatchOffset() {
        return batchRow;
      }

      @Override
      public void close() {
        RecordReader reader = lease == null ? null : lease.storageReaders.remove(this);
        if (reader != null) {
          reader.close();
        }
      }
    };
  }

  /**
   * Returns a batch from {@code factory}, which a preempted download does not keep. It is valid
   * until the next write to the client.
   */
  RecordBatch acquireBatch(Supplier<RecordBatch> factory) {
    Lease current = acquireLease();
    if (current.batch == null) {
      current.batch = factory.get();
    }
    return current.batch;
  }

  /**
   * Writes and flushes {@code batch} with a writer from {@code factory}, whose scratch arrays a
   * preempted download does not keep. The writer's stream must not be the client's.
   */
  void formatBatch(RecordBatch batch, Supplier<ResultWriter> factory) {
    Lease current = acquireLease();
    if (current.formatter == null) {
      current.formatter = factory.get();
    }
    current.formatter.writeBatch(batch);
    current.formatter.finish();
  }

  /** Returns a stream during whose writes to {@code body} the download can be preempted. */
  OutputStream createPreemptibleStream(OutputStream body) {
    return new FilterOutputStream(body) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        lock.unlock();
        try {
          out.write(bytes, offset, length);
        } finally {
          lock.lock();
        }
      }

      // The end of the exchange flushes the body, after the slot has been released.
      @Override
      public void flush() {}
    };
  }

  @Override
  public boolean tryPreemption() {
    if (!lock.tryLock()) {
      return false;
    }
    close();
    return true;
  }

  @Override
  public void close() {
    try {
      if (lease != null) {
        lease.reads.close();
        lease = null;
        slots.releaseSlot(this);
      }
    } finally {
      lock.unlock();
    }
  }

  private Lease acquireLease() {
    if (lease == null) {
      MemorySegment buffer;
      try {
        buffer = slots.acquireSlot(this, limits.maxDownloadCount(), QUEUE_TIMEOUT);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, "The worker is stopping", e);
      }
      if (buffer == null) {
        throw createBusyFailure();
      }
      lease = new Lease(buffer, storage.openReadSession(jobId, DownloadSession::yieldCarrier));
    }
    return lease;
  }

  static WinnowException createBusyFailure() {
    return new WinnowException(
        ErrorCode.CLUSTER_UNAVAILABLE, "The worker is busy with other downloads; retry");
  }

  /** Formatting is CPU-bound, and virtual threads are not preempted. */
  @SuppressWarnings("ThreadPriorityCheck")
  private static void yieldCarrier() {
    if (Thread.currentThread().isInterrupted()) {
      throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, "The download was interrupted");
    }
    Thread.yield();
  }
}
