package com.bilwater.winnow.algorithms.kmeans;

/** The kinds of rounds, in the order in which they run. */
enum Phase {
  /** Samples new candidates. */
  SEED,
  /** Finds each candidate's weight and centroid, and reclusters them if no such round follows. */
  WEIGH,
  /** Reduces the weighted candidates to k centers. */
  RECLUSTER,
  /** Moves each center toward the centroid of its points. */
  LLOYD,
  /** Computes the point counts and the cost of the final centers. */
  MEASURE
}
