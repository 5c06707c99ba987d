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

  /**
   * Throws if a searched point differs from its center by a distance whose square underflows, and
   * either only the scaling makes it so small, or another center is as near.
   */
  public void checkDistances(PointBatch batch, PointSet centers) {
    double[] center = new double[batch.coordinates.length];
    double[] other = new double[center.length];
    for (int row = 0; row < batch.rowCount; row++) {
      if (batch.squaredDistances[row] < MIN_SQUARED_DISTANCE) {
        centers.getPoint(batch.nearestCenters[row], center);
        if (differs(center, batch.getPoint(row, other))
            && (Math.getExponent(extremeCoordinate) > PointSpace.MAX_EXPONENT
                || hasNeighbor(center, centers, other))) {
          throw createCoordinateError();
        }
      }
    }
  }

  private static boolean differs(double[] first, double[] second) {
    return IntStream.range(0, first.length).anyMatch(axis -> first[axis] != second[axis]);
  }

  private static boolean hasNeighbor(double[] center, PointSet centers, double[] buffer) {
    for (int index = 0; index < centers.getCount(); index++) {
      double[] other = centers.getPoint(index, buffer);
      if (IntStream.range(0, center.length)
              .allMatch(axis -> Math.abs(center[axis] - other[axis]) < MIN_COORDINATE)
          && differs(center, other)) {
        return true;
      }
    }
    return false;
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
