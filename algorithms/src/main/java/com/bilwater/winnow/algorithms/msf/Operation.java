package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.RunMerger;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;

/** How a task processes its input, and the resources that this takes. */
sealed interface Operation {
  /** Returns the reservation of a task that reads one partition of {@code groups}. */
  long getMemoryBytes(VertexGroups groups);

  /** Returns the most records that a task holds at once, besides one output page. */
  long getBufferedRecords();

  /** Returns the most input runs of a task. */
  int getMaxRunCount();

  /** Returns this operation with buffers no larger than {@code inputs} need. */
  Operation shrinkToInputs(List<Run> inputs);

  /**
   * Reads unsorted edges in chunks of {@code chunkCapacity}.
   *
   * @param pruned whether each chunk is replaced by its sorted forest
   * @param partitioned whether the output is partitioned, which takes 2 more bytes per edge
   * @param readerRecords the reader's prefetch limit
   * @param lightEdgeCount if positive, the input is read twice, first for about this many of its
   *     lightest edges
   */
  record Scan(
      int chunkCapacity,
      boolean pruned,
      boolean partitioned,
      int readerBytes,
      long readerRecords,
      int batchRows,
      long lightEdgeCount)
      implements Operation {
    static final int PADDING_BYTES = ChunkWriter.SLICE_INDEX_BYTES + 4 * TaskMemory.ALIGNMENT_BYTES;

    private static final int LIGHT_EDGES_PER_VERTEX = 4;

    /** On a denser share, reading twice costs more than building the forest once per chunk. */
    private static final int MAX_REREAD_EDGES_PER_VERTEX = 8;

    /** The forest of a smaller part of a clustered graph rejects too few of the other edges. */
    private static final int MAX_EDGES_PER_LIGHT_EDGE = 3;

    private static final long MIN_LIGHT_EDGES = 2L * EdgeBatch.MAX_CAPACITY;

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
          + readerBytes
          + PADDING_BYTES;
    }

    @Override
    public long getBufferedRecords() {
      return readerRecords + batchRows + chunkCapacity;
    }

    @Override
    public int getMaxRunCount() {
      return Integer.MAX_VALUE;
    }

    @Override
    public Operation shrinkToInputs(List<Run> inputs) {
      int capacity = (int) Math.min(chunkCapacity, Runs.countRecords(inputs));
      return new Scan(
          capacity, pruned, partitioned, readerBytes, readerRecords, batchRows, lightEdgeCount);
    }

    /** Returns this scan with two passes over {@code recordCount} edges, if that saves time. */
    Scan withSecondPass(VertexGroups groups, long recordCount) {
      long vertexCount = groups.getPartitionDomain().maxVertexCount();
      long lightCount = Math.min(LIGHT_EDGES_PER_VERTEX * vertexCount, chunkCapacity * 7L / 8);
      return carriesForest(groups)
              && lightCount >= MIN_LIGHT_EDGES
              && recordCount > chunkCapacity
              && recordCount <= MAX_REREAD_EDGES_PER_VERTEX * vertexCount
              && recordCount <= MAX_EDGES_PER_LIGHT_EDGE * lightCount
          ? new Scan(
              chunkCapacity, pruned, partitioned, readerBytes, readerRecords, batchRows, lightCount)
          : this;
    }
  }

  /** Merges sorted runs into their sorted forest. */
  record Merge(RunMerger merger) implements Operation {
    @Override
    public Operation shrinkToInputs(List<Run> inputs) {
      return new Merge(new RunMerger(inputs.size(), merger.pageRows(), merger.prefetchPages()));
    }

    @Override
    public long getMemoryBytes(VertexGroups groups) {
      return merger.getRequiredBytes(groups.domain())
          + VertexTable.getRequiredBytes(groups.getPartitionDomain());
    }

    @Override
    public long getBufferedRecords() {
      return merger.getBufferedRecords();
    }

    @Override
    public int getMaxRunCount() {
      return merger.runCount();
    }
  }
}
