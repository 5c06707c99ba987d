package com.bilwater.winnow.algorithms.kmeans.points;

/**
 * Conversions between degrees and unit vectors.
 *
 * <p>Sines come from a fixed polynomial, which is reproducible like {@link StrictMath} and can be
 * vectorized. Arguments are reduced exactly, in degrees, so longitudes -180 and 180 give one
 * vector, and so do all longitudes at a pole.
 */
public final class Sphere {
  static final double RADIUS_KM = 6371;
  public static final int DIMENSION_COUNT = 3;

  /** Centers are rounded to 1e-12 degrees, so one that equals an input point prints like it. */
  private static final double STEPS_PER_DEGREE = 1e12;

  private Sphere() {}

  /** Writes the unit vectors of the first {@code rowCount} positions to three columns. */
  public static void convertToVectors(
      double[] latitudes, double[] longitudes, int rowCount, double[][] columns) {
    double[] x = columns[0];
    double[] y = columns[1];
    double[] z = columns[2];
    for (int row = 0; row < rowCount; row++) {
      double longitude = longitudes[row] - 360 * Math.rint(longitudes[row] * (1.0 / 360));
      double halfTurns = Math.rint(longitude * (1.0 / 180));
      x[row] = 90 - Math.abs(longitude);
      y[row] = (longitude - 180 * halfTurns) * (1 - 2 * Math.abs(halfTurns));
      z[row] = 90 - Math.abs(latitudes[row]);
    }
    for (double[] column : columns) {
      computeSines(column, column, rowCount);
    }
    for (int row = 0; row < rowCount; row++) {
      x[row] *= z[row];
      y[row] *= z[row];
    }
    computeSines(latitudes, z, rowCount);
  }

  /** Evaluates the Taylor series, whose truncation error is below 2e-18 in [-90, 90] degrees. */
  private static void computeSines(double[] degrees, double[] sines, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      double angle = degrees[row] * (Math.PI / 180);
      double square = angle * angle;
      double sum = 1 / 51090942171709440000.0;
      sum = Math.fma(sum, square, -1 / 121645100408832000.0);
      sum = Math.fma(sum, square, 1 / 355687428096000.0);
      sum = Math.fma(sum, square, -1 / 1307674368000.0);
      sum = Math.fma(sum, square, 1 / 6227020800.0);
      sum = Math.fma(sum, square, -1 / 39916800.0);
      sum = Math.fma(sum, square, 1 / 362880.0);
      sum = Math.fma(sum, square, -1 / 5040.0);
      sum = Math.fma(sum, square, 1 / 120.0);
      sum = Math.fma(sum, square, -1 / 6.0);
      sines[row] = Math.fma(sum * square, angle, angle);
    }
  }

  /** Returns the rounded latitude and longitude of the direction of {@code vector}. */
  public static double[] convertToDegrees(double[] vector) {
    double latitude =
        roundDegrees(StrictMath.atan2(vector[2], StrictMath.hypot(vector[0], vector[1])));
    double longitude =
        Math.abs(latitude) == 90
            ? 0
            : roundDegrees(StrictMath.atan2(vector[1] + 0.0, vector[0] + 0.0));
    return new double[] {latitude, longitude};
  }

  private static double roundDegrees(double radians) {
    return Math.rint(StrictMath.toDegrees(radians) * STEPS_PER_DEGREE) / STEPS_PER_DEGREE + 0.0;
  }

  /** Replaces {@code vector} with the unit vector of its rounded latitude and longitude. */
  static void projectToSurface(double[] vector) {
    System.arraycopy(convertToVector(convertToDegrees(vector)), 0, vector, 0, DIMENSION_COUNT);
  }

  /** Returns the unit vector of a latitude and a longitude. */
  static double[] convertToVector(double[] degrees) {
    double[][] columns = new double[DIMENSION_COUNT][1];
    convertToVectors(new double[] {degrees[0]}, new double[] {degrees[1]}, 1, columns);
    return new double[] {columns[0][0], columns[1][0], columns[2][0]};
  }

  /** Returns the great-circle distance between two unit vectors that are {@code chord} apart. */
  static double convertToKilometers(double chord) {
    return 2 * RADIUS_KM * StrictMath.asin(Math.min(1, chord / 2));
  }
}
