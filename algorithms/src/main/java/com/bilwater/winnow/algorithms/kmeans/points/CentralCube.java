package com.bilwater.winnow.algorithms.kmeans.points;

import java.util.Arrays;

/** A cube around most points of a set, which outliers do not enlarge. */
@SuppressWarnings("ArrayRecordComponent")
public record CentralCube(double[] middle, double side) {
  private static final int MAX_SAMPLE_COUNT = 128;

  /** In a smaller cube, squared distances could underflow and tie. */
  private static final double MIN_SIDE = 0x1p-400;

  public static CentralCube create(PointSet points) {
    return create(points, false);
  }

  /** If {@code geographic}, the cube contains the latitudes and longitudes of unit vectors. */
  public static CentralCube create(PointSet points, boolean geographic) {
    double[] point = new double[points.getDimensionCount()];
    double[] middle = new double[geographic ? 2 : point.length];
    double[] sample = new double[Math.min(MAX_SAMPLE_COUNT, points.getCount())];
    int outlierCount = sample.length / 32;
    double side = 0;
    for (int dimension = 0; dimension < middle.length; dimension++) {
      for (int position = 0; position < sample.length; position++) {
        int index = (int) ((long) position * points.getCount() / sample.length);
        sample[position] =
            geographic
                ? Sphere.convertToDegrees(points.getPoint(index, point))[dimension]
                : points.getCoordinate(index, dimension);
      }
      Arrays.sort(sample);
      double range = sample[sample.length - 1 - outlierCount] - sample[outlierCount];
      middle[dimension] = sample[outlierCount] + range / 2;
      side = Math.max(side, 2 * range);
    }
    return new CentralCube(middle, Math.max(MIN_SIDE, side));
  }
}
