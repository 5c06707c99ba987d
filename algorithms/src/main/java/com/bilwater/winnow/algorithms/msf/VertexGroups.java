package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.hash.Hashing;

/**
 * Partitions edges by the unordered pair of their endpoints' groups (Karloff, Suri, Vassilvitskii
 * 2010). Each vertex occurs in g partitions, so their forests have at most g x n edges in total.
 *
 * <p>A group is the low bits of a dense id's offset, or of a sparse id's hash. Groupings therefore
 * nest: a partition of fewer groups is a union of whole partitions, and edges are partitioned once.
 *
 * @param groupCount g, a power of two up to {@link #MAX_GROUP_COUNT}
 */
record VertexGroups(VertexDomain domain, long hashKey, int groupCount) {
  static final int MAX_GROUP_COUNT = 64;

  /** A group exceeds its size bound with probability e^-26, and there are 127 possible groups. */
  private static final double TAIL_EXPONENT = 26;

  VertexGroups withGroupCount(int count) {
    return new VertexGroups(domain, hashKey, count);
  }

  int getPartitionCount() {
    return groupCount * (groupCount + 1) / 2;
  }

  /** Returns an exclusive upper bound on the partition labels, which are not consecutive. */
  int getPartitionLimit() {
    return groupCount * MAX_GROUP_COUNT;
  }

  /** Stores the partitions of {@code count} edges in {@code partitions}. */
  void computePartitions(long[] sources, long[] targets, int count, int[] partitions) {
    boolean dense = domain.isDense();
    for (int index = 0; index < count; index++) {
      partitions[index] =
          getPartition(getGroup(sources[index], dense), getGroup(targets[index], dense));
    }
  }

  private static int getPartition(int firstGroup, int secondGroup) {
    return Math.max(firstGroup, secondGroup) * MAX_GROUP_COUNT + Math.min(firstGroup, secondGroup);
  }

  private int getGroup(long id, boolean dense) {
    return (int) (dense ? id - domain.minId() : Hashing.hashLong(hashKey, id)) & (groupCount - 1);
  }

  /** Returns the partition that contains {@code finerPartition}, of a larger group count. */
  int getEnclosingPartition(int finerPartition) {
    int mask = groupCount - 1;
    return getPartition((finerPartition / MAX_GROUP_COUNT) & mask, finerPartition & mask);
  }

  /**
   * Returns the domain of a partition's {@linkplain #getLocalIds local ids}. Its vertex bound is
   * worst-case for dense ids. For sparse ids it is Bernstein's, and fails anywhere in a job with
   * probability below 1e-9.
   */
  VertexDomain getPartitionDomain() {
    if (groupCount <= 2) {
      return domain;
    }
    if (domain.isDense()) {
      long idCount = 2 * Math.ceilDiv(domain.getIdCount(), groupCount);
      return new VertexDomain(0, idCount - 1, Math.min(idCount, domain.maxVertexCount()));
    }
    double meanSize = (double) domain.maxVertexCount() / groupCount;
    long groupSize = (long) (meanSize + Math.sqrt(2 * TAIL_EXPONENT * meanSize) + TAIL_EXPONENT);
    return domain.limitVertexCount(2 * groupSize);
  }

  /**
   * Maps {@code count} ids of one partition, one to one, into {@link #getPartitionDomain}. Returns
   * {@code ids} itself or {@code scratch}.
   */
  long[] getLocalIds(int partition, long[] ids, int count, long[] scratch) {
    if (groupCount <= 2 || !domain.isDense()) {
      return ids;
    }
    long minId = domain.minId();
    int groupBits = Integer.numberOfTrailingZeros(groupCount);
    int groupDifference = (partition / MAX_GROUP_COUNT) ^ (partition % MAX_GROUP_COUNT);
    int distinguishingBit =
        groupDifference == 0 ? 0 : Integer.numberOfTrailingZeros(groupDifference);
    for (int index = 0; index < count; index++) {
      long offset = ids[index] - minId;
      scratch[index] = ((offset >>> groupBits) << 1) | ((offset >>> distinguishingBit) & 1);
    }
    return scratch;
  }
}
