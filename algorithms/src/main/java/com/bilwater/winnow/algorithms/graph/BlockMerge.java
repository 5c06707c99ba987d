package com.bilwater.winnow.algorithms.graph;

import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs one block at a time, with no comparison per edge.
 *
 * <p>Each run has a slot of the window. The smallest of the edges that are {@code stride} positions
 * into each run is a lower bound on all later ones, so binary searches for it give the next block.
 * The sink prunes the block, and only the survivors are sorted, within the CPU cache. The stride
 * adapts so that a block nearly fills a batch.
 */
final class BlockMerge {
  private static final long NO_LIMIT = -1;

  /** Further reads of a run would exhaust its prefetched pages, and wait for a round trip. */
  private static final int MAX_READS_PER_TURN = 32;

  private final EdgeBuffer window;
  private final int runCount;
  private final int slotEdges;
  private final int blockCapacity;
  private final int maxStride;
  private final long[] headPositions;
  private final int[] bufferedCounts;
  private final boolean[] exhausted;
  private int stride;

  /** The sorted runs of a merge. */
  interface RunSource {
    /** Returns 0 to {@link #getReadEdges} more edges of {@code run}, or null at its end. */
    @Nullable EdgeBatch readEdges(int run);
  }

  /** The edges of a block: a range of each slot, which is valid until that slot is refilled. */
  @SuppressWarnings("ArrayRecordComponent")
  record Ranges(long[] positions, int[] counts) {
    Ranges(int runCount) {
      this(new long[runCount], new int[runCount]);
    }
  }

  /** Creates a merge whose {@code window} holds {@code slotEdges} edges per run. */
  BlockMerge(EdgeBuffer window, int runCount, int slotEdges) {
    this.window = window;
    this.runCount = runCount;
    this.slotEdges = slotEdges;
    blockCapacity = Math.clamp((long) runCount * slotEdges, 1, EdgeBatch.MAX_CAPACITY);
    maxStride = slotEdges - getReadEdges(slotEdges) + 1;
    stride = Math.clamp(blockCapacity / Math.max(1, runCount), 1, maxStride);
    headPositions = new long[runCount];
    bufferedCounts = new int[runCount];
    exhausted = new boolean[runCount];
  }

  /** Returns the most edges that one read may return. */
  static int getReadEdges(int slotEdges) {
    return Math.min(Math.ceilDiv(slotEdges, 2), EdgeBatch.MAX_CAPACITY);
  }

  /** Passes all edges to {@code sink} in order, duplicates included. */
  void mergeEdges(RunSource source, SortedEdgeSink sink) {
    EdgeBatch block = new EdgeBatch(blockCapacity);
    BatchSorter sorter = new BatchSorter(blockCapacity);
    Ranges ranges = new Ranges(runCount);
    while (true) {
      // Runs take turns, so those that need further reads wait for them at the same time.
      do {
        for (int run = 0; run < runCount; run++) {
          if (isBelow(run, stride)) {
            appendBatch(run, window, source);
          }
        }
      } while (!canCutBlock());
      if (!cutBlock(ranges)) {
        return;
      }
      for (int run = 0; run < runCount; run++) {
        // A block exceeds a batch only at stride 1, where all of its edges are equal.
        if (block.getSize() + ranges.counts()[run] > blockCapacity) {
          emitBatch(block, sorter, sink);
        }
        window.copyEdges(ranges.positions()[run], ranges.counts()[run], block);
      }
      emitBatch(block, sorter, sink);
    }
  }

  private static void emitBatch(EdgeBatch block, BatchSorter sorter, SortedEdgeSink sink) {
    sink.pruneEdges(block);
    sorter.sortBatch(block);
    sink.acceptEdges(block);
    block.setSize(0);
  }

  /**
   * Fills a slot through a {@code view} of the window, unless that takes more than {@link
   * #MAX_READS_PER_TURN}. Threads may fill different slots at once.
   */
  void fillSlot(int run, EdgeBuffer view, RunSource source) {
    for (int count = 0; count < MAX_READS_PER_TURN && isBelow(run, maxStride); count++) {
      appendBatch(run, view, source);
    }
  }

  boolean areSlotsFull() {
    return hasEdges(maxStride);
  }

  private boolean isBelow(int run, int minCount) {
    return bufferedCounts[run] < minCount && !exhausted[run];
  }

  private void appendBatch(int run, EdgeBuffer view, RunSource source) {
    long slotPosition = (long) run * slotEdges;
    if (headPositions[run] != slotPosition) {
      view.moveEdges(headPositions[run], slotPosition, bufferedCounts[run]);
      headPositions[run] = slotPosition;
    }
    EdgeBatch edges = source.readEdges(run);
    if (edges == null) {
      exhausted[run] = true;
      return;
    }
    view.writeEdges(slotPosition + bufferedCounts[run], edges, 0, edges.getSize());
    bufferedCounts[run] += edges.getSize();
  }

  /** Returns whether the slots hold enough edges for {@link #cutBlock}. */
  boolean canCutBlock() {
    return hasEdges(stride);
  }

  /** Returns whether the slot of each run that has not ended holds {@code minCount} edges. */
  private boolean hasEdges(int minCount) {
    for (int run = 0; run < runCount; run++) {
      if (isBelow(run, minCount)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Moves the next block from the slots to {@code ranges}; returns false at the end of all runs.
   */
  boolean cutBlock(Ranges ranges) {
    long edgeCount = countBlockEdges(findLimitPosition(), ranges.counts());
    while (edgeCount > blockCapacity && stride > 1) {
      stride = stride * 3 / 4;
      edgeCount = countBlockEdges(findLimitPosition(), ranges.counts());
    }
    for (int run = 0; run < runCount; run++) {
      ranges.positions()[run] = headPositions[run];
      headPositions[run] += ranges.counts()[run];
      bufferedCounts[run] -= ranges.counts()[run];
    }
    if (edgeCount < blockCapacity / 2) {
      stride = Math.min(maxStride, stride + stride / 4 + 1);
    }
    return edgeCount > 0;
  }

  /** Returns the last edge of the next block, or {@link #NO_LIMIT} if every run ends before it. */
  private long findLimitPosition() {
    long limitPosition = NO_LIMIT;
    for (int run = 0; run < runCount; run++) {
      long position = headPositions[run] + stride - 1;
      if (bufferedCounts[run] >= stride
          && (limitPosition == NO_LIMIT || window.precedesEdge(position, limitPosition))) {
        limitPosition = position;
      }
    }
    return limitPosition;
  }

  private long countBlockEdges(long limitPosition, int[] blockCounts) {
    long edgeCount = 0;
    for (int run = 0; run < runCount; run++) {
      int maxCount = Math.min(stride, bufferedCounts[run]);
      blockCounts[run] =
          limitPosition == NO_LIMIT
              ? maxCount
              : countEdgesUpTo(limitPosition, headPositions[run], maxCount);
      edgeCount += blockCounts[run];
    }
    return edgeCount;
  }

  private int countEdgesUpTo(long limitPosition, long start, int maxCount) {
    int low = 0;
    int high = maxCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (window.precedesEdge(limitPosition, start + middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    if (start + low <= limitPosition && limitPosition < start + maxCount) {
      throw new IllegalStateException("Run " + start / slotEdges + " of a merge is not sorted");
    }
    return low;
  }
}
