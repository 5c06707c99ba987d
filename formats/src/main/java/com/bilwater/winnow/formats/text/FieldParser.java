package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.DigitGrouping;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.schema.MissingValues;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.formats.schema.ValueParser;
import com.bilwater.winnow.formats.schema.ValueRange;
import com.bilwater.winnow.stores.source.InputErrors;
import java.nio.charset.StandardCharsets;

/** Validates and stores the unquoted values of one column. */
final class FieldParser {
  private final ColumnSelection selection;
  private final int column;
  private final ColumnType type;
  private final ValueRange range;
  private final TextDialect dialect;
  private final ValueParser values;
  private final boolean idTypeInferred;
  private final int nameLength;
  private final long minId;
  private final long maxId;

  FieldParser(ColumnSelection selection, int column, TextDialect dialect) {
    this.selection = selection;
    this.column = column;
    this.dialect = dialect;
    nameLength = selection.describeColumn(column).getBytes(StandardCharsets.UTF_8).length;
    type = selection.schema().columns().get(column).type();
    range = ValueRange.forColumn(selection.schema(), column);
    idTypeInferred =
        selection.evidence().idTypeInferred() && !dialect.format().hasNumberedVertices();
    values = new ValueParser(selection.schema(), column, dialect.getDecimalPoint(), idTypeInferred);
    long vertexCount = selection.schema().declaredVertexCount();
    minId = vertexCount == 0 ? Long.MIN_VALUE : 0;
    maxId = vertexCount == 0 ? Long.MAX_VALUE : vertexCount;
  }

  int getColumn() {
    return column;
  }

  ColumnType getType() {
    return type;
  }

  boolean isIdTypeInferred() {
    return idTypeInferred;
  }

  /** Stores the value in {@code row} of {@code batch}; returns false if it is invalid. */
  boolean storeValue(byte[] bytes, int start, int end, RecordBatch batch, int row) {
    return !isNull(bytes, start, end)
        && values.storeValue(bytes, start, end, batch, row)
        && findValueOutOfRange(batch, row, row + 1) > row;
  }

  private boolean isNull(byte[] bytes, int start, int end) {
    return dialect.isNull(bytes, start, end)
        || (dialect.format() != InputFormat.JSON_LINES && values.isNullMarker(bytes, start, end));
  }

  /**
   * Marks a value that {@link #storeValue} refused as missing, if its row may be skipped. A
   * repeated header may not.
   */
  boolean skipValue(byte[] bytes, int start, int end, RecordBatch batch, int row) {
    return !isColumnName(bytes, start, end) && values.skipValue(bytes, start, end, batch, row);
  }

  private boolean isColumnName(byte[] bytes, int start, int end) {
    return end - start == nameLength
        && new String(bytes, start, nameLength, StandardCharsets.UTF_8)
            .equalsIgnoreCase(selection.describeColumn(column));
  }

  /** Returns the first of the rows whose finite number is out of range, or else {@code endRow}. */
  int findValueOutOfRange(RecordBatch batch, int startRow, int endRow) {
    if (type == ColumnType.FLOAT64 && range.min() > ValueRange.FINITE.min()) {
      return range.findInvalidValue(batch.getDoubles(column), startRow, endRow);
    }
    if (type == ColumnType.INT64 && minId > Long.MIN_VALUE) {
      long[] ids = batch.getLongs(column);
      for (int row = startRow; row < endRow; row++) {
        if (ids[row] < minId || ids[row] > maxId) {
          return row;
        }
      }
    }
    return endRow;
  }

  /** Explains why {@link #storeValue} refused {@code text}. */
  LineException createError(String text) {
    String name = selection.describeColumn(column);
    String subject = "the value %s in column %s ".formatted(InputErrors.quoteText(text), name);
    if (text.isEmpty()) {
      return new LineException(
          subject + "is missing; fill in the empty field or remove the row" + MissingValues.REMEDY);
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (isNull(bytes, 0, bytes.length)) {
      return new LineException(
          subject + "stands for a null; fill it in or remove the row" + MissingValues.REMEDY);
    }
    if (values.isAmbiguousId(bytes, 0, bytes.length)) {
      return new LineException(ErrorCode.INPUT_AMBIGUOUS, subject + values.describeAmbiguousId());
    }
    if (type == ColumnType.STRING) {
      return new LineException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          subject
              + "is longer than the limit of %d bytes for an id"
                  .formatted(InputLimits.MAX_ID_BYTES));
    }
    String expected = values.describeExpectedValue();
    String remedy = values.describeRemedy(text);
    if (type == ColumnType.INT64 && minId > Long.MIN_VALUE) {
      expected = "an id of the %d vertices that the file declares".formatted(maxId);
    } else if (text.equalsIgnoreCase(name)) {
      remedy = "remove the repeated header, or pass the parts as a directory";
    } else if (text.indexOf('\u2212') < 0 && DigitGrouping.isFormattedNumber(text)) {
      remedy = describeNumberForm(text, remedy);
    } else if (values.isSkippable(bytes, 0, bytes.length)) {
      remedy += MissingValues.REMEDY;
    }
    return new LineException("%sis not %s; %s".formatted(subject, expected, remedy));
  }

  /** Returns the remedy for a number that is invalid, perhaps only for its separators. */
  private String describeNumberForm(String text, String remedy) {
    if (type == ColumnType.INT64) {
      return text.matches("[+-]?[0-9]+")
          ? remedy
          : "an integer id is written like 1234567, without a thousands separator or a fraction; "
              + remedy;
    }
    if (!NumberParser.isNumber(text)) {
      return "write all numbers like 1234.5, without a thousands separator or padding";
    }
    String otherMark = dialect.decimalComma() ? "." : ",";
    return text.contains(otherMark)
        ? "\"%s\" may be a decimal mark or a thousands separator; pass --decimal-mark %s, or remove the thousands separators"
            .formatted(otherMark, dialect.decimalComma() ? "point" : "comma")
        : remedy;
  }
}
