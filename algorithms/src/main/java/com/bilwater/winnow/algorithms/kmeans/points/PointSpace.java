package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The Euclidean space in which a job clusters: unit vectors for geographic input, else the input's
 * coordinates. The scales are powers of two, so they are exact, and keep squares in range.
 *
 * @param coordinateExponent coordinates are multiplied by 2 to this power
 * @param weightExponent weights are multiplied by 2 to this power, which makes them less than 2
 * @param idType the type of the row id that follows the values of an input row, if there is one
 */
public record PointSpace(
    int dimensionCount,
    boolean geographic,
    boolean weighted,
    int coordinateExponent,
    int weightExponent,
    @Nullable ColumnType idType,
    UnderflowCheck underflowCheck) {
  /** The largest binary exponent of a scaled input coordinate. */
  static final int MAX_EXPONENT = 440;

  /**
   * For an input with tiny values beside its largest. It leaves room for distant initial centers.
   */
  private static final int RAISED_EXPONENT = MAX_EXPONENT - 64;

  private static final int MAX_NEGLIGIBLE_EXPONENT = 64;

  public static PointSpace create(InputStatistics statistics) {
    InputSchema schema = statistics.schema();
    int columnCount = schema.getCoordinateCount();
    Column idColumn = schema.getRowIdColumn();
    List<Double> extremes =
        Stream.of(statistics.minValues(), statistics.maxValues())
            .flatMap(values -> values.stream().limit(columnCount))
            .filter(value -> value != 0)
            .sorted(Comparator.comparingDouble(Math::abs))
            .toList();
    double extremeCoordinate = extremes.isEmpty() ? 0 : extremes.getLast();
    double maxWeight = schema.weighted() ? statistics.maxValues().getLast() : 1;
    if (maxWeight == 0) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "Weight column '%s' is 0 in every row; name a column with a positive value or omit --weight-column"
              .formatted(schema.columns().get(columnCount).name()));
    }
    int exponent =
        schema.geographic() || extremes.isEmpty() ? 0 : Math.getExponent(extremeCoordinate);
    UnderflowCheck underflowCheck = new UnderflowCheck(extremeCoordinate, maxWeight);
    if (exponent > MAX_EXPONENT
        && Math.scalb(Math.abs(extremes.getFirst()), MAX_EXPONENT - exponent)
            < UnderflowCheck.MIN_COORDINATE) {
      throw underflowCheck.createCoordinateError();
    }
    double minWeight = schema.weighted() ? statistics.minValues().getLast() : 1;
    if (Math.getExponent(maxWeight) > MAX_EXPONENT
        && minWeight > 0
        && minWeight < maxWeight * UnderflowCheck.MIN_SUM) {
      throw underflowCheck.createWeightError();
    }
    boolean hasTinyValues =
        !schema.geographic()
            && !extremes.isEmpty()
            && getMinMagnitude(statistics, extremes.getFirst()) / Math.abs(extremeCoordinate)
                < UnderflowCheck.MIN_COORDINATE;
    int sideExponent = Math.max(exponent, Math.getExponent(statistics.maxSideMagnitude()));
    int raisedExponent =
        Math.clamp((long) MAX_EXPONENT - (sideExponent - exponent), -64, RAISED_EXPONENT);
    return new PointSpace(
        schema.geographic() ? Sphere.DIMENSION_COUNT : columnCount,
        schema.geographic(),
        schema.weighted(),
        Math.min(
            Math.clamp(exponent, hasTinyValues ? raisedExponent : -64, MAX_EXPONENT) - exponent,
            Double.MAX_EXPONENT),
        -Math.getExponent(maxWeight),
        idColumn == null ? null : idColumn.type(),
        underflowCheck);
  }

  /** The statistics of earlier releases have only the bounds of the columns. */
  private static double getMinMagnitude(InputStatistics statistics, double smallestBound) {
    return statistics.minMagnitude() > 0 ? statistics.minMagnitude() : Math.abs(smallestBound);
  }

  /** Returns the number of coordinate columns in the input and in the result. */
  public int getColumnCount() {
    return geographic ? 2 : dimensionCount;
  }

  /** Returns the number of columns of the input, with its weights and ids. */
  public int getInputColumnCount() {
    return getColumnCount() + (weighted ? 1 : 0) + (idType == null ? 0 : 1);
  }

  /** Replaces {@code centroid} with the nearest point that a result can express. */
  public void projectCenter(double[] centroid) {
    if (geographic) {
      Sphere.projectToSurface(centroid);
    }
  }

  /** Returns {@code point} in the coordinates of the input. */
  public double[] convertPoint(double[] point) {
    if (geographic) {
      return Sphere.convertToDegrees(point);
    }
    double[] coordinates = new double[dimensionCount];
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      coordinates[dimension] = removeScale(point[dimension]);
    }
    return coordinates;
  }

  /** Returns the point at a {@code position} in the coordinates of the input. */
  public double[] convertPosition(double[] position) {
    return geographic
        ? Sphere.convertToVector(position)
        : Arrays.stream(position).map(value -> Math.scalb(value, coordinateExponent)).toArray();
  }

  /** Converts a coordinate or a distance to the unit of the input. */
  public double removeScale(double value) {
    return Math.scalb(value, -coordinateExponent);
  }

  /** Converts a sum of weights to the unit of the input, or to the largest double if it is more. */
  public double convertWeight(double weight) {
    underflowCheck.checkSum(weight, weighted);
    return Math.min(Math.scalb(weight, -weightExponent), Double.MAX_VALUE);
  }

  /** Returns the scaled distance, or the distance along the surface in kilometers. */
  public double convertDistance(double squaredDistance) {
    double distance = Math.sqrt(squaredDistance);
    return geographic ? Sphere.convertToKilometers(distance) : distance;
  }

  /** Returns a weighted sum of squared distances in {@link #getCostUnit}; it can be infinite. */
  public double convertCost(double cost) {
    // Otherwise a cost near the underflow threshold is as negligible in the input's unit.
    if (-2 * coordinateExponent - weightExponent > MAX_NEGLIGIBLE_EXPONENT) {
      underflowCheck.checkSum(cost, weighted);
    }
    double factor = geographic ? Sphere.RADIUS_KM * Sphere.RADIUS_KM : 1;
    return Math.scalb(cost * factor, -2 * coordinateExponent - weightExponent);
  }

  public String getCostUnit() {
    return geographic ? "km^2" : "squared input units";
  }
}
