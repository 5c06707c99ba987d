package com.bilwater.winnow.core.job;

/** The kind of records that an algorithm reads. */
public enum InputShape {
  /** Source and target (both INT64 or both STRING), then a FLOAT64 weight if the input has one. */
  EDGES,
  /**
   * One FLOAT64 column per coordinate, then a FLOAT64 weight if a weight column was named, then an
   * INT64 or STRING row id if an id column was named.
   */
  POINTS
}
