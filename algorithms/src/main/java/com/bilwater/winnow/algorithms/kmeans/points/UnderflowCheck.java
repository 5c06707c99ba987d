package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.stream.IntStream;

/**
 * Ends a job whose result would depend on values that underflow in its {@link PointSpace}. Tiny
 * values that do not affect the result are accepted.
 *
 * @param extremeCoordinate the input's coordinate of the largest magnitude
 * @param maxWeight the input's largest weight
 */
public record UnderflowCheck(double extremeCoordinate, double maxWeight) {
  /** For a space whose values are not checked. */
  public static final UnderflowCheck UNIT = new UnderflowCheck(1, 1);

  /** The smallest scaled coordinate whose difference from any other has a normal square. */
  static final double MIN_COORDINATE = 0x1p-425;

  /** The smallest scaled sum that 2^40 underflowed terms do not change. */
  static final double MIN_SUM = 0x1p-860;

  private static final double MIN_SQUARED_DISTANCE = 0x1p-960;

  /** Gives every nonzero difference below that distance a normal square. */
  private static final double DIFFERENCE_SCALE = 0x1p600;

  /**
   * Corrects the nearest center of each searched point whose squared distance underflows. Throws if
   * only the scaling makes a distance so small.
   */
  public void resolveUnderflows(PointBatch batch, PointSet centers) {
    double[] center = new double[batch.coordinates.length];
    double[] point = new double[center.length];
    for (int row = 0; row < batch.rowCount; row++) {
      if (batch.squaredDistances[row] < MIN_SQUARED_DISTANCE) {
        centers.getPoint(batch.nearestCenters[row], center);
        if (differs(center, batch.getPoint(row, point))) {
          if (Math.getExponent(extremeCoordinate) > PointSpace.MAX_EXPONENT) {
            throw createCoordinateError();
          }
          batch.nearestCenters[row] = findNearestCenter(point, centers);
          batch.squaredDistances[row] =
              centers.computeSquaredDistance(batch.nearestCenters[row], point);
        }
      }
    }
  }

  private static boolean differs(double[] first, double[] second) {
    return IntStream.range(0, first.length).anyMatch(axis -> first[axis] != second[axis]);
  }

  /** The squares of distant centers overflow, which leaves them distant. */
  private static int findNearestCenter(double[] point, PointSet centers) {
    double smallest = Double.POSITIVE_INFINITY;
    int nearest = 0;
    for (int index = 0; index < centers.getCount(); index++) {
      double sum = 0;
      for (int axis = 0; axis < point.length && sum < smallest; axis++) {
        double difference = (point[axis] - centers.getCoordinate(index, axis)) * DIFFERENCE_SCALE;
        sum = Math.fma(difference, difference, sum);
      }
      if (sum < smallest) {
        smallest = sum;
        nearest = index;
      }
    }
    return nearest;
  }

  /** Throws if a scaled sum of weights or costs is positive but near the underflow threshold. */
  void checkSum(double sum, boolean weighted) {
    if (sum > 0 && sum < MIN_SUM) {
      throw weighted ? createWeightError() : createCoordinateError();
    }
  }

  WinnowException createCoordinateError() {
    return createError("coordinate", extremeCoordinate, "the distances between other rows");
  }

  WinnowException createWeightError() {
    return createError("weight", maxWeight, "the weights or weighted distances of other rows");
  }

  private static WinnowException createError(String name, double value, String smallValues) {
    return new WinnowException(
        ErrorCode.INPUT_LIMIT_EXCEEDED,
        "The input has the %s %s, beside which %s underflow in 64-bit arithmetic; remove the rows with no-data values, or round tiny values to 0"
            .formatted(name, value, smallValues));
  }
}
