package com.bilwater.winnow.core.statistics;

import com.bilwater.winnow.core.data.ColumnType;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** What loading learns about a side input. It is independent of how the input was split. */
public record SideTable(InputSchema schema, long recordCount, List<ColumnSummary> columns) {
  /**
   * The values of one column. A component is 0 if the column has no value of its type.
   *
   * @param textBytes the total length of the strings
   */
  public record ColumnSummary(
      long minInteger,
      long maxInteger,
      double minValue,
      double maxValue,
      long textBytes,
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

  /** Returns the statistics of the rows of this table and of {@code other}. */
  public SideTable mergeWith(SideTable other) {
    return new SideTable(
        schema,
        recordCount + other.recordCount,
        IntStream.range(0, columns.size()).mapToObj(column -> mergeColumn(column, other)).toList());
  }

  private ColumnSummary mergeColumn(int column, SideTable other) {
    ColumnSummary first = columns.get(column);
    ColumnSummary second = other.columns.get(column);
    ColumnSummary firstRange = first.missingCount == recordCount ? second : first;
    ColumnSummary secondRange = second.missingCount == other.recordCount ? firstRange : second;
    return new ColumnSummary(
        Math.min(firstRange.minInteger, secondRange.minInteger),
        Math.max(firstRange.maxInteger, secondRange.maxInteger),
        Math.min(firstRange.minValue, secondRange.minValue),
        Math.max(firstRange.maxValue, secondRange.maxValue),
        first.textBytes + second.textBytes,
        first.missingCount + second.missingCount);
  }
}
