package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Seeded point distributions that are hard for seeding, searching or summing. */
public enum PointShape {
  CITIES,
  UNIFORM,
  /** Cities with one point in 1,000 up to 10^30 away. */
  OUTLIERS,
  CAUCHY,
  LOG_NORMAL,
  /** Cities of radius 10 at coordinates near 10^14. */
  OFFSET,
  /** Small integers, so that many points repeat and many distances tie. */
  LATTICE,
  /** Cities whose radii span twelve orders of magnitude. */
  MULTISCALE;

  private static final int CITY_COUNT = 40;

  /** Copies coordinates that are indexed by dimension first; all weights are 1. */
  public static PointSet copyPoints(TaskContext context, double[][] coordinates) {
    PointBatch batch = new PointBatch(coordinates, new double[coordinates[0].length]);
    PointSet points = new PointSet(context.getMemory(), coordinates.length, coordinates[0].length);
    for (int row = 0; row < coordinates[0].length; row++) {
      points.addPoint(batch.getPoint(row, new double[coordinates.length]), 1);
    }
    return points;
  }

  public static double[][] sliceRows(double[][] points, int start, int count) {
    return Arrays.stream(points)
        .map(column -> Arrays.copyOfRange(column, start, start + count))
        .toArray(double[][]::new);
  }

  /** Returns coordinates indexed by dimension, then by row. */
  public double[][] createPoints(int rowCount, int dimensionCount, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double[] cities = random.doubles((long) CITY_COUNT * dimensionCount, 0, 1000).toArray();
    double[][] coordinates = new double[dimensionCount][rowCount];
    for (int row = 0; row < rowCount; row++) {
      int city = (int) StrictMath.pow(CITY_COUNT + 1, random.nextDouble()) - 1;
      double radius =
          switch (this) {
            case OUTLIERS ->
                random.nextInt(1000) == 0 ? StrictMath.pow(10, random.nextDouble(4, 30)) : 10;
            case CAUCHY -> 10 / random.nextGaussian();
            case LOG_NORMAL -> 10 * StrictMath.exp(2 * random.nextGaussian());
            case MULTISCALE -> StrictMath.pow(10, city % 12 - 10);
            default -> 10;
          };
      for (int dimension = 0; dimension < dimensionCount; dimension++) {
        double value = cities[city * dimensionCount + dimension] + radius * random.nextGaussian();
        coordinates[dimension][row] =
            switch (this) {
              case UNIFORM -> random.nextDouble();
              case LATTICE -> random.nextInt(12);
              case OFFSET -> value + 1e14;
              default -> value;
            };
      }
    }
    return coordinates;
  }
}
