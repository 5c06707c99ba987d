package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.RecordWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One pass over an input, with a writer per thread so that writers need no locks. */
final class ParallelScan {
  private ParallelScan() {}

  /** Returns at least one writer. Together they have received each record exactly once. */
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
