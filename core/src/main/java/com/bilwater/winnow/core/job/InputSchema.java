package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import java.util.List;

/**
 * The resolved columns of an input, in the order that its {@link InputShape} defines.
 *
 * <p>Loading stores every row as given, self-loops included. Numbers are finite and never -0.0.
 *
 * @param weighted whether the last column is a weight; the weight of a point is not negative
 * @param geographic whether the coordinates are a range-checked latitude and longitude, in degrees
 * @param declaredVertexCount the vertex count that the file's header declares, or 0
 */
public record InputSchema(
    List<Column> columns, boolean weighted, boolean geographic, long declaredVertexCount) {
  public List<ColumnType> getTypes() {
    return Column.getTypes(columns);
  }
}
