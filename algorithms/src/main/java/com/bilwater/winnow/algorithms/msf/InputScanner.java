package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Reads the inputs of a task in sequence.
 *
 * @param readerRecords the reader's prefetch limit
 */
record InputScanner(int readerBytes, long readerRecords, int batchRows) {
  /** A reader of the start of a run prefetches this part of what it expects to read. */
  private static final double PREFETCHED_FRACTION = 0.25;

  /** It prefetches up to this many expected records at once, so a short start takes one request. */
  private static final long MAX_SHORT_START_RECORDS = 64 * 1024;

  private static final double SHORT_START_MARGIN = 1.15;

  long getBufferedRecords() {
    return readerRecords + batchRows;
  }

  /** Passes each batch to {@code consumer}, which may modify it. */
  void readInputs(TaskContext context, boolean weighted, Consumer<EdgeBatch> consumer) {
    readRuns(
        context,
        0,
        context.getInputs().size(),
        readerRecords,
        new EdgeReader(weighted, batchRows),
        edges -> {
          consumer.accept(edges);
          return true;
        });
  }

  /**
   * As {@link #readInputs}, but may omit the edges whose keys exceed {@code maxKey}, which must
   * never rise. Of a sorted run it reads little more than the others.
   *
   * @param expectedFraction about the share of the edges whose keys do not exceed {@code maxKey}
   */
  void readLightEdges(
      TaskContext context,
      boolean weighted,
      LongSupplier maxKey,
      double expectedFraction,
      Consumer<EdgeBatch> consumer) {
    if (!hasSortedInputs(context)) {
      readInputs(context, weighted, consumer);
      return;
    }
    EdgeReader reader = new EdgeReader(weighted, batchRows);
    for (int index = 0; index < context.getInputs().size(); index++) {
      readRunStart(
          context,
          index,
          expectedFraction,
          reader,
          edges -> {
            long lastKey = edges.getKeys()[edges.getSize() - 1];
            consumer.accept(edges);
            return lastKey <= maxKey.getAsLong();
          });
    }
  }

  static boolean hasSortedInputs(TaskContext context) {
    return !context.getInputs().isEmpty()
        && context.getInputs().stream().allMatch(Run::isSortedByWeight);
  }

  /** Returns the index of the longest input, which is the least likely to be a slice of a run. */
  static int findLongestInput(TaskContext context) {
    List<Run> runs = context.getInputs();
    return runs.indexOf(Collections.max(runs, Comparator.comparingLong(Run::recordCount)));
  }

  /** Reads one input until {@code consumer} returns false, and prefetches little beyond that. */
  void readRunStart(
      TaskContext context,
      int index,
      double expectedFraction,
      EdgeReader reader,
      Predicate<EdgeBatch> consumer) {
    double expectedRecords = expectedFraction * context.getInputs().get(index).recordCount();
    long prefetchRecords =
        Math.max(
            Math.min(
                (long) (SHORT_START_MARGIN * expectedRecords) + 2L * batchRows,
                MAX_SHORT_START_RECORDS),
            (long) (PREFETCHED_FRACTION * expectedRecords));
    readRuns(context, index, index + 1, Math.min(readerRecords, prefetchRecords), reader, consumer);
  }

  private void readRuns(
      TaskContext context,
      int fromIndex,
      int toIndex,
      long prefetchRecords,
      EdgeReader reader,
      Predicate<EdgeBatch> consumer) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    try (RecordReader source =
        context.openInputs(fromIndex, toIndex, readerBytes, prefetchRecords)) {
      boolean reading = true;
      while (reading) {
        reading = reader.readEdges(source) && consumer.test(reader.getEdges());
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
  }
}
