package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.ParallelMerge;
import com.bilwater.winnow.algorithms.graph.RunMerger;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.List;

/** How a task processes its input, and the resources that this takes. */
sealed interface Operation {
  /** Returns the reservation of a task that reads one partition of {@code groups}. */
  long getMemoryBytes(VertexGroups groups);

  /** Returns the most records that a task holds at once, besides one output page. */
  long getBufferedRecords();

  /** Returns the most input runs of a task. */
  default int getMaxRunCount() {
    return Integer.MAX_VALUE;
  }

  default int threadCount() {
    return 1;
  }

  /** Returns this operation with buffers no larger than {@code inputs} need. */
  Operation shrinkToInputs(List<Run> inputs);

  /**
   * Reads unsorted edges in chunks of {@code chunkCapacity}.
   *
   * @param pruned whether each chunk is replaced by its sorted forest
   * @param partitioned whether the output is partitioned, which takes 2 more bytes per edge
   */
  record Scan(InputScanner scanner, int chunkCapacity, boolean pruned, boolean partitioned)
      implements Operation {
    static final int PADDING_BYTES = ChunkWriter.SLICE_INDEX_BYTES + 4 * TaskMemory.ALIGNMENT_BYTES;

    static long getEdgeBytes(VertexDomain domain, boolean partitioned) {
      return EdgeBuffer.getEdgeBytes(domain)
          + (partitioned ? (long) ChunkWriter.INDEX_BYTES_PER_EDGE : 0);
    }

    VertexDomain getChunkDomain(VertexGroups groups) {
      return groups.getPartitionDomain().limitVertexCount(2L * chunkCapacity);
    }

    /**
     * Returns whether each chunk's forest starts the next chunk, so that the task writes a single
     * forest. That needs a third of the chunk to stay free, or sorting it again would dominate.
     */
    boolean carriesForest(VertexGroups groups) {
      return pruned && 2L * chunkCapacity >= 3 * groups.getPartitionDomain().maxVertexCount();
    }

    @Override
    public long getMemoryBytes(VertexGroups groups) {
      return chunkCapacity * getEdgeBytes(groups.domain(), partitioned)
          + (pruned ? VertexTable.getRequiredBytes(getChunkDomain(groups)) : 0)
          + scanner.readerBytes()
          + PADDING_BYTES;
    }

    @Override
    public long getBufferedRecords() {
      return scanner.getBufferedRecords() + chunkCapacity;
    }

    @Override
    public Operation shrinkToInputs(List<Run> inputs) {
      int capacity = (int) Math.min(chunkCapacity, Runs.countRecords(inputs));
      return new Scan(scanner, capacity, pruned, partitioned);
    }
  }

  /**
   * Sorts the lightest edges of an unsorted input into one run. Each of {@code threadCount} splits
   * contributes at most {@code maxSplitEdgeCount}, and about 7/8 of that.
   *
   * @param prefixEdgeCount the edges of all tasks that the next stage reads
   * @param joinRunSizes the most edges of each {@linkplain JoinRuns join run} of a task, ascending
   * @param minTiledSize the least of {@code joinRunSizes} whose run has the tiled {@link JoinOrder}
   */
  record Select(
      InputScanner scanner,
      int maxSplitEdgeCount,
      long prefixEdgeCount,
      List<Long> joinRunSizes,
      long minTiledSize,
      int threadCount)
      implements Operation {
    /** The buffer of a split holds this many times its output. */
    static final int BUFFER_FACTOR = 2;

    long getSplitCapacity() {
      return (long) BUFFER_FACTOR * maxSplitEdgeCount;
    }

    long getMaxEdgeCount() {
      return (long) threadCount * maxSplitEdgeCount;
    }

    boolean writesJoinRun() {
      return !joinRunSizes.isEmpty();
    }

    /** Returns the most edges of all join runs of a task. */
    long countJoinRunEdges() {
      return joinRunSizes.stream().mapToLong(Long::longValue).sum();
    }

    Select withJoinRuns(List<Long> sizes, long tiledSize) {
      return new Select(scanner, maxSplitEdgeCount, prefixEdgeCount, sizes, tiledSize, threadCount);
    }

    Select withThreadCount(int count) {
      return new Select(
          scanner, maxSplitEdgeCount, prefixEdgeCount, joinRunSizes, minTiledSize, count);
    }

    long getSplitBytes(VertexDomain domain) {
      return getSplitCapacity() * EdgeBuffer.getEdgeBytes(domain)
          + scanner.readerBytes()
          + 2 * TaskMemory.ALIGNMENT_BYTES;
    }

    /** Returns the size of the buffer in which several splits' edges become join runs. */
    long getJoinRunCapacity() {
      return writesJoinRun() && threadCount > 1 ? getMaxEdgeCount() : 0;
    }

    @Override
    public long getMemoryBytes(VertexGroups groups) {
      VertexDomain domain = groups.domain();
      return TaskSplits.getRequiredBytes(threadCount, getSplitBytes(domain))
          + TaskMemory.alignSize(getJoinRunCapacity() * EdgeBuffer.getEdgeBytes(domain))
          + (threadCount == 1
              ? 0
              : ParallelMerge.getRequiredBytes(domain, threadCount, threadCount));
    }

    @Override
    public long getBufferedRecords() {
      return threadCount * (scanner.getBufferedRecords() + getSplitCapacity())
          + getJoinRunCapacity()
          + (threadCount == 1 ? 0 : ParallelMerge.getBufferedRecords(threadCount, threadCount));
    }

    @Override
    public Operation shrinkToInputs(List<Run> inputs) {
      return this;
    }
  }

