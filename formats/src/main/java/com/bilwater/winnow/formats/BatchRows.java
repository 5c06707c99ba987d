package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Boxes or copies single rows of a batch. */
public final class BatchRows {
  private BatchRows() {}

  /** Returns one {@link Long}, {@link Double} or {@link String} per column. */
  public static List<Object> getValues(RecordBatch batch, int row) {
    List<Object> values = new ArrayList<>();
    for (int column = 0; column < batch.getTypes().size(); column++) {
      values.add(
          switch (batch.getTypes().get(column)) {
            case INT64 -> batch.getLongs(column)[row];
            case FLOAT64 -> batch.getDoubles(column)[row];
            case STRING -> {
              StringColumn strings = batch.getStrings(column);
              yield new String(
                  strings.getBytes(),
                  strings.getOffset(row),
                  strings.getLength(row),
                  StandardCharsets.UTF_8);
            }
          });
    }
    return values;
  }

  /**
   * Sets a value of the row after the last of {@code target}, and returns the string bytes of its
   * column.
   */
  public static int appendValue(
      RecordBatch source, int column, int row, RecordBatch target, int targetColumn) {
    int targetRow = target.getRowCount();
    switch (source.getTypes().get(column)) {
      case INT64 -> target.getLongs(targetColumn)[targetRow] = source.getLongs(column)[row];
      case FLOAT64 -> target.getDoubles(targetColumn)[targetRow] = source.getDoubles(column)[row];
      case STRING -> {
        StringColumn strings = source.getStrings(column);
        target
            .getStrings(targetColumn)
            .setValue(
                targetRow, strings.getBytes(), strings.getOffset(row), strings.getLength(row));
        return target.getStrings(targetColumn).getOffset(targetRow + 1);
      }
    }
    return 0;
  }
}
