package com.bilwater.winnow.core.statistics;

import com.bilwater.winnow.core.data.ColumnType;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What loading learns about a side input. It is independent of how the input was split.
 *
 * @param maxDistinctCounts by the index of each text column, an upper bound on its distinct values,
 *     which fails with probability below 1e-9
 */
public record SideTable(
    InputSchema schema,
    long recordCount,
    List<ColumnSummary> columns,
    Map<Integer, Long> maxDistinctCounts) {
  /**
   * The values of one column. A component is 0 if the column has no value of its type.
   *
   * @param minInteger of strings, the least IPv4 address, or -1 if one is no address
   * @param textBytes the total length of the strings, also of names that an algorithm reads as
   *     integers
   * @param maxTextBytes the length of the longest string
   */
  public record ColumnSummary(
      long minInteger,
      long maxInteger,
      double minValue,
      double maxValue,
      long textBytes,
      int maxTextBytes,
      long missingCount) {}

  public List<ColumnType> getTypes() {
    return schema.getTypes();
  }

  public int getPartition() {
    return Objects.requireNonNull(schema.side()).partition();
  }

  /** Returns the largest absolute value of a coordinate, or 0. */
  double getMaxMagnitude() {
    return columns.stream()
        .limit(schema.getCoordinateCount())
        .mapToDouble(column -> Math.max(-column.minValue, column.maxValue))
        .max()
        .orElse(0);
  }
}
