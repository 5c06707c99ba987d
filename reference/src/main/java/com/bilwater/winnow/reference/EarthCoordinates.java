package com.bilwater.winnow.reference;

/** Converts between degrees and Cartesian kilometers on a sphere. */
final class EarthCoordinates {
  private static final double RADIUS_KM = 6371;
  private static final int STEPS_PER_DEGREE = 2;
  private static final int MAX_STEP = 360 * STEPS_PER_DEGREE;

  /** The sine and cosine of each step from -360 to 360 degrees. */
  private static final double[] TABLE = new double[2 * (2 * MAX_STEP + 1)];

  static {
    for (int step = -MAX_STEP; step <= MAX_STEP; step++) {
      double radians = Math.toRadians((double) step / STEPS_PER_DEGREE);
      TABLE[2 * (step + MAX_STEP)] = Math.sin(radians);
      TABLE[2 * (step + MAX_STEP) + 1] = Math.cos(radians);
    }
  }

  private EarthCoordinates() {}

  /** Stores x, y and z in {@code point}. Both angles are within 360 degrees of 0. */
  static void convertToCartesian(double latitude, double longitude, double[] point) {
    computeSineAndCosine(latitude, point);
    point[2] = RADIUS_KM * point[1];
    double parallelRadius = RADIUS_KM * point[0];
    computeSineAndCosine(longitude, point);
    point[0] *= parallelRadius;
    point[1] *= parallelRadius;
  }

  static double convertChordToArc(double chordKm) {
    return 2 * RADIUS_KM * Math.asin(Math.min(1, chordKm / (2 * RADIUS_KM)));
  }

  /**
   * Stores the cosine and then the sine, by angle addition from the nearest step. The remainder is
   * below 0.005 radians, so its series are exact to 1e-16, and faster than {@link Math#sin}.
   */
  private static void computeSineAndCosine(double degrees, double[] target) {
    double step = Math.rint(degrees * STEPS_PER_DEGREE);
    double remainder = Math.toRadians(degrees - step / STEPS_PER_DEGREE);
    double square = remainder * remainder;
    double sine = remainder * (1 - square * (1.0 / 6 - square * (1.0 / 120)));
    double cosine = 1 - square * (0.5 - square * (1.0 / 24));
    int index = 2 * ((int) step + MAX_STEP);
    target[0] = TABLE[index + 1] * cosine - TABLE[index] * sine;
    target[1] = TABLE[index] * cosine + TABLE[index + 1] * sine;
  }
}
