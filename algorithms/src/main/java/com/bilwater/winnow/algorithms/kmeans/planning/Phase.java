package com.bilwater.winnow.algorithms.kmeans.planning;

/** The kinds of rounds, in the order in which they run. */
public enum Phase {
  /** Samples new candidates. */
  SEED,
  /** Finds each candidate's weight and centroid. Reclustering then reduces them to k centers. */
  WEIGH,
  /** Moves each center toward the centroid of its points. */
  LLOYD,
  /** Sums the rows around each site of a pool, and chooses k of the sites. */
  SURVEY,
  /** Computes the point counts and the cost of the final centers. */
  MEASURE
}
