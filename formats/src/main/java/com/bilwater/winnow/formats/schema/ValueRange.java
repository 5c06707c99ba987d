package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.statistics.InputSchema;

/** The closed range of the valid values of a FLOAT64 column. */
public record ValueRange(double min, double max, String description) {
  public static final ValueRange FINITE =
      new ValueRange(-Double.MAX_VALUE, Double.MAX_VALUE, "a finite number");

  private static final ValueRange LATITUDE = new ValueRange(-90, 90, "a latitude in [-90, 90]");
  static final ValueRange LONGITUDE = new ValueRange(-180, 180, "a longitude in [-180, 180]");
  private static final ValueRange POINT_WEIGHT =
      new ValueRange(0, Double.MAX_VALUE, "a finite weight of at least 0");

  public static ValueRange forColumn(InputSchema schema, int column) {
    if (schema.geographic() && column < 2) {
      return column == 0 ? LATITUDE : LONGITUDE;
    }
    boolean hasPoints = schema.columns().getFirst().type() == ColumnType.FLOAT64;
    return hasPoints && schema.weighted() && column == schema.getCoordinateCount()
        ? POINT_WEIGHT
        : FINITE;
  }

  /** Returns false for NaN. */
  public boolean containsValue(double value) {
    return value >= min && value <= max;
  }

  /**
   * As {@link #findInvalidValue}, but passes over values that are not finite if {@code
   * skipsMissing}.
   */
  public int findRefusedValue(double[] values, int start, int end, boolean skipsMissing) {
    int index = findInvalidValue(values, start, end);
    while (skipsMissing && index < end && !Double.isFinite(values[index])) {
      index = findInvalidValue(values, index + 1, end);
    }
    return index;
  }

  /** Returns the first index in [start, end) whose value is invalid, or else {@code end}. */
  public int findInvalidValue(double[] values, int start, int end) {
    for (int index = start; index < end; index++) {
      if (!containsValue(values[index])) {
        return index;
      }
    }
    return end;
  }
}
