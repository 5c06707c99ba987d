package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;

/**
 * Merges sorted runs of edges as streams, with a {@link BlockMerge}.
 *
 * @param pageRows the records of the largest page of any run
 * @param prefetchPages the pages that each run's reader buffers; with 1 the window is smallest too
 */
public record RunMerger(int runCount, int pageRows, int prefetchPages) {
  /** Larger slots would leave the CPU cache before they are merged. */
  private static final int MAX_SLOT_EDGES = 1024;

  /** Leaves a reader of small pages room for the records that the driver may add to its limit. */
  private static final int PREFERRED_READER_BYTES = 8192;

  /** The same for all readers together, if that is more. */
  private static final int PREFERRED_MERGE_BYTES = 2 << 20;

  private static final int FULLY_RESERVED_PAGES = 4;

  /** Returns the bytes that {@link #mergeRuns} allocates. */
  public long getRequiredBytes(VertexDomain domain) {
    return getWindowCapacity() * EdgeBuffer.getEdgeBytes(domain)
        + (long) runCount * getReaderBytes()
        + (runCount + 1L) * TaskMemory.ALIGNMENT_BYTES;
  }

  /** Returns the most records that the readers and the window hold together. */
  public long getBufferedRecords() {
    return getWindowCapacity() + ((long) runCount * prefetchPages + 1) * pageRows;
  }

  private long getWindowCapacity() {
    return (long) runCount * getSlotEdges();
  }

  private int getSlotEdges() {
    return Math.min(MAX_SLOT_EDGES, Math.min(prefetchPages, 2) * pageRows);
  }

  private int getReaderBytes() {
    // Few pages need more than half of their bound, so a long prefetch reserves only that.
    int pageCount = Math.max(Math.min(prefetchPages, FULLY_RESERVED_PAGES), prefetchPages / 2);
    int requiredBytes = pageCount * TaskContext.getMaxPageBytes(pageRows, 3);
    int preferredBytes =
        Math.max(PREFERRED_READER_BYTES, PREFERRED_MERGE_BYTES / Math.max(1, runCount));
    return Math.clamp(preferredBytes, requiredBytes, 3 * requiredBytes);
  }

  /**
   * Merges {@code runCount} inputs of a task, from {@code firstInput} on, into {@code sink}.
   *
   * @param weighted whether the runs have a weight column
   * @param prepareEdges sees each batch read. It may remove edges, and sets the keys if the runs
   *     are not sorted by weight.
   */
  public void mergeRuns(
      TaskContext context,
      int firstInput,
      VertexDomain domain,
      boolean weighted,
      Consumer<EdgeBatch> prepareEdges,
      SortedEdgeSink sink) {
    mergeRuns(
        context,
        firstInput,
        domain,
        capacity -> new EdgeReader(weighted, capacity),
        prepareEdges,
        sink);
  }

  /** The same, with the readers that {@code edgeReaders} creates for a batch capacity. */
  public void mergeRuns(
      TaskContext context,
      int firstInput,
      VertexDomain domain,
      IntFunction<EdgeReader> edgeReaders,
      Consumer<EdgeBatch> prepareEdges,
      SortedEdgeSink sink) {
    readRuns(
        context,
        firstInput,
        edgeReaders,
        (edges, _) -> prepareEdges.accept(edges),
        readerFactory -> {
          EdgeBuffer window = new EdgeBuffer(context.getMemory(), domain, getWindowCapacity());
          new BlockMerge(window, runCount, getSlotEdges())
              .mergeEdges(
                  readerFactory.createReader(0, BlockMerge.getReadEdges(getSlotEdges())), sink);
        });
  }

  /**
   * Like {@link #mergeRuns}, with the additional memory and records of a {@link ParallelMerge}.
   * Threads call {@code prepareEdges} concurrently, each with its index.
   */
  public void mergeRunsInParallel(
      TaskContext context,
      int firstInput,
      VertexDomain domain,
      boolean weighted,
      ObjIntConsumer<EdgeBatch> prepareEdges,
      int threadCount,
      ParallelEdgeSink sink) {
    readRuns(
        context,
        firstInput,
        capacity -> new EdgeReader(weighted, capacity),
        prepareEdges,
        readerFactory ->
            new ParallelMerge(context, domain, runCount, threadCount, readerFactory)
                .mergeEdges(sink));
  }

  /** Opens the runs, and gives {@code merge} a factory of their readers. */
  private void readRuns(
      TaskContext context,
      int firstInput,
      IntFunction<EdgeReader> edgeReaders,
      ObjIntConsumer<EdgeBatch> prepareEdges,
      Consumer<ParallelMerge.ReaderFactory> merge) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    List<RecordReader> readers = new ArrayList<>();
    try {
      for (int input = firstInput; input < firstInput + runCount; input++) {
        readers.add(
            context.openInputs(
                input, input + 1, getReaderBytes(), (long) prefetchPages * pageRows));
      }
      merge.accept(
          (thread, capacity) -> {
            EdgeReader edgeReader = edgeReaders.apply(capacity);
            return run -> {
              if (!edgeReader.readEdges(readers.get(run))) {
                return null;
              }
              prepareEdges.accept(edgeReader.getEdges(), thread);
              // The merge reads its other runs before this one again, which hides the next fetch.
              readers.get(run).releaseBatch();
              return edgeReader.getEdges();
            };
          });
    } finally {
      readers.forEach(RecordReader::close);
    }
    context.getMemory().releaseTo(allocatedBytes);
  }
}
