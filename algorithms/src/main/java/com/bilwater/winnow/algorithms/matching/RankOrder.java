package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.HashInverse;
import com.bilwater.winnow.core.hash.Hashing;

/**
 * The pseudorandom edge order (rank, lower id, weight), where the rank hashes both endpoints.
 *
 * <p>For a given lower id the rank is a bijection of the higher id. So (rank, lower id) identifies
 * an edge, its duplicates are adjacent with the lightest first, and a weighted edge needs only
 * three words while it is sorted.
 *
 * <p>With {@code sortsByIds}, ranks only select edges, and the sort order is (lower id, higher id,
 * weight). A reader then visits the state of the lower ids sequentially.
 *
 * <p>Each loop applies one hash, because the JIT compiler does not vectorize a loop with two.
 */
final class RankOrder {
  private final long key;
  private final boolean weighted;
  private final boolean sortsByIds;
  private final long[] lowerHashes = new long[EdgeBatch.MAX_CAPACITY];

  RankOrder(long key, boolean weighted, boolean sortsByIds) {
    this.sortsByIds = sortsByIds;
    this.key = key;
    this.weighted = weighted;
  }

  /** Returns the rank that bounds the smallest {@code fraction} of all ranks, inclusive. */
  static long getMaxRank(double fraction) {
    return (long) ((fraction - 0.5) * 0x1p64);
  }

  void computeRanks(EdgeBatch edges, long[] ranks) {
    hashLowerIds(edges.getLowerIds(), edges.getSize());
    hashHigherIds(edges.getHigherIds(), edges.getSize(), ranks);
  }

  /** Makes the rank each edge's key. The weight, if there is one, replaces the higher id. */
  void assignRanks(EdgeBatch edges) {
    if (sortsByIds) {
      if (!weighted) {
        System.arraycopy(edges.getHigherIds(), 0, edges.getKeys(), 0, edges.getSize());
      }
      swapColumns(edges.getKeys(), edges.getLowerIds(), edges.getSize());
      swapColumns(edges.getLowerIds(), edges.getHigherIds(), edges.getSize());
      return;
    }
    computeRanks(edges, weighted ? edges.getHigherIds() : edges.getKeys());
    if (weighted) {
      swapColumns(edges.getKeys(), edges.getHigherIds(), edges.getSize());
    }
  }

  /** Restores the higher ids and weights that {@link #assignRanks} replaced. */
  void restoreEdges(EdgeBatch edges) {
    if (sortsByIds) {
      swapColumns(edges.getLowerIds(), edges.getHigherIds(), edges.getSize());
      swapColumns(edges.getKeys(), edges.getLowerIds(), edges.getSize());
    } else if (weighted) {
      hashLowerIds(edges.getLowerIds(), edges.getSize());
      invertRanks(edges.getKeys(), edges.getSize());
      swapColumns(edges.getKeys(), edges.getHigherIds(), edges.getSize());
    }
  }

  private void hashLowerIds(long[] lowerIds, int count) {
    for (int index = 0; index < count; index++) {
      lowerHashes[index] = Hashing.hashLong(key, lowerIds[index]);
    }
  }

  private void hashHigherIds(long[] higherIds, int count, long[] ranks) {
    for (int index = 0; index < count; index++) {
      ranks[index] = Hashing.hashLong(lowerHashes[index], higherIds[index]);
    }
  }

  private void invertRanks(long[] ranks, int count) {
    for (int index = 0; index < count; index++) {
      ranks[index] = HashInverse.invertHash(lowerHashes[index], ranks[index]);
    }
  }

  private static void swapColumns(long[] first, long[] second, int count) {
    for (int index = 0; index < count; index++) {
      long value = first[index];
      first[index] = second[index];
      second[index] = value;
    }
  }
}
