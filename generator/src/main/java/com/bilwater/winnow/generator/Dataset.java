package com.bilwater.winnow.generator;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import java.util.List;
import java.util.Objects;

/**
 * A synthetic input in which each record is a pure function of the parameters and its row number,
 * on any machine. Values are fixed-point numbers, so the text and the batches agree exactly.
 * Implementations are immutable and thread-safe.
 */
public interface Dataset {
  /** The value of a failed measurement, whose text is empty, NaN or a word. */
  long INVALID_VALUE = Long.MIN_VALUE;

  /** How the values of a column are written. */
  enum Notation {
    INTEGER_ID,
    DECIMAL,
    /** {@code edge-site-7}. */
    SITE_NAME,
    /** {@code edge-0000007.cdn.example.net}, which has 28 bytes for values below 10^7. */
    HOST_NAME,
    IPV4_ADDRESS
  }

  /** One column. A decimal is the value divided by 10^{@code decimalCount}. */
  record Field(String name, Notation notation, int decimalCount) {
    public ColumnType getType() {
      return switch (notation) {
        case INTEGER_ID -> ColumnType.INT64;
        case DECIMAL -> ColumnType.FLOAT64;
        case SITE_NAME, HOST_NAME, IPV4_ADDRESS -> ColumnType.STRING;
      };
    }
  }

  long getRecordCount();

  List<Field> getFields();

  /** Stores the fixed-point values of record {@code row} in {@code values}, one per field. */
  void generateRecord(long row, long[] values);

  default List<Column> getColumns() {
    return getFields().stream().map(field -> new Column(field.name(), field.getType())).toList();
  }

  /** Replaces the contents of {@code batch} with the values that parsing the CSV rows gives. */
  default void fillBatch(long firstRow, int rowCount, RecordBatch batch) {
    Objects.checkFromIndexSize(firstRow, rowCount, getRecordCount());
    List<Field> fields = getFields();
    double[] divisors =
        fields.stream().mapToDouble(field -> StrictMath.pow(10, field.decimalCount())).toArray();
    long[] values = new long[fields.size()];
    byte[] text = new byte[CsvEncoder.MAX_FIELD_BYTES];
    for (int row = 0; row < rowCount; row++) {
      generateRecord(firstRow + row, values);
      for (int column = 0; column < values.length; column++) {
        switch (fields.get(column).getType()) {
          case INT64 -> batch.getLongs(column)[row] = values[column];
          case FLOAT64 ->
              batch.getDoubles(column)[row] =
                  values[column] == INVALID_VALUE ? Double.NaN : values[column] / divisors[column];
          case STRING -> {
            int start =
                CsvEncoder.prependValue(text, text.length, fields.get(column), values[column]);
            batch.getStrings(column).setValue(row, text, start, text.length - start);
          }
        }
      }
    }
    batch.setRowCount(rowCount);
  }
}
