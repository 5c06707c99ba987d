package com.bilwater.winnow.server.worker.result;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.result.CsvWriter;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ScopedLock;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.server.worker.result.DigestCheckpoints.Checkpoint;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Computes the SHA-256 of a table's CSV form on several threads.
 *
 * <p>The table is cut into row ranges. Each thread reads one, from a different holder than its
 * neighbors, formats it into its own buffer, and hashes that when all earlier ranges are hashed.
 * Only SHA-256 is sequential, and the result does not depend on the ranges or the thread count.
 */
public final class TableDigester {
  private static final int READ_BUFFER_BYTES = 1 << 20;
  private static final int TEXT_BUFFER_BYTES = 3 << 20;
  private static final int THREAD_MEMORY_BYTES = READ_BUFFER_BYTES + TEXT_BUFFER_BYTES;

  /** Typical values take under 10 bytes, so such a range fits the text buffer. */
  private static final int MAX_RANGE_VALUE_COUNT = TEXT_BUFFER_BYTES / 16;

  /** A smaller range would spend more time on requests than on formatting. */
  private static final int MIN_RANGE_ROW_COUNT = 32 << 10;

  /** More threads would wait for SHA-256. */
  private static final int MAX_THREAD_COUNT = 12;

  private final List<Column> columns;
  private final ScopedLock lock = new ScopedLock();
  private final Condition progressMade = lock.newCondition();
  private final TableRows rows;
  private final ReadSession session;
  private final long rangeRowCount;
  private final long readerRecords;
  private final AtomicLong nextRow;
  private final DigestSink digest;

  /** The first row of the range that may write to {@link #digest}. Guarded by this object. */
  private long hashedRowCount;

  /** Guarded by this object. */
  private boolean failed;

  private TableDigester(
      List<Column> columns,
      TableRows rows,
      ReadSession session,
      long rangeRowCount,
      long readerRecords,
      Checkpoint start) {
    digest = new DigestSink(start.digest());
    nextRow = new AtomicLong(start.rowCount());
    hashedRowCount = start.rowCount();
    this.columns = columns;
    this.rows = rows;
    this.session = session;
    this.rangeRowCount = rangeRowCount;
    this.readerRecords = readerRecords;
  }

  /** Returns the reservation of a task that may hold {@code bufferedRecords} rows. */
  public static long getMemoryBytes(
      TaskWork.DigestTable work, long bufferedRecords, MemoryBudget budget) {
    long rowCount = work.runs().stream().mapToLong(run -> run.run().recordCount()).sum();
    // Threads beyond the core count keep several transfers in flight.
    long threadCount =
        LongStream.of(
                MAX_THREAD_COUNT,
                2L * budget.coreCount() + 2,
                budget.taskMemoryBytes() / 4 / THREAD_MEMORY_BYTES,
                rowCount * work.columns().size() / MAX_RANGE_VALUE_COUNT / 2,
                bufferedRecords / MIN_RANGE_ROW_COUNT)
            .min()
            .orElseThrow();
    return threadCount < 2 ? READ_BUFFER_BYTES : threadCount * THREAD_MEMORY_BYTES;
  }

  /** Returns the digest, using as many threads as {@code memory} has buffers for. */
  public static TaskWork.TableDigest computeDigest(
      long jobId,
      TaskWork.DigestTable work,
      long bufferedRecords,
      ReadSession session,
      TaskMemory memory,
      DigestCheckpoints checkpoints) {
    ThreadFactory threads = NodeRuntime.getCurrent().createThreadFactory("digest");
    return computeDigest(jobId, work, bufferedRecords, session, memory, checkpoints, threads);
  }

  /** Takes the helper threads from {@code threads}. */
  public static TaskWork.TableDigest computeDigest(
      long jobId,
      TaskWork.DigestTable work,
      long bufferedRecords,
      ReadSession session,
      TaskMemory memory,
      DigestCheckpoints checkpoints,
      ThreadFactory threads) {
    TableRows rows =
        new TableRows(work.runs().stream().flatMap(run -> run.slices().stream()).toList());
    Checkpoint start =
        checkpoints.findCheckpoint(new DigestCheckpoints.Key(jobId, work.resumedCheckpointId()));
    if (start == null) {
      start = new Checkpoint(0, new DigestSink());
      start.digest().write(work.hasHeader() ? CsvWriter.encodeHeader(work.columns()) : new byte[0]);
    }
    DigestSink digest =
        hashRows(work.columns(), rows, start, bufferedRecords, session, memory, threads);
    if (work.savedCheckpointId() != 0) {
      checkpoints.saveCheckpoint(
          new DigestCheckpoints.Key(jobId, work.savedCheckpointId()),
          new Checkpoint(rows.getRowCount(), new DigestSink(digest)));
    }
    return new TaskWork.TableDigest(digest.finishDigest(), digest.getByteCount());
  }

