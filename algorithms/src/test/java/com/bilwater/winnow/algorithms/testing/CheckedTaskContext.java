package com.bilwater.winnow.algorithms.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.DelegatingTaskContext;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.round.TaskPlan;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One task attempt: it checks reader buffers, buffered records and that no two threads write at
 * once, and varies batch boundaries and the thread count.
 */
public final class CheckedTaskContext implements TaskContext, AutoCloseable {
  private final TaskPlan plan;
  private final List<Run> broadcast;
  private final Map<StoredStream.Key, StoredStream> streams;
  private final RecordCap cap;
  private final SplittableRandom random;
  private final int threadCount;
  private final CheckedTaskMemory memory;
  private final Map<OutputKind, StoredStream> outputs = new java.util.EnumMap<>(OutputKind.class);
  private final ReentrantLock writerLock = new ReentrantLock();
  private final AtomicLong prefetchRecords = new AtomicLong();
  private final AtomicInteger openReaderCount = new AtomicInteger();
  private final AtomicLong readStateBytes = new AtomicLong();

  CheckedTaskContext(
      TaskPlan plan,
      List<Run> broadcast,
      Map<StoredStream.Key, StoredStream> streams,
      RecordCap cap,
      SplittableRandom random) {
    this.plan = plan;
    this.broadcast = broadcast;
    this.streams = streams;
    this.cap = cap;
    this.random = random;
    threadCount = 1 + random.nextInt(Math.min(4, plan.maxThreadCount()));
    memory =
        new CheckedTaskMemory(
            threadCount == 1 ? Arena.ofConfined() : Arena.ofShared(),
            plan.memoryBytes(),
            random.nextLong());
    for (OutputKind kind : OutputKind.values()) {
      outputs.put(kind, new StoredStream(kind, cap));
    }
  }

  /** Returns a context without records, for components that need only task memory. */
  public static CheckedTaskContext createWithoutInputs(long memoryBytes, int maxThreadCount) {
    return new CheckedTaskContext(
        new TaskPlan(new byte[0], List.of(), memoryBytes, 0, maxThreadCount),
        List.of(),
        Map.of(),
        RecordCap.UNLIMITED,
        new SplittableRandom(memoryBytes));
  }

  /** Returns the encoded size of the {@code SHUFFLE_STATE} pages that the task has read. */
  long getReadStateBytes() {
    return readStateBytes.get();
  }

  StoredStream getOutput(OutputKind kind) {
    return Objects.requireNonNull(outputs.get(kind));
  }

  @Override
  public TaskMemory getMemory() {
    return memory;
  }

  @Override
  public TaskContext withMemory(TaskMemory otherMemory) {
    return new ThreadContext(otherMemory);
  }

  @Override
  public List<Run> getInputs() {
    return plan.inputs();
  }

  @Override
  public RecordReader openInputs(
      int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
    return withMemory(memory).openInputs(fromIndex, toIndex, bufferBytes, maxBufferedRecords);
  }

  @Override
  public List<Run> getBroadcast() {
    return broadcast;
  }

  @Override
  public RecordReader openBroadcast(int fromIndex, int toIndex, int bufferBytes) {
    return withMemory(memory).openBroadcast(fromIndex, toIndex, bufferBytes);
  }

  @Override
  public RecordWriter startRun(OutputKind kind, int partition) {

    RecordWriter writer = getOutput(kind).startRun(partition);
    return batch -> {
      assertTrue(writerLock.tryLock(), "two threads write at once");
      try {
        writer.writeBatch(batch);
      } finally {
        writerLock.unlock();
      }
    };
  }

  @Override
  public int getThreadCount() {
    return threadCount;
  }

  @Override
  public void runInParallel(int count, IntConsumer body) {
    IntStream threads = IntStream.range(0, threadCount);
    (threadCount == 1 ? threads : threads.parallel())
        .forEach(
            thread -> {
              for (int index = count - 1 - thread; index >= 0; index -= threadCount) {
                body.accept(index);
              }
            });
  }

  @Override
  public void checkCancellation() {
    // The in-process engine never cancels an attempt.
  }

  void checkReadersClosed() {
    assertEquals(0, openReaderCount.get(), "readers that the task left open");
  }

