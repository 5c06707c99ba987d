package com.bilwater.winnow.core.data;

import java.util.List;

/**
 * A column that an algorithm reads from a side input.
 *
 * @param names the names that the column may have, in any letter case; the first is preferred
 * @param optional whether the column or a value may be absent, which is stored as NaN or as an
 *     empty string
 */
public record SideColumn(Kind kind, List<String> names, boolean optional) {
  /** What a column holds. */
  public enum Kind {
    /** One FLOAT64 column for each coordinate of the main input. It is declared first. */
    COORDINATES,
    /** An id of the main input's type, which a graph algorithm reads as INT64. */
    VERTEX,
    NUMBER,
    TEXT
  }

  public static SideColumn createCoordinates() {
    return new SideColumn(Kind.COORDINATES, List.of(), false);
  }

  public static SideColumn createVertex(String... names) {
    return new SideColumn(Kind.VERTEX, List.of(names), false);
  }

  public static SideColumn createNumber(String... names) {
    return new SideColumn(Kind.NUMBER, List.of(names), false);
  }

  public static SideColumn createText(String... names) {
    return new SideColumn(Kind.TEXT, List.of(names), false);
  }

  /** Returns the stored type, where vertex ids have {@code idType}. */
  public ColumnType getType(ColumnType idType) {
    return switch (kind) {
      case COORDINATES, NUMBER -> ColumnType.FLOAT64;
      case TEXT -> ColumnType.STRING;
      case VERTEX -> idType;
    };
  }

  /** Returns this number or text column as an optional one. */
  public SideColumn toOptional() {
    if (kind != Kind.NUMBER && kind != Kind.TEXT) {
      throw new IllegalStateException("A column of kind " + kind + " cannot be optional");
    }
    return new SideColumn(kind, names, true);
  }
}
