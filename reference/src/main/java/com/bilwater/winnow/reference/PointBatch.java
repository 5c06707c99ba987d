package com.bilwater.winnow.reference;

/** Points by axis, and what a {@link CenterFilter} has found for each. */
final class PointBatch {
  /** Small enough for the CPU cache, and large enough for vector loops. */
  static final int CAPACITY = 1024;

  final double[][] columns;
  final int[] nearestCenters = new int[CAPACITY];
  final double[] squaredDistances = new double[CAPACITY];

  /** That of the second nearest center if it may be tied, and otherwise any greater value; or 0. */
  final double[] secondSquaredDistances = new double[CAPACITY];

  int size;

  PointBatch(int dimensionCount) {
    columns = new double[dimensionCount][CAPACITY];
  }
}
