package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Everything that a task can use. Besides its reservation, a task may use about 2 MiB of heap for
 * each of its {@link TaskPlan#maxThreadCount} threads.
 *
 * <p>Within {@link #runInParallel}, one thread at a time may use each reader, each {@link
 * TaskMemory}, and all writers together. Opening a reader uses the context's memory, so threads
 * open theirs through {@link #reserveMemory} or {@link TaskSplits}.
 */
public interface TaskContext {
  /** A reader buffer that holds any page. */
  int MIN_READ_BUFFER_BYTES = 256 * 1024;

  /** A reader buffer that gives sequential scans their full speed. */
  int SCAN_BUFFER_BYTES = 2 * 1024 * 1024;

  /** Returns an upper bound on the encoded size of a page of numeric columns. */
  static int getMaxPageBytes(int rowCount, int columnCount) {
    return 128 + columnCount * (64 + Long.BYTES * rowCount);
  }

  /**
   * Returns the most bytes that a page takes per integer if they span the unsigned {@code range}.
   */
  static int getPackedBytes(long range) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(range), Byte.SIZE);
  }

  TaskMemory getMemory();

  /** Returns this context with another {@link #getMemory}, which also provides reader buffers. */
  TaskContext withMemory(TaskMemory memory);

  /** Allocates {@code byteCount} bytes as the memory of a context for another thread. */
  default TaskContext reserveMemory(long byteCount) {
    return withMemory(
        new StackMemory(
            getMemory().allocateBytes("thread memory", TaskMemory.alignSize(byteCount))));
  }

  /** Returns the task's {@link TaskPlan#inputs}. */
  List<Run> getInputs();

  /**
   * Opens the concatenation of inputs {@code fromIndex} to {@code toIndex}, exclusive. The reader
   * prefetches, across runs too, within both limits. An input may be opened more than once.
   *
   * @param bufferBytes allocated from {@link #getMemory()} by this call, and released by the caller
   *     after closing the reader; must hold the largest page, and prefetching needs two
   * @param maxBufferedRecords the prefetch limit, which includes the last batch until {@link
   *     RecordReader#releaseBatch}; one page is buffered even if it is larger
   */
  RecordReader openInputs(int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords);

  /** Returns the round's {@link Step.Round#broadcast}. */
  List<Run> getBroadcast();

  /** Opens a range of the broadcast runs, as {@link #openInputs} does. */
  RecordReader openBroadcast(int fromIndex, int toIndex, int bufferBytes);

  /**
   * Starts a run, and ends the previous run of the same {@code kind}. Runs may have different
   * column types. Each written batch becomes one page, or several where a limit requires it, so the
   * batch size bounds the buffer that a reader needs. A page of capped records never has more than
   * an eighth of {@code RecordCap.bufferedRecords}, in the job's input and after a replan too.
   */
  RecordWriter startRun(OutputKind kind, int partition);

  /** Returns the number of threads that {@link #runInParallel} uses. No output may depend on it. */
  int getThreadCount();

  /** Calls {@code body} for each index below {@code count}, possibly in parallel, and waits. */
  void runInParallel(int count, IntConsumer body);

  /** Throws if the attempt was cancelled. Long computations call it every few milliseconds. */
  void checkCancellation();
}