  private static DigestSink hashRows(
      List<Column> columns,
      TableRows rows,
      Checkpoint start,
      long bufferedRecords,
      ReadSession session,
      TaskMemory memory,
      ThreadFactory threads) {
    int threadCount = (int) (memory.getAvailableBytes() / THREAD_MEMORY_BYTES);
    if (threadCount < 2) {
      return new TableDigester(columns, rows, session, rows.getRowCount(), bufferedRecords, start)
          .runThreads(threads, List.of(memory.allocateBytes("input buffer", READ_BUFFER_BYTES)));
    }
    // A thread holds no row outside its range, whether as a page or as text.
    long rangeRowCount =
        Math.clamp(
            MAX_RANGE_VALUE_COUNT / columns.size(), 1, Math.max(1, bufferedRecords / threadCount));
    return new TableDigester(columns, rows, session, rangeRowCount, rangeRowCount, start)
        .runThreads(
            threads,
            Stream.generate(() -> memory.allocateBytes("digest buffers", THREAD_MEMORY_BYTES))
                .limit(threadCount)
                .toList());
  }

  private DigestSink runThreads(ThreadFactory threads, List<MemorySegment> buffers) {
    List<CompletableFuture<?>> helpers = new ArrayList<>();
    try {
      for (int index = 1; index < buffers.size(); index++) {
        int threadIndex = index;
        helpers.add(
            CompletableFuture.runAsync(
                () -> hashRanges(buffers.get(threadIndex), threadIndex),
                action -> threads.newThread(action).start()));
      }
    } catch (OutOfMemoryError _) {
      // At a limit on threads, those that have started take all ranges, and must be awaited.
    }
    helpers.add(CompletableFuture.runAsync(() -> hashRanges(buffers.getFirst(), 0), Runnable::run));
    try {
      // This waits for every thread, so that none uses its buffer after a failure is reported.
      CompletableFuture.allOf(helpers.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return digest;
  }

  private void hashRanges(MemorySegment buffer, int threadIndex) {
    boolean finished = false;
    try {
      RangeText text = new RangeText(buffer.asSlice(READ_BUFFER_BYTES).asByteBuffer());
      CsvWriter writer = new CsvWriter(columns, text);
      RecordBatch batch = new RecordBatch(Column.getTypes(columns));
      while (!hasFailed()
          && (text.firstRow = nextRow.getAndAdd(rangeRowCount)) < rows.getRowCount()) {
        long rowCount = Math.min(rangeRowCount, rows.getRowCount() - text.firstRow);
        try (RecordReader reader =
            session.openRuns(
                rows.selectRows(text.firstRow, rowCount, threadIndex),
                buffer.asSlice(0, READ_BUFFER_BYTES),
                readerRecords)) {
          while (reader.readBatch(batch)) {
            writer.writeBatch(batch);
          }
        }
        writer.finish();
        finishRange(rowCount);
      }
      finished = true;
    } finally {
      if (!finished) {
        reportFailure();
      }
    }
  }

  /** Returns true once the rows before {@code firstRow} are hashed, or false after a failure. */
  private boolean awaitPrecedingRows(long firstRow) {
    try (var _ = lock.acquireLock()) {
      try {
        while (hashedRowCount < firstRow && !failed) {
          progressMade.await();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new WinnowException(ErrorCode.CANCELLED, "The digest task was interrupted", e);
      }
      return !failed;
    }
  }

  private void finishRange(long rowCount) {
    try (var _ = lock.acquireLock()) {
      hashedRowCount += rowCount;
      progressMade.signalAll();
    }
  }

  private void reportFailure() {
    try (var _ = lock.acquireLock()) {
      failed = true;
      progressMade.signalAll();
    }
  }

  private boolean hasFailed() {
    try (var _ = lock.acquireLock()) {
      return failed;
    }
  }

  /**
   * The text of one thread's current range. It is hashed on a flush, or when it fills the buffer.
   */
  private final class RangeText extends OutputStream {
    private final ByteBuffer buffer;
    long firstRow;

    RangeText(ByteBuffer buffer) {
      this.buffer = buffer;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (length <= buffer.remaining()) {
        buffer.put(bytes, offset, length);
      } else if (hashBuffer()) {
        digest.write(bytes, offset, length);
      }
    }

    @Override
    public void flush() {
      hashBuffer();
    }

    private boolean hashBuffer() {
      boolean hashable = awaitPrecedingRows(firstRow);
      if (hashable) {
        digest.writeBuffer(buffer.flip());
      }
      buffer.clear();
      return hashable;
    }
  }
}
