package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.stores.source.InputErrors;
import java.nio.charset.StandardCharsets;

/**
 * Refuses a split whose first batch has only numeric ids. It guards a graph whose ids are strings
 * because of the sampled rows that {@code --where} rejects, as the sample had no others.
 */
final class StringIdCheck implements RecordWriter {
  private final String location;
  private final RecordWriter writer;
  private boolean confirmed;

  StringIdCheck(String location, RecordWriter writer) {
    this.location = location;
    this.writer = writer;
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    boolean hasIds = false;
    for (int index = 0; !confirmed && index < 2 * batch.getRowCount(); index++) {
      StringColumn ids = batch.getStrings(index % 2);
      int row = index / 2;
      String id =
          new String(
              ids.getBytes(), ids.getOffset(row), ids.getLength(row), StandardCharsets.UTF_8);
      hasIds |= !id.isEmpty();
      confirmed = SourceField.Kind.classifyValue(id) != SourceField.Kind.NUMBER;
    }
    if (hasIds && !confirmed) {
      throw InputErrors.createAmbiguous(
          location,
          "--where selects rows with numeric ids, but rejects the first rows, which have text ids;"
              + " pass --id-type integer or --id-type string");
    }
    writer.writeBatch(batch);
  }
}
