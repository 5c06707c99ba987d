package com.bilwater.winnow.core.statistics;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.SideDeclaration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The resolved columns of an input, in the order that its {@code InputShape} defines.
 *
 * <p>Loading stores every row as given, self-loops included. Numbers are finite and never -0.0,
 * except for {@link #SKIPPED_WEIGHT}.
 *
 * @param weighted whether the last FLOAT64 column is a weight; the weight of a point is not
 *     negative
 * @param geographic whether the coordinates are a range-checked latitude and longitude, in degrees
 * @param declaredVertexCount the vertex count that the file's header declares, or 0
 * @param weightBits 16 or 32 if the source stores weights as floats of that size, else 0
 * @param skipsInvalidRows whether readers skip a row with a missing or non-numeric value instead of
 *     refusing it
 * @param side null for a main input, and for the initial centers of releases before 4.0.0
 */
public record InputSchema(
    List<Column> columns,
    boolean weighted,
    boolean geographic,
    long declaredVertexCount,
    int weightBits,
    boolean skipsInvalidRows,
    @Nullable SideDeclaration side) {
  /**
   * The weight of a skipped edge. It is outside every weight range, so the row only adds its
   * vertices.
   */
  public static final double SKIPPED_WEIGHT = Double.POSITIVE_INFINITY;

  public InputSchema(
      List<Column> columns, boolean weighted, boolean geographic, long declaredVertexCount) {
    this(columns, weighted, geographic, declaredVertexCount, 0, false);
  }

  public InputSchema(
      List<Column> columns,
      boolean weighted,
      boolean geographic,
      long declaredVertexCount,
      int weightBits,
      boolean skipsInvalidRows) {
    this(columns, weighted, geographic, declaredVertexCount, weightBits, skipsInvalidRows, null);
  }

  public static InputSchema createSideSchema(
      List<Column> columns, boolean geographic, SideDeclaration side) {
    return new InputSchema(columns, false, geographic, 0, 0, false, side);
  }

  public InputSchema withWeightBits(int bits) {
    return new InputSchema(
        columns, weighted, geographic, declaredVertexCount, bits, skipsInvalidRows, side);
  }

  public InputSchema withSkipping(boolean skips) {
    return new InputSchema(
        columns, weighted, geographic, declaredVertexCount, weightBits, skips, side);
  }

  /**
   * Returns the weight that the source would hold for {@code weight}. A limit on weights includes
   * that value, so that a limit of 0.1 keeps the 32-bit 0.1, which is slightly larger.
   */
  public double roundWeight(double weight) {
    double rounded =
        switch (weightBits) {
          case Float.SIZE -> (float) weight;
          case Short.SIZE -> Float.float16ToFloat(Float.floatToFloat16((float) weight));
          default -> weight;
        };
    return Double.isInfinite(rounded) ? weight : rounded + 0.0;
  }

  /** Returns the value of {@code --metric} that applies to points, or null for a graph. */
  public @Nullable String getMetricName() {
    if (columns.getFirst().type() != ColumnType.FLOAT64) {
      return null;
    }
    return geographic ? "geographic" : "euclidean";
  }

  /** Returns the column that identifies each point, if there is one. It is the last. */
  public @Nullable Column getRowIdColumn() {
    return side == null
            && columns.getFirst().type() == ColumnType.FLOAT64
            && columns.getLast().type() != ColumnType.FLOAT64
        ? columns.getLast()
        : null;
  }

  /**
   * Returns the number of columns before the row id, or before the named columns of a side input. A
   * weight is the last of them.
   */
  public int getValueColumnCount() {
    if (side != null) {
      return columns.size() - side.listNamedColumns().size();
    }
    return columns.size() - (getRowIdColumn() == null ? 0 : 1);
  }

  /** Returns the number of coordinate columns of points. */
  public int getCoordinateCount() {
    return getValueColumnCount() - (weighted ? 1 : 0);
  }

  /** Returns whether the vertex ids of edges are strings. */
  public boolean hasStringIds() {
    return side == null && columns.getFirst().type() == ColumnType.STRING;
  }

  /** Returns the declaration of a named column of a side input, and otherwise null. */
  public @Nullable SideColumn findSideColumn(int column) {
    return side == null || column < getValueColumnCount()
        ? null
        : side.listNamedColumns().get(column - getValueColumnCount());
  }

  /** Returns whether {@code column} is a named column of a side input, of {@code kind}. */
  public boolean isSideColumn(int column, SideColumn.Kind kind) {
    SideColumn declared = findSideColumn(column);
    return declared != null && declared.kind() == kind;
  }

  /** Returns whether a reader marks the missing values of {@code column} in a row that it keeps. */
  public boolean isOptional(int column) {
    SideColumn declared = findSideColumn(column);
    return declared != null && declared.optional();
  }

  public List<ColumnType> getTypes() {
    return Column.getTypes(columns);
  }
}
