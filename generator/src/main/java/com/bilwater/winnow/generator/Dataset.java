package com.bilwater.winnow.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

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
  /**
   * One column. Its text is {@code prefix}, then the value divided by 10^{@code decimalCount}.
   *
   * @param prefix ASCII text that makes the column a STRING column, or empty
   */
  record Field(String name, String prefix, int decimalCount) {
    public ColumnType getType() {
      if (!prefix.isEmpty()) {
        return ColumnType.STRING;
      }
      return decimalCount == 0 ? ColumnType.INT64 : ColumnType.FLOAT64;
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
    for (int row = 0; row < rowCount; row++) {
      generateRecord(firstRow + row, values);
      for (int column = 0; column < values.length; column++) {
        switch (fields.get(column).getType()) {
          case INT64 -> batch.getLongs(column)[row] = values[column];
          case FLOAT64 -> batch.getDoubles(column)[row] = values[column] / divisors[column];
          case STRING -> {
            byte[] text = (fields.get(column).prefix() + values[column]).getBytes(UTF_8);
            batch.getStrings(column).setValue(row, text, 0, text.length);
          }
        }
      }
    }
    batch.setRowCount(rowCount);
  }
}
