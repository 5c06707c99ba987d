package com.bilwater.winnow.algorithms.kmeans;

import java.util.Arrays;

/** A cube around most points of a set, which outliers do not enlarge. */
record CentralCube(double[] middle, double side) {
  private static final int MAX_SAMPLE_COUNT = 128;

  /** In a smaller cube, squared distances could underflow and tie. */
  private static final double MIN_SIDE = 0x1p-400;

  static CentralCube create(PointSet points) {
    double[] middle = new double[points.getDimensionCount()];
    double[] sample = new double[Math.min(MAX_SAMPLE_COUNT, points.getCount())];
    int outlierCount = sample.length / 32;
    double side = 0;
    for (int dimension = 0; dimension < middle.length; dimension++) {
      for (int index = 0; index < sample.length; index++) {
        sample[index] =
            points.getCoordinate(
                (int) ((long) index * points.getCount() / sample.length), dimension);
      }
      Arrays.sort(sample);
      double range = sample[sample.length - 1 - outlierCount] - sample[outlierCount];
      middle[dimension] = sample[outlierCount] + range / 2;
      side = Math.max(side, 2 * range);
    }
    return new CentralCube(middle, Math.max(MIN_SIDE, side));
  }
}
