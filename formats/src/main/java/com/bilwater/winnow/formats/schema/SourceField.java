package com.bilwater.winnow.formats.schema;

import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * A column as a file stores it.
 *
 * @param name the column's name, or empty if it has none
 * @param unit the unit that the stored type declares, such as {@code ns}, or empty
 * @param uuid whether the values are UUIDs, which are read as their text instead of their bytes
 * @param index whether the file marks the column as a row index instead of data
 * @param valueCount the length of a list of numbers; 1 for any other column
 * @param structure how the column relates to a nested one
 * @param example describes the value of the first record, or the stored type, for error messages
 */
public record SourceField(
    String name,
    Kind kind,
    String unit,
    boolean uuid,
    boolean index,
    int valueCount,
    Structure structure,
    Supplier<String> example) {
  /** Starts the unit of a coordinate, before the name of its reference system. */
  public static final String SYSTEM_UNIT = "of the reference system ";

  static final String STRING_TYPE = "strings";
  static final String UUID_TYPE = "UUIDs";

  private static final Pattern DIGITS = Pattern.compile("[+-]?[0-9]+");
  private static final Pattern PANDAS_INDEX = Pattern.compile("__index_level_[0-9]+__");

  /** The role of a column in a Parquet struct. */
  public enum Structure {
    NONE,
    /** A field of a struct with an unknown meaning. */
    STRUCT_FIELD,
    /** The values of a Spark ML vector, which stand for the whole vector. */
    VECTOR,
    /** The type, size or indices of such a vector. */
    VECTOR_METADATA
  }

  /** What the first records, or the stored type, show about a column. */
  public enum Kind {
    NUMBER,
    /**
     * Digits beyond the signed 64-bit range, or with a leading zero: a valid number, and a string
     * when used as an id.
     */
    LARGE_INTEGER,
    TEXT;

    /** Classifies a value of a text file or a partition directory. */
    public static Kind classifyValue(String value) {
      if (isLabel(value)) {
        return TEXT;
      }
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      return DIGITS.matcher(value).matches()
              && (IdForms.hasLeadingZero(bytes, 0, bytes.length)
                  || !new NumberParser((byte) '.').parseInteger(bytes, 0, bytes.length))
          ? LARGE_INTEGER
          : NUMBER;
    }
  }

  private static final Pattern MISSING_VALUE =
      Pattern.compile(
          "|[-?]|[+-]?(nan|inf|infinity)|n/?a|<na>|null|none|\\\\n|#n/a|#.*[!?]",
          Pattern.CASE_INSENSITIVE);

  /** Creates a column of single values without a unit. */
  public SourceField(String name, Kind kind, boolean index, Supplier<String> example) {
    this(name, kind, "", false, index, 1, Structure.NONE, example);
  }

  /** Returns whether {@code value} is text that does not stand for a number or a missing one. */
  public static boolean isLabel(String value) {
    return !DigitGrouping.isNumeric(value) && !isMissing(value);
  }

  /** Returns whether {@code value} is empty, or spells a null or a number that is not finite. */
  public static boolean isMissing(String value) {
    return MISSING_VALUE.matcher(value).matches();
  }

  /**
   * Returns whether the column only numbers the rows, as the unnamed index of a data frame does.
   */
  boolean isUnnamedIndex() {
    return (index && name.isEmpty()) || PANDAS_INDEX.matcher(name).matches();
  }

  boolean isData() {
    return !index && !isUnnamedIndex() && structure != Structure.VECTOR_METADATA;
  }

  /** Describes the type. The parts of an input must agree in this description. */
  String describeType() {
    if (structure == Structure.VECTOR) {
      return "Spark vectors";
    }
    String textType = uuid ? UUID_TYPE : STRING_TYPE;
    return (valueCount == 1 ? "" : "lists of " + valueCount + " ")
        + (kind == Kind.TEXT ? textType : "numbers")
        + (unit.isEmpty() ? "" : " in the unit " + unit);
  }
}
