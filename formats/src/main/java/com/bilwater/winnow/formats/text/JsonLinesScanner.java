package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.schema.NameKeys;
import com.bilwater.winnow.stores.source.InputErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the objects of a range of JSON Lines into batches. An absent member is a missing value. */
final class JsonLinesScanner {
  private final RowParser parsers;
  private final RecordBatch batch;
  private final RecordWriter writer;
  private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();

  private final NameKeys keys;

  /** The fields that the job stores or tests. */
  private final Map<String, Integer> fieldsByKey = new LinkedHashMap<>();

  /** Set if a member that the sample lacks may be a weight or a further coordinate. */
  private final @Nullable Set<String> expectedKeys;

  // The fields of the current line. An offset is -1 until its field occurs.
  private final int[] startOffsets;
  private final int[] endOffsets;
  private byte[] values = new byte[256];
  private int valueBytes;

  JsonLinesScanner(
      ColumnSelection selection, RowParser parsers, RecordBatch batch, RecordWriter writer) {
    List<String> fieldNames = selection.fieldNames();
    InputSchema schema = selection.schema();
    boolean inferenceOpen =
        selection.evidence().columnsInferred()
            && schema.side() == null
            && !schema.geographic()
            && (!schema.weighted() || schema.getMetricName() != null);
    keys = new NameKeys(List.of(fieldNames));
    expectedKeys = inferenceOpen ? Set.copyOf(keys.listKeys(fieldNames)) : null;
    this.parsers = parsers;
    this.batch = batch;
    this.writer = writer;
    startOffsets = new int[fieldNames.size()];
    endOffsets = new int[fieldNames.size()];
    RowFilter filter = parsers.getFilter();
    for (int field = 0; field < fieldNames.size(); field++) {
      if (parsers.getFieldParser(field) != null || (filter != null && filter.readsField(field))) {
        fieldsByKey.put(keys.getKey(fieldNames.get(field)), field);
      }
    }
  }

  /** Writes the records that start before {@code endOffset}, and returns their count. */
  long scanRecords(LineBuffer lines, long endOffset) throws IOException {
    RowFilter filter = parsers.getFilter();
    long recordCount = 0;
    int stringBytes = 0;
    while (lines.getOffset() < endOffset && lines.readLine()) {
      String line = decodeLine(lines);
      if (line.isBlank()) {
        continue;
      }
      Arrays.fill(startOffsets, -1);
      Arrays.fill(endOffsets, -1);
      valueBytes = 0;
      JsonLines.visitFields(line, this::isRequired, this::addField, this::checkObject);
      if (filter == null
          || filter.acceptRow(values, field -> startOffsets[field], field -> endOffsets[field])) {
        storeRow();
        recordCount++;
        stringBytes += Math.min(valueBytes, InputLimits.MAX_ID_BYTES);
        if (batch.getRowCount() == batch.getCapacity()
            || stringBytes > RecordBatch.MAX_STRING_BYTES - InputLimits.MAX_ID_BYTES) {
          flushBatch();
          stringBytes = 0;
        }
      }
    }
    flushBatch();
    return recordCount;
  }

  private String decodeLine(LineBuffer lines) {
    try {
      return decoder
          .decode(
              ByteBuffer.wrap(
                  lines.getBytes(),
                  lines.getLineStart(),
                  lines.getLineEnd() - lines.getLineStart()))
          .toString();
    } catch (CharacterCodingException _) {
      throw new LineException("the line is not valid UTF-8, which JSON requires; convert the file");
    }
  }

  private boolean isRequired(String path) {
    String key = keys.getKey(path);
    if (expectedKeys != null && !expectedKeys.contains(key)) {
      throw new LineException(
          ErrorCode.INPUT_AMBIGUOUS,
          "the member %s may be a weight or a coordinate, but the first lines lack it; select the columns with --columns"
              .formatted(InputErrors.quoteText(path)));
    }
    return fieldsByKey.containsKey(key);
  }

  private void checkObject(String path) {
    if (fieldsByKey.containsKey(keys.getKey(path))) {
      throw createMemberError(path, "is an object");
    }
  }

  private static LineException createMemberError(String path, String problem) {
    return new LineException(
        "the member %s %s, but must be one number or string"
            .formatted(InputErrors.quoteText(path), problem));
  }

  private void addField(String path, String text) {
    int field = Objects.requireNonNull(fieldsByKey.get(keys.getKey(path)));
    if (startOffsets[field] >= 0 || text.equals(JsonLines.ARRAY)) {
      throw createMemberError(
          path, startOffsets[field] >= 0 ? "occurs twice, in any letter case" : "is an array");
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (values.length < valueBytes + bytes.length) {
      values = Arrays.copyOf(values, 2 * (valueBytes + bytes.length));
    }
    System.arraycopy(bytes, 0, values, valueBytes, bytes.length);
    startOffsets[field] = valueBytes;
    valueBytes += bytes.length;
    endOffsets[field] = valueBytes;
  }

  private void storeRow() {
    int row = batch.getRowCount();
    for (int field : fieldsByKey.values()) {
      FieldParser parser = parsers.getFieldParser(field);
      int start = Math.max(0, startOffsets[field]);
      int end = Math.max(0, endOffsets[field]);
      if (parser != null
          && !parser.storeValue(values, start, end, batch, row)
          && !parser.skipValue(values, start, end, batch, row)) {
        throw parser.createError(new String(values, start, end - start, StandardCharsets.UTF_8));
      }
    }
    batch.setRowCount(row + 1);
  }

  private void flushBatch() {
    if (batch.getRowCount() > 0) {
      writer.writeBatch(batch);
      batch.setRowCount(0);
    }
  }
}
