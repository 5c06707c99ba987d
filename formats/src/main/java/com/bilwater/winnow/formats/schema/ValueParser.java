package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.statistics.InputSchema;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Converts text to the type of one column of a schema, and validates it. */
public final class ValueParser {
  private static final Pattern INFINITY =
      Pattern.compile("[+-]?inf(inity)?", Pattern.CASE_INSENSITIVE);

  private final int column;
  private final ColumnType type;
  private final ValueRange range;
  private final NumberParser numbers;
  private final boolean idTypeInferred;
  private final boolean skipsInvalidRows;
  private final boolean optional;
  private final boolean sideText;

  /** Creates a parser for typed input, which takes every id of the column's type literally. */
  public ValueParser(InputSchema schema, int column, byte decimalPoint) {
    this(schema, column, decimalPoint, false);
  }

  /** If {@code idTypeInferred}, then the {@link IdForms} with a second reading are invalid. */
  public ValueParser(InputSchema schema, int column, byte decimalPoint, boolean idTypeInferred) {
    this.idTypeInferred = idTypeInferred;
    this.column = column;
    skipsInvalidRows = schema.skipsInvalidRows();
    optional = schema.isOptional(column);
    SideColumn declared = schema.findSideColumn(column);
    sideText = declared != null && declared.kind() == SideColumn.Kind.TEXT;
    type = schema.columns().get(column).type();
    range = ValueRange.forColumn(schema, column);
    numbers = new NumberParser(decimalPoint);
  }

  /**
   * Returns whether the column is a side input's text, such as an attribute, and the value spells a
   * null.
   */
  public boolean isNullMarker(byte[] bytes, int start, int end) {
    return sideText
        && start < end
        && NullMarkers.DETECT.classifyField(bytes, start, end) == NullMarkers.NULL;
  }

  /** Stores the value in {@code row} of {@code batch}; returns false if it is invalid. */
  public boolean storeValue(byte[] bytes, int start, int end, RecordBatch batch, int row) {
    if (isAmbiguousId(bytes, start, end)) {
      return false;
    }
    if (type == ColumnType.STRING) {
      if (start == end || end - start > InputLimits.MAX_ID_BYTES) {
        return false;
      }
      batch.getStrings(column).setValue(row, bytes, start, end - start);
      return true;
    }
    if (type == ColumnType.FLOAT64) {
      double value = numbers.parseDouble(bytes, start, end);
      batch.getDoubles(column)[row] = value;
      return range.containsValue(value);
    }
    boolean valid = numbers.parseInteger(bytes, start, end);
    batch.getLongs(column)[row] = numbers.getIntegerValue();
    return valid && !(skipsInvalidRows && numbers.getIntegerValue() == MissingValues.MISSING_ID);
  }

  /**
   * Marks a value that {@link #storeValue} refused as missing, if it is optional or its row may be
   * skipped.
   */
  public boolean skipValue(byte[] bytes, int start, int end, RecordBatch batch, int row) {
    if (optional) {
      return storeOptional(
          new String(bytes, start, end - start, StandardCharsets.UTF_8), batch, row);
    }
    if (!skipsInvalidRows || !isSkippable(bytes, start, end)) {
      return false;
    }
    MissingValues.storeMissing(batch, column, row);
    return true;
  }

  /** An optional number may be infinite, which is not the same as missing. */
  private boolean storeOptional(String text, RecordBatch batch, int row) {
    if (type == ColumnType.FLOAT64 && INFINITY.matcher(text).matches()) {
      batch.getDoubles(column)[row] =
          text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    } else if (SourceField.isMissing(text)) {
      MissingValues.storeMissing(batch, column, row);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Returns whether a value that {@link #storeValue} refused is empty, null or no number at all. A
   * number out of range or in another notation shows a misread column instead, so it is never
   * skipped.
   */
  public boolean isSkippable(byte[] bytes, int start, int end) {
    if (type == ColumnType.STRING) {
      return end - start <= InputLimits.MAX_ID_BYTES;
    }
    for (int index = start; index < end; index++) {
      if (bytes[index] >= '0' && bytes[index] <= '9') {
        return !DigitGrouping.isNumeric(
            new String(bytes, start, end - start, StandardCharsets.UTF_8));
      }
    }
    return true;
  }

  /** Returns whether the field is an id that only {@code --id-type} makes valid. */
  public boolean isAmbiguousId(byte[] bytes, int start, int end) {
    return idTypeInferred
        && start < end
        && (type == ColumnType.STRING
            ? IdForms.isNullMarker(bytes, start, end)
            : type == ColumnType.INT64 && IdForms.hasLeadingZero(bytes, start, end));
  }

  /** Describes the readings of a value for which {@link #isAmbiguousId} holds. */
  public String describeAmbiguousId() {
    return type == ColumnType.STRING
        ? "may be a null or an id; remove the row, or pass --id-type string to read it as an id"
        : "has a leading zero, but the ids of the first records are integers; pass --id-type"
            + " string to keep such zeros or --id-type integer to ignore them";
  }

  /** Describes the valid values, for an error message. */
  public String describeExpectedValue() {
    return switch (type) {
      case FLOAT64 -> range.description();
      case INT64 ->
          skipsInvalidRows ? "a signed 64-bit integer above -2^63" : "a signed 64-bit integer";
      case STRING -> "an id of 1 to %d bytes".formatted(InputLimits.MAX_ID_BYTES);
    };
  }

  /** Returns the remedy for the invalid value {@code text}. */
  public String describeRemedy(String text) {
    if (text.indexOf('\u2212') >= 0 && type != ColumnType.STRING) {
      return "write the minus sign U+2212 as \"-\""
          + (type == ColumnType.INT64 ? ", or pass --id-type string" : "");
    }
    if (type == ColumnType.INT64) {
      return "correct the row, or pass --id-type string to read ids as text";
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    double value = numbers.parseDouble(bytes, 0, bytes.length);
    return range.equals(ValueRange.LONGITUDE) && value > 180 && value <= 360
        ? "subtract 360 from the longitudes above 180"
        : "correct or remove the row";
  }
}