  /**
   * Scans {@code threadCount} splits, each with a {@code scan} that carries its forest, and merges
   * their forests into one. The splits share the task's {@link LabelTable}.
   *
   * @param splitExtraBytes see {@link Scope.Contraction#getSplitBytes}
   */
  record SplitScan(Scan scan, int threadCount, long splitExtraBytes) implements Operation {
    long getSplitBytes(VertexGroups groups) {
      return scan.getMemoryBytes(groups) + splitExtraBytes;
    }

    @Override
    public long getMemoryBytes(VertexGroups groups) {
      return TaskSplits.getRequiredBytes(threadCount, getSplitBytes(groups))
          + ParallelMerge.getRequiredBytes(groups.domain(), threadCount, threadCount);
    }

    @Override
    public long getBufferedRecords() {
      return threadCount * scan.getBufferedRecords()
          + ParallelMerge.getBufferedRecords(threadCount, threadCount);
    }

    @Override
    public Operation shrinkToInputs(List<Run> inputs) {
      return this;
    }
  }

  /**
   * Merges sorted runs into their sorted forest.
   *
   * @param joinScanner reads one thread's split of the edges that precede the merged ones
   */
  record Merge(RunMerger merger, InputScanner joinScanner, int threadCount) implements Operation {
    /** Fewer edges per thread are merged sooner than the threads start. */
    private static final long MIN_THREAD_RECORDS = 16 * 1024;

    /** Returns this merge with at most {@code maxCount} threads, for {@code recordCount} edges. */
    Merge limitThreads(long maxCount, long recordCount) {
      return new Merge(
          merger,
          joinScanner,
          Math.clamp(Math.min(maxCount, recordCount / MIN_THREAD_RECORDS), 1, threadCount));
    }

    @Override
    public Operation shrinkToInputs(List<Run> inputs) {
      return new Merge(
          new RunMerger(inputs.size(), merger.pageRows(), merger.prefetchPages()),
          joinScanner,
          threadCount);
    }

    /** Returns the memory besides the vertex table. */
    long getBufferBytes(VertexDomain domain) {
      long parallelBytes =
          threadCount == 1
              ? 0
              : ParallelMerge.getRequiredBytes(domain, merger.runCount(), threadCount);
      return Math.max(
          merger.getRequiredBytes(domain) + parallelBytes,
          TaskSplits.getRequiredBytes(threadCount, joinScanner.readerBytes()));
    }

    @Override
    public long getMemoryBytes(VertexGroups groups) {
      return getBufferBytes(groups.domain())
          + VertexTable.getRequiredBytes(groups.getPartitionDomain());
    }

    @Override
    public long getBufferedRecords() {
      long parallelRecords =
          threadCount == 1 ? 0 : ParallelMerge.getBufferedRecords(merger.runCount(), threadCount);
      return Math.max(
          merger.getBufferedRecords() + parallelRecords,
          threadCount * joinScanner.getBufferedRecords());
    }

    @Override
    public int getMaxRunCount() {
      return merger.runCount();
    }
  }
}
