package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.ParallelMerge;
import com.bilwater.winnow.algorithms.graph.RunMerger;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;
import java.util.Optional;

/** Fits the buffers of each {@link Operation} to the task memory and the input-fraction cap. */
final class OperationSizer {
  /** Bounds the open readers of a merge on a small worker, and so its heap and its peers. */
  private static final int BASE_RUN_COUNT = 512;

  private static final int MAX_RUN_COUNT = 2048;
  private static final long MERGE_BYTES_PER_ADDED_RUN = 256 * 1024;

  private static final long MIN_BUFFER_BYTES = 64 * 1024;

  /** The least memory that {@link #sizeScan} accepts. */
  static final long MIN_SCAN_BYTES = TaskContext.MIN_READ_BUFFER_BYTES + MIN_BUFFER_BYTES;

  /** The buffers of a merge on a small worker. On a large one they get half of a core's memory. */
  private static final long BASE_MERGE_BYTES = 32L << 20;

  private static final long MAX_MERGE_BYTES = 1L << 30;

  /** Lets each thread that joins preceding edges read from several machines at once. */
  private static final int MAX_JOIN_READER_BYTES = 64 << 20;

  /** The table entries of a larger batch leave the TLB between its lookups and its links. */
  private static final int JOIN_BATCH_ROWS = 512;

  /** A run of this many full pages gets full pages, although they exceed the L2 cache. */
  private static final int LONG_RUN_PAGES = 64;

  /** Smaller pages are used only if neither fewer runs nor less prefetching makes a merge fit. */
  private static final int SMALL_PAGE_ROWS = 64;

  private static final int PREFERRED_MIN_PAGE_ROWS = 1024;

  /** Long runs are prefetched further, which takes fewer requests. */
  private static final int MAX_PREFETCH_PAGES = 16;

  private static final int MIN_PREFERRED_PREFETCH_PAGES = 4;

  /** One page of every run should fit the L2 cache. */
  private static final int CACHED_MERGE_ROWS = 32 * 1024;

  /** A larger chunk saves under a tenth of the time, so its memory is left to other tasks. */
  private static final int MAX_CHUNK_EDGES_PER_VERTEX = 32;

  /** The same after a {@link ContractionFilter}, which keeps few edges per label. */
  private static final int MAX_SPLIT_EDGES_PER_LABEL = 8;

  private static final int MIN_CHUNK_EDGES = 128 * 1024;

  /** The table bytes for both endpoints of an edge, if all endpoints differ. */
  private static final int MAX_TABLE_BYTES_PER_EDGE = 32;

  private final VertexDomain domain;
  private final long mergeBytes;
  private final long parallelMergeBytes;
  private final long maxBufferedRecords;
  private final int maxPageRows;
  private final int maxRunCount;
  private final int maxThreadCount;

