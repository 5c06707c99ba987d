package com.bilwater.winnow.algorithms.matching;

/** The edges that one round passes to the greedy algorithm, and their order. */
sealed interface EdgeWindow {
  /** The edges up to the broadcast limit edge, or all without a broadcast, in weight order. */
  record LightEdges() implements EdgeWindow {}

  /** The edges with a rank in an inclusive range, in rank order. */
  record RankRange(long minRank, long maxRank) implements EdgeWindow {}
}
