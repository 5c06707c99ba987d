package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.VertexDomain;

/**
 * The tiled order of a {@linkplain JoinRuns join run} on dense ids, which are divided into stripes.
 *
 * <p>The edges ascend by the stripe of their higher id. Within a stripe they ascend by higher id in
 * the lower half of the ids, and by lower id in the upper half. There a {@link BitmapJoiner} reads
 * its bitmap sequentially, and writes only one stripe, which fits a core's cache.
 */
final class JoinOrder {
  private static final int MAX_STRIPE_BITS = 21;

  /** Threads see each other's new members only after a stripe, so there are at least 32. */
  private static final int MIN_STRIPE_COUNT_BITS = 5;

  /** A smaller bitmap stays in the last-level cache. */
  private static final long MIN_TILED_ID_COUNT = 1L << 26;

  /** With fewer edges per vertex, the lower half of the ids has no giant component. */
  private static final double MIN_TILED_DEGREE = 1.75;

  private final long minId;
  private final int stripeBits;
  private final int droppedLowerBits;
  private final long firstTiledStripe;

  JoinOrder(VertexDomain domain) {
    long idCount = domain.getIdCount();
    minId = domain.minId();
    stripeBits = getStripeBits(idCount);
    droppedLowerBits = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(idCount - 1) - stripeBits);
    firstTiledStripe = (idCount / 2) >>> stripeBits;
  }

  /** Returns the base-2 logarithm of a stripe's ids, which fill whole words of a bitmap. */
  static int getStripeBits(long idCount) {
    return Math.clamp(
        Long.SIZE - 1L - Long.numberOfLeadingZeros(idCount) - MIN_STRIPE_COUNT_BITS,
        Integer.numberOfTrailingZeros(Integer.SIZE),
        MAX_STRIPE_BITS);
  }

  /** Returns the size from which the join runs of each of {@code taskCount} tasks are tiled. */
  static long getMinTiledSize(VertexDomain domain, long taskCount) {
    return domain.isDense() && domain.getIdCount() >= MIN_TILED_ID_COUNT
        ? (long) (MIN_TILED_DEGREE * (double) domain.maxVertexCount()) / taskCount
        : Long.MAX_VALUE;
  }

  long getStripe(long id) {
    return (id - minId) >>> stripeBits;
  }

  /** Returns an edge's position in this order, which is in the stripe of its higher id's offset. */
  long getPosition(long lowerId, long higherId) {
    long stripe = getStripe(higherId);
    return stripe < firstTiledStripe
        ? higherId - minId
        : (stripe << stripeBits) | ((lowerId - minId) >>> droppedLowerBits);
  }
}
