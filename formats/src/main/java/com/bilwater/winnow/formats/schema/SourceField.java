package com.bilwater.winnow.formats.schema;

import java.util.function.Supplier;

/**
 * A column as a file stores it.
 *
 * @param name the column's name, or empty if it has none
 * @param example describes the value of the first record, or the stored type, for error messages
 */
public record SourceField(String name, Kind kind, Supplier<String> example) {
  /** What the first record, or the stored type, shows about a column. */
  public enum Kind {
    NUMBER,
    /** Digits beyond the signed 64-bit range: a valid number, and a string when used as an id. */
    LARGE_INTEGER,
    TEXT
  }
}