  /**
   * Creates a sizer.
   *
   * @throws WinnowException if the vertex state of the last task does not fit
   */
  OperationSizer(
      VertexDomain domain, long taskMemoryBytes, long maxBufferedRecords, ClusterLimits limits) {
    long tableBytes = VertexTable.getRequiredBytes(domain);
    long requiredBytes = getMinMemoryBytes(domain);
    if (requiredBytes > taskMemoryBytes) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          "The last task needs %d bytes for its buffers and up to %d vertices, but task_memory is %d bytes"
              .formatted(requiredBytes, domain.maxVertexCount(), taskMemoryBytes));
    }
    this.domain = domain;
    long preferredBytes =
        limits.slotMemoryBytes() > 4 * BASE_MERGE_BYTES
            ? Math.min(limits.slotMemoryBytes() / 2, MAX_MERGE_BYTES)
            : BASE_MERGE_BYTES;
    maxThreadCount = limits.getWorkerSlotCount();
    mergeBytes = Math.min(taskMemoryBytes - tableBytes, preferredBytes);
    parallelMergeBytes = Math.min(taskMemoryBytes - tableBytes, maxThreadCount * preferredBytes);
    maxPageRows = Math.clamp(maxBufferedRecords / 32, 1, EdgeBatch.MAX_CAPACITY);
    this.maxBufferedRecords = maxBufferedRecords;
    int runCount =
        (int)
            Math.min(
                Math.clamp(mergeBytes / MERGE_BYTES_PER_ADDED_RUN, BASE_RUN_COUNT, MAX_RUN_COUNT),
                (maxBufferedRecords - maxPageRows - 1) / 2);
    while (new RunMerger(runCount, SMALL_PAGE_ROWS, 1).getRequiredBytes(domain) > mergeBytes) {
      runCount--;
    }
    maxRunCount = runCount;
  }

  /** Returns the least task memory that the constructor accepts. */
  static long getMinMemoryBytes(VertexDomain domain) {
    return Math.max(VertexTable.getRequiredBytes(domain) + MIN_BUFFER_BYTES, MIN_SCAN_BYTES);
  }

  /** Returns the rows of the largest output page; every task's buffers leave room for one. */
  int getMaxPageRows() {
    return maxPageRows;
  }

  /** Returns a merge of {@code runCount} runs, or of the most that fit if that is fewer. */
  Operation.Merge sizeMerge(long runCount, long recordCount) {
    int fanIn = Math.clamp(runCount, 1, maxRunCount);
    int preferredRows =
        mergeBytes > BASE_MERGE_BYTES
                && recordCount / fanIn >= LONG_RUN_PAGES * EdgeBatch.MAX_CAPACITY
            ? EdgeBatch.MAX_CAPACITY
            : Math.max(PREFERRED_MIN_PAGE_ROWS, CACHED_MERGE_ROWS / fanIn);
    int pageRows =
        Math.clamp(Math.min(preferredRows, Math.ceilDiv(recordCount, fanIn)), 1, maxPageRows);
    int prefetchPages =
        Math.clamp(
            Long.highestOneBit(recordCount / fanIn / pageRows / 4),
            MIN_PREFERRED_PREFETCH_PAGES,
            MAX_PREFETCH_PAGES);
    RunMerger merger = new RunMerger(fanIn, pageRows, prefetchPages);
    while (merger.getRequiredBytes(domain) > mergeBytes
        || merger.getBufferedRecords() + maxPageRows > maxBufferedRecords) {
      merger =
          merger.prefetchPages() > (merger.pageRows() > SMALL_PAGE_ROWS ? 2 : 1)
              ? new RunMerger(fanIn, merger.pageRows(), merger.prefetchPages() / 2)
              : new RunMerger(fanIn, merger.pageRows() * 3 / 4, merger.prefetchPages());
    }
    for (int threadCount = maxThreadCount; threadCount > 1; threadCount /= 2) {
      Operation.Merge merge =
          new Operation.Merge(
                  merger, sizeJoinScanner(merger, threadCount, recordCount), threadCount)
              .limitThreads(threadCount, recordCount);
      if (merge.threadCount() > 1
          && merge.getBufferBytes(domain) <= parallelMergeBytes
          && merge.getBufferedRecords() + maxPageRows <= maxBufferedRecords) {
        return merge;
      }
    }
    return new Operation.Merge(merger, sizeJoinScanner(merger, 1, recordCount), 1);
  }

  /** Returns the widest merge of runs whose pages have {@code pageRows}, if two of them fit. */
  Optional<Operation.Merge> sizeMergeOfPages(long runCount, int pageRows) {
    for (int fanIn = Math.clamp(runCount, 2, Math.max(2, maxRunCount)); fanIn >= 2; fanIn--) {
      RunMerger merger = new RunMerger(fanIn, pageRows, 1);
      if (merger.getRequiredBytes(domain) <= mergeBytes
          && merger.getBufferedRecords() + maxPageRows <= maxBufferedRecords) {
        return Optional.of(new Operation.Merge(merger, sizeJoinScanner(merger, 1, 0), 1));
      }
    }
    return Optional.empty();
  }

  /** A single thread gets the resources of {@code merger}. Several get a larger buffer each. */
  private InputScanner sizeJoinScanner(RunMerger merger, int threadCount, long recordCount) {
    if (threadCount == 1) {
      long readerBytes =
          Math.min(
              merger.getRequiredBytes(domain) - TaskMemory.ALIGNMENT_BYTES, MAX_JOIN_READER_BYTES);
      return new InputScanner(
          (int) readerBytes,
          merger.getBufferedRecords() - merger.pageRows(),
          Math.min(merger.pageRows(), JOIN_BATCH_ROWS));
    }
    int readerBytes =
        Math.clamp(
            Math.min(mergeBytes, 2 * recordCount) / threadCount,
            TaskContext.MIN_READ_BUFFER_BYTES,
            MAX_JOIN_READER_BYTES);
    return new InputScanner(
        readerBytes,
        Math.min(readerBytes / 4, maxBufferedRecords / (2L * threadCount)),
        Math.min(maxPageRows, JOIN_BATCH_ROWS));
  }

  /**
   * Returns a scan of {@code recordCount} edges of a contraction on all cores of a worker, unless
   * the forest of a split does not fit its share of {@code memoryBytes} and of the cap.
   */
  Optional<Operation.SplitScan> sizeSplitScan(
      VertexGroups groups, Scope.Contraction contraction, long recordCount, long memoryBytes) {
    int threadCount = maxThreadCount;
    long splitBytes =
        (memoryBytes - ParallelMerge.getRequiredBytes(domain, threadCount, threadCount))
                / threadCount
            - contraction.getSplitBytes()
            - TaskMemory.ALIGNMENT_BYTES;
    if (threadCount == 1 || splitBytes < MIN_SCAN_BYTES) {
      return Optional.empty();
    }
    long splitRecords =
        Math.max(recordCount / threadCount, Math.ceilDiv(3 * domain.maxVertexCount(), 2));
    Operation.Scan alone = sizeScan(groups, splitRecords, splitBytes, true, false);
    long freeRecords =
        (maxBufferedRecords
                    - maxPageRows
                    - ParallelMerge.getBufferedRecords(threadCount, threadCount))
                / threadCount
            - alone.scanner().getBufferedRecords();
    long usefulRecords = MAX_SPLIT_EDGES_PER_LABEL * domain.maxVertexCount() + MIN_CHUNK_EDGES;
    int capacity = Math.clamp(Math.min(freeRecords, usefulRecords), 0, alone.chunkCapacity());
    Operation.Scan scan = new Operation.Scan(alone.scanner(), capacity, true, false);
    return scan.carriesForest(groups)
        ? Optional.of(new Operation.SplitScan(scan, threadCount, contraction.getSplitBytes()))
        : Optional.empty();
  }

  /** Returns a scan, within {@code memoryBytes}, of one partition of {@code groups}. */
  Operation.Scan sizeScan(
      VertexGroups groups,
      long recordCount,
      long memoryBytes,
      boolean pruned,
      boolean partitioned) {
    InputScanner scanner = sizeScanner(recordCount, memoryBytes);
    long freeBytes = memoryBytes - scanner.readerBytes() - 2L * Operation.Scan.PADDING_BYTES;
    long edgeBytes = Operation.Scan.getEdgeBytes(domain, partitioned);
    long capacity = freeBytes / edgeBytes;
    if (pruned) {
      VertexDomain vertices = groups.getPartitionDomain();
      capacity =
          Math.min(
              Math.max(
                  (freeBytes - VertexTable.getRequiredBytes(vertices)) / edgeBytes,
                  freeBytes / (edgeBytes + MAX_TABLE_BYTES_PER_EDGE)),
              Math.max(MIN_CHUNK_EDGES, MAX_CHUNK_EDGES_PER_VERTEX * vertices.maxVertexCount()));
    }
    capacity = Math.min(capacity, getFreeRecords(scanner));
    int chunkCapacity = Math.clamp(Math.min(capacity, recordCount), 1, Integer.MAX_VALUE);
    return new Operation.Scan(scanner, chunkCapacity, pruned, partitioned);
  }

  /**
   * Returns a selection of {@code edgeCount} of {@code recordCount} edges, or of the most that fit
   * {@code memoryBytes}.
   */
  Operation.Select sizeSelect(
      Scope.Prefix prefix, long recordCount, long edgeCount, long memoryBytes) {
    InputScanner scanner = sizeScanner(recordCount, memoryBytes);
    long freeBytes = memoryBytes - scanner.readerBytes() - 2 * TaskMemory.ALIGNMENT_BYTES;
    long capacity = Math.min(freeBytes / EdgeBuffer.getEdgeBytes(domain), getFreeRecords(scanner));
    return new Operation.Select(
        scanner,
        Math.clamp(
            Math.min(edgeCount, capacity / Operation.Select.BUFFER_FACTOR), 1, Integer.MAX_VALUE),
        prefix.edgeCount(),
        List.of(),
        Long.MAX_VALUE,
        1);
  }

  private InputScanner sizeScanner(long recordCount, long memoryBytes) {
    int readerBytes =
        Math.clamp(
            Math.min(memoryBytes / 32, recordCount * Long.BYTES),
            TaskContext.MIN_READ_BUFFER_BYTES,
            TaskContext.SCAN_BUFFER_BYTES);
    long readerRecords =
        Math.min(
            maxBufferedRecords / 8,
            Math.min(readerBytes / 4, recordCount + 2 * EdgeBatch.MAX_CAPACITY));
    return new InputScanner(readerBytes, readerRecords, maxPageRows);
  }

  private long getFreeRecords(InputScanner scanner) {
    return maxBufferedRecords - scanner.getBufferedRecords() - maxPageRows;
  }
}
