package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * What every task of a matching job knows about the job.
 *
 * @param sortsByIds see {@link RankOrder}
 */
record MatchingGraph(
    long seed, VertexDomain domain, boolean weighted, WeightRange weightRange, boolean sortsByIds) {
  private static final VertexDomain ALL_VALUES =
      new VertexDomain(Long.MIN_VALUE, Long.MAX_VALUE, 1);

  /** Returns the order in which the greedy algorithm visits edges. */
  RankOrder getRankOrder() {
    return new RankOrder(Hashing.deriveKey(seed, 0), weighted, sortsByIds);
  }

  /** Returns ranks for sampling, which are independent of {@link #getRankOrder}. */
  RankOrder getSampleOrder() {
    return new RankOrder(Hashing.deriveKey(seed, 1), weighted, false);
  }

  /** Returns this graph with the ranks that select the sample of the {@link WeightWindows}. */
  MatchingGraph deriveSampleGraph() {
    return new MatchingGraph(Hashing.deriveKey(seed, 4), domain, weighted, weightRange, false);
  }

  /**
   * Returns this graph with ranks that are independent of the greedy matching, and runs that are
   * sorted by id.
   */
  MatchingGraph deriveAugmentingGraph() {
    return new MatchingGraph(Hashing.deriveKey(seed, 3), domain, weighted, weightRange, true);
  }

  /** Returns the value range of an edge buffer's id columns; see {@link RankOrder#assignRanks}. */
  VertexDomain getBufferDomain() {
    return weighted ? ALL_VALUES : domain;
  }

  /** Returns whether two bitmaps of the id range are no larger than a hash set of the vertices. */
  boolean hasDenseIds() {
    return domain.getIdCount() / 4 <= SparseVertexSet.getRequiredBytes(domain.maxVertexCount());
  }

  /** Returns the memory of a set of at most {@code capacity} vertices, alignment included. */
  long getVertexSetBytes(long capacity) {
    return TaskMemory.ALIGNMENT_BYTES
        + (hasDenseIds()
            ? DenseVertexSet.getRequiredBytes(domain)
            : SparseVertexSet.getRequiredBytes(capacity));
  }

  VertexSet createVertexSet(TaskMemory memory, long capacity) {
    return hasDenseIds()
        ? new DenseVertexSet(memory, domain)
        : new SparseVertexSet(
            memory,
            capacity,
            Hashing.hashLong(Hashing.deriveKey(seed, 2), domain.minId() ^ domain.maxId()));
  }
}
