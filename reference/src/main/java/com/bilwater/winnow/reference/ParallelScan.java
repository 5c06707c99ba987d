package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.RecordWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Passes over an input or an array on all cores. */
final class ParallelScan {
  private static final int RANGE_SIZE = 4096;

  /** Processes the indexes from {@code start} to {@code end}, exclusive. */
  interface RangeAction {
    void processRange(int start, int end);
  }

  private ParallelScan() {}

  /**
   * Processes the indexes below {@code count} in ranges. A stream of single elements would spend
   * seconds in profiled code, whose counters all cores share.
   */
  static void forEachRange(int count, RangeAction action) {
    IntStream.range(0, Math.ceilDiv(count, RANGE_SIZE))
        .parallel()
        .forEach(
            range ->
                action.processRange(
                    range * RANGE_SIZE, (int) Math.min(count, (range + 1L) * RANGE_SIZE)));
  }

  /**
   * Returns the least index below {@code count} that {@code finder} returns for a range, or else
   * {@code count}. The finder returns the end of a range without one.
   */
  static int findFirstIndex(int count, IntBinaryOperator finder) {
    AtomicInteger firstIndex = new AtomicInteger(count);
    forEachRange(
        count,
        (start, end) -> {
          int index = finder.applyAsInt(start, end);
          if (index < end) {
            firstIndex.accumulateAndGet(index, Math::min);
          }
        });
    return firstIndex.get();
  }

  /** Allocates arrays concurrently, because the kernel takes long to supply their pages. */
  static int[][] allocateArrays(int... lengths) {
    return IntStream.of(lengths).parallel().mapToObj(int[]::new).toArray(int[][]::new);
  }

  /**
   * Reads an input with a writer per thread, so that writers need no locks. Returns at least one
   * writer. Together they have received each record exactly once.
   */
  static <T extends RecordWriter> List<T> scanRecords(BatchInput input, Supplier<T> writerFactory) {
    int splitCount = input.getSplitCount();
    AtomicInteger nextSplitIndex = new AtomicInteger();
    return IntStream.range(0, Math.clamp(splitCount, 1, Runtime.getRuntime().availableProcessors()))
        .parallel()
        .mapToObj(
            _ -> {
              try {
                T writer = writerFactory.get();
                int splitIndex;
                while ((splitIndex = nextSplitIndex.getAndIncrement()) < splitCount) {
                  input.readSplit(splitIndex, writer);
                }
                return writer;
              } finally {
                // After an exception, this stops the other threads at their next split.
                nextSplitIndex.set(splitCount);
              }
            })
        .toList();
  }
}
