package com.bilwater.winnow.reference;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One pass over a source, with a consumer per thread so that consumers need no locks. */
final class ParallelScan {
  private ParallelScan() {}

  /** Returns the consumers, which together have received each record exactly once. */
  static <C, T extends C> List<T> scanRecords(RecordSource<C> source, Supplier<T> consumerFactory) {
    int splitCount = source.getSplitCount();
    AtomicInteger nextSplitIndex = new AtomicInteger();
    List<T> consumers =
        Stream.generate(consumerFactory).limit(Runtime.getRuntime().availableProcessors()).toList();
    consumers.parallelStream()
        .forEach(
            consumer -> {
              try {
                int splitIndex;
                while ((splitIndex = nextSplitIndex.getAndIncrement()) < splitCount) {
                  source.readSplit(splitIndex, consumer);
                }
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              } finally {
                // After an exception, this stops the other threads at their next split.
                nextSplitIndex.set(splitCount);
              }
            });
    return consumers;
  }
}
