package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.stores.source.InputErrors;
import java.nio.charset.StandardCharsets;

/**
 * Guards a graph whose ids are strings only because of sampled rows that {@code --where} rejects.
 * If all its selected ids are numbers, {@code 21} and {@code 21.0} are one vertex, so it refuses
 * such a spelling until a split has shown an id that is no number.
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
    String ambiguousId = null;
    for (int index = 0; !confirmed && index < 2 * batch.getRowCount(); index++) {
      StringColumn ids = batch.getStrings(index % 2);
      int row = index / 2;
      if (!isPlainInteger(ids.getBytes(), ids.getOffset(row), ids.getLength(row))) {
        String id =
            new String(
                ids.getBytes(), ids.getOffset(row), ids.getLength(row), StandardCharsets.UTF_8);
        confirmed = SourceField.Kind.classifyValue(id) != SourceField.Kind.NUMBER;
        ambiguousId = id.matches("-[1-9][0-9]*") ? ambiguousId : id;
      }
    }
    if (ambiguousId != null && !confirmed) {
      throw InputErrors.createAmbiguous(
          location,
          "--where selects the id %s, which may be a number or a name; pass --id-type integer or --id-type string"
              .formatted(InputErrors.quoteText(ambiguousId)));
    }
    writer.writeBatch(batch);
  }

  private static boolean isPlainInteger(byte[] bytes, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] < '0' || bytes[index] > '9') {
        return false;
      }
    }
    return length < 2 || bytes[offset] != '0';
  }
}
