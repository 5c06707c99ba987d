package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.core.hash.Hashing;

/**
 * The pseudorandom edge order (rank, lower id, weight), where the rank hashes both endpoints.
 *
 * <p>For a given lower id the rank is a bijection of the higher id. So (rank, lower id) identifies
 * an edge, its duplicates are adjacent with the lightest first, and a weighted edge needs only
 * three words while it is sorted.
 */
record RankOrder(long key, boolean weighted) {
  long computeRank(long lowerId, long higherId) {
    return Hashing.hashLong(Hashing.hashLong(key, lowerId), higherId);
  }

  /** Returns the rank that bounds the smallest {@code fraction} of all ranks, inclusive. */
  static long getMaxRank(double fraction) {
    return (long) ((fraction - 0.5) * 0x1p64);
  }

  void computeRanks(EdgeBatch edges, long[] ranks) {
    long[] lowerIds = edges.getLowerIds();
    long[] higherIds = edges.getHigherIds();
    int count = edges.getSize();
    for (int index = 0; index < count; index++) {
      ranks[index] = computeRank(lowerIds[index], higherIds[index]);
    }
  }

  /** Makes the rank each edge's key. The weight, if there is one, replaces the higher id. */
  void assignRanks(EdgeBatch edges) {
    long[] keys = edges.getKeys();
    if (!weighted) {
      computeRanks(edges, keys);
      return;
    }
    long[] lowerIds = edges.getLowerIds();
    long[] higherIds = edges.getHigherIds();
    int count = edges.getSize();
    for (int index = 0; index < count; index++) {
      long rank = computeRank(lowerIds[index], higherIds[index]);
      higherIds[index] = keys[index];
      keys[index] = rank;
    }
  }

  /** Restores the higher ids and weights that {@link #assignRanks} replaced. */
  void restoreEdges(EdgeBatch edges) {
    if (!weighted) {
      return;
    }
    long[] keys = edges.getKeys();
    long[] lowerIds = edges.getLowerIds();
    long[] higherIds = edges.getHigherIds();
    int count = edges.getSize();
    for (int index = 0; index < count; index++) {
      long higherId = HashInverse.invertHash(Hashing.hashLong(key, lowerIds[index]), keys[index]);
      keys[index] = higherIds[index];
      higherIds[index] = higherId;
    }
  }
}