  @Override
  public void close() {
    memory.close();
  }

  private final class ThreadContext extends DelegatingTaskContext {
    private final TaskMemory threadMemory;

    ThreadContext(TaskMemory threadMemory) {
      super(CheckedTaskContext.this);
      this.threadMemory = threadMemory;
    }

    @Override
    public TaskMemory getMemory() {
      return threadMemory;
    }

    @Override
    public TaskContext withMemory(TaskMemory otherMemory) {
      return new ThreadContext(otherMemory);
    }

    @Override
    public RecordReader openInputs(
        int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
      return new CheckedReader(
          plan.inputs().subList(fromIndex, toIndex), threadMemory, bufferBytes, maxBufferedRecords);
    }

    @Override
    public RecordReader openBroadcast(int fromIndex, int toIndex, int bufferBytes) {
      return new CheckedReader(broadcast.subList(fromIndex, toIndex), threadMemory, bufferBytes, 0);
    }
  }

  private final class CheckedReader implements RecordReader {
    private final TaskMemory bufferMemory;
    private final SplittableRandom batchRandom;
    private final List<Run> runs;
    private final int bufferBytes;
    private final long stackTopBytes;
    private long bufferedRecords;
    private int runIndex;
    private long runPosition;
    private long batchOffset;
    private boolean closed;

    CheckedReader(
        List<Run> runs, TaskMemory bufferMemory, int bufferBytes, long maxBufferedRecords) {
      this.bufferMemory = bufferMemory;
      synchronized (random) {
        batchRandom = random.split();
      }

      this.runs = runs;
      this.bufferBytes = bufferBytes;
      bufferMemory.allocateBytes("reader buffer", bufferBytes);
      stackTopBytes = bufferMemory.getAllocatedBytes();
      openReaderCount.incrementAndGet();
      List<Run> cappedRuns = runs.stream().filter(run -> run.kind().isCapped()).toList();
      reserveRecords(Math.min(maxBufferedRecords, Runs.countRecords(cappedRuns)));
    }

    private void reserveRecords(long recordCount) {
      if (recordCount > bufferedRecords && !cap.equals(RecordCap.UNLIMITED)) {
        long totalRecords = prefetchRecords.addAndGet(recordCount - bufferedRecords);
        bufferedRecords = recordCount;
        InProcessEngine.checkBound(
            "records in open readers (TaskPlan.bufferedRecords)",
            totalRecords,
            plan.bufferedRecords());
      }
    }

    @Override
    public boolean readBatch(RecordBatch batch) {

      assertFalse(closed, "reader is closed");
      assertTrue(
          bufferMemory.getAllocatedBytes() >= stackTopBytes,
          "buffer of an open reader was released");
      while (runIndex < runs.size() && runPosition == runs.get(runIndex).recordCount()) {
        runIndex++;
        runPosition = 0;
      }
      if (runIndex == runs.size()) {
        return false;
      }
      Run run = runs.get(runIndex);
      batchOffset = run.offset() + runPosition;
      StoredStream.Page page =
          Objects.requireNonNull(streams.get(StoredStream.Key.fromRun(run))).findPage(batchOffset);
      int pagePosition = (int) (batchOffset - page.offset());
      if (runPosition == 0 || pagePosition == 0) {
        InProcessEngine.checkBound(
            "page bytes (reader bufferBytes)", page.getMaxBytes(), bufferBytes);
        reserveRecords(run.kind().isCapped() ? page.rowCount() : 0);
        readStateBytes.addAndGet(
            run.kind() == OutputKind.SHUFFLE_STATE ? page.computeEncodedBytes() : 0);
      }
      int rowCount =
          (int)
              Math.min(
                  Math.min(batch.getCapacity(), page.rowCount() - pagePosition),
                  run.recordCount() - runPosition);
      if (batchRandom.nextInt(3) == 0) {
        rowCount = 1 + batchRandom.nextInt(rowCount);
      }
      page.table().copyRows(page.firstRow() + pagePosition, rowCount, batch);
      runPosition += rowCount;
      return true;
    }

    @Override
    public long getBatchOffset() {
      return batchOffset;
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        openReaderCount.decrementAndGet();
        prefetchRecords.addAndGet(-bufferedRecords);
      }
    }
  }
}
