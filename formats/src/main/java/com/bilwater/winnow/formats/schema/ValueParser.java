package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.job.InputSchema;

/** Converts text to the type of one column of a schema, and validates it. */
public final class ValueParser {
  private final int column;
  private final ColumnType type;
  private final ValueRange range;
  private final NumberParser numbers;

  public ValueParser(InputSchema schema, int column, byte decimalPoint) {
    this.column = column;
    type = schema.columns().get(column).type();
    range = ValueRange.forColumn(schema, column);
    numbers = new NumberParser(decimalPoint);
  }

  /** Stores the value in {@code row} of {@code batch}; returns false if it is invalid. */
  public boolean storeValue(byte[] bytes, int start, int end, RecordBatch batch, int row) {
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
    return valid;
  }

  /** Describes the valid values, for an error message. */
  public String describeExpectedValue() {
    return switch (type) {
      case FLOAT64 -> range.description();
      case INT64 -> "a signed 64-bit integer";
      case STRING -> "an id of 1 to %d bytes".formatted(InputLimits.MAX_ID_BYTES);
    };
  }

  /** Returns the usual remedy for an invalid value. */
  public String describeRemedy() {
    return type == ColumnType.INT64
        ? "correct the row, or pass --id-type string to read ids as text"
        : "correct or remove the row";
  }
}
