package com.bilwater.winnow.algorithms.kmeans.planning;

/** The kinds of rounds, in the order in which they run. */
public enum Phase {
  /** Samples new candidates. */
  SEED,
  /** Finds each candidate's weight and centroid. Reclustering then reduces them to k centers. */
  WEIGH,
  /** Moves each center toward the centroid of its points. */
  LLOYD,
  /** Computes the point counts and the cost of the final centers. */
  MEASURE
}
