package com.bilwater.winnow.algorithms.pairs;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.HashInverse;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.hash.Hashing;

/**
 * Encodes a directed edge in three words, whose order groups the rows by pair, then by direction,
 * and sorts each group by weight. The first word is a hash of the pair.
 *
 * <p>Two ids, a weight and a direction would take one bit too many. But the ids differ in the
 * highest bit of their XOR. So the id in which that bit is 0 is stored without it, and followed by
 * the direction. The hash is a bijection of the XOR.
 */
record PairOrder(long hashKey) {
  /** The range of the words, for an {@link EdgeBuffer}. */
  static final VertexDomain WORD_DOMAIN = new VertexDomain(Long.MIN_VALUE, Long.MAX_VALUE, 1);

  /** Converts edges whose lower id is the source and whose higher id is the target. */
  void encodeEdges(EdgeBatch edges) {
    for (int row = 0; row < edges.getSize(); row++) {
      long source = edges.getLowerIds()[row];
      long difference = source ^ edges.getHigherIds()[row];
      long bit = Long.highestOneBit(difference);
      long direction = (source & bit) == 0 ? 0 : 1;
      long id = source ^ (difference & -direction);
      long word = bit == 0 ? id : (id & -bit) | ((id & (bit - 1)) << 1) | direction;
      edges.getHigherIds()[row] = edges.getKeys()[row];
      edges.getLowerIds()[row] = word;
      edges.getKeys()[row] = Hashing.hashLong(Hashing.hashLong(hashKey, word >>> 1), difference);
    }
  }

  void decodeEdges(EdgeBatch edges) {
    for (int row = 0; row < edges.getSize(); row++) {
      long word = edges.getLowerIds()[row];
      long difference =
          HashInverse.invertHash(Hashing.hashLong(hashKey, word >>> 1), edges.getKeys()[row]);
      long bit = Long.highestOneBit(difference);
      long id = bit == 0 ? word : (word & (-bit << 1)) | ((word >>> 1) & (bit - 1));
      long source = id ^ (difference & -(word & 1));
      edges.getKeys()[row] = edges.getHigherIds()[row];
      edges.getLowerIds()[row] = source;
      edges.getHigherIds()[row] = source ^ difference;
    }
  }

  /** Returns the partition of an encoded edge's key. It ascends with the key. */
  static int getPartition(long key, int partitionCount) {
    return (int) Math.unsignedMultiplyHigh(key ^ Long.MIN_VALUE, partitionCount);
  }
}
