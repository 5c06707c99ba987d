package com.bilwater.winnow.core.data;

import java.util.List;

/** A named column of an input or a result. */
public record Column(String name, ColumnType type) {
  /** Returns the types of {@code columns}, in order. */
  public static List<ColumnType> getTypes(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }
}
