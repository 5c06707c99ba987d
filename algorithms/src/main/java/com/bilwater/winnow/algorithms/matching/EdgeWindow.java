package com.bilwater.winnow.algorithms.matching;

/** The edges that one round passes to the greedy algorithm, and their order. */
sealed interface EdgeWindow {
  default long maxRank() {
    return Long.MAX_VALUE;
  }

  /** The edges up to the broadcast {@link WindowLimit}, or all without one, in weight order. */
  record LightEdges() implements EdgeWindow {}

  /**
   * The edges with a rank in an inclusive range, in rank order.
   *
   * @param speculativeRows if positive, a map task whose splits each have at most this many live
   *     rows from {@code minRank} on writes all of them. If every task does, the round can finish
   *     the matching.
   */
  record RankRange(long minRank, long maxRank, long speculativeRows) implements EdgeWindow {}
}
