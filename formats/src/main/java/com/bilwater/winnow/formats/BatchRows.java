package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Boxes the rows of a batch, for previews. */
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
}
