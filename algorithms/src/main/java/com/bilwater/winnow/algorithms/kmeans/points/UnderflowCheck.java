package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;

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

  /** Throws if a searched point differs from its center by a distance whose square underflows. */
  public void checkDistances(PointBatch batch, PointSet centers) {
    for (int row = 0; row < batch.rowCount; row++) {
      if (batch.squaredDistances[row] < MIN_SQUARED_DISTANCE) {
        for (int dimension = 0; dimension < batch.coordinates.length; dimension++) {
          if (batch.coordinates[dimension][row]
              != centers.getCoordinate(batch.nearestCenters[row], dimension)) {
            throw createCoordinateError();
          }
        }
      }
    }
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
