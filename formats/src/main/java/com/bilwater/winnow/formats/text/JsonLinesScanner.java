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
  private static final String OBJECT_PROBLEM = "is an object";

  /** Starts the member of a number in MongoDB's notation, which is no invalid value. */
  private static final String WRAPPED_NUMBER = "\"$number";

  private final RowParser parsers;
  private final RecordBatch batch;
  private final RecordWriter writer;
  private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();

  private final NameKeys keys;

  /** The fields that the job stores or tests. */
  private final Map<String, Integer> fieldsByKey = new LinkedHashMap<>();

  /** Set if a member that the sample lacks may be a weight or a further coordinate. */
  private final @Nullable Set<String> expectedKeys;

  /** By field, the spelling that prevails if an object has several, or null to refuse those. */
  private final @Nullable String[] exactNames;

  private final boolean skipsInvalidRows;

  // The fields of the current line. A path is null until its field occurs.
  private final @Nullable String[] paths;
  private final @Nullable String[] problems;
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
    skipsInvalidRows = schema.skipsInvalidRows() && schema.side() == null;
    exactNames = new String[fieldNames.size()];
    paths = new String[fieldNames.size()];
    problems = new String[fieldNames.size()];
    startOffsets = new int[fieldNames.size()];
    endOffsets = new int[fieldNames.size()];
    RowFilter filter = parsers.getFilter();
    for (int field = 0; field < fieldNames.size(); field++) {
      String name = fieldNames.get(field);
      boolean stored = parsers.getFieldParser(field) != null;
      List<String> testedNames = filter == null ? List.of() : filter.listColumnNames(field);
      if (stored || !testedNames.isEmpty()) {
        fieldsByKey.put(keys.getKey(name), field);
        // The layout has the sample's spelling of a stored field, not that of --columns.
        exactNames[field] = !stored && testedNames.stream().allMatch(name::equals) ? name : null;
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
      Arrays.fill(paths, null);
      Arrays.fill(problems, null);
      valueBytes = 0;
      JsonLines.visitFields(line, this::isRequired, this::addField, this::addObject);
      if (filter == null || filter.acceptRow(values, this::getStartOffset, this::getEndOffset)) {
        storeRow(line);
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

  private void addObject(String path) {
    Integer field = fieldsByKey.get(keys.getKey(path));
    if (field != null) {
      addMember(field, path, OBJECT_PROBLEM);
    }
  }

  /** Records that {@code field} occurs, and returns whether this member is now its value. */
  private boolean addMember(int field, String path, @Nullable String problem) {
    String earlierPath = paths[field];
    if (earlierPath != null) {
      boolean exact = path.equals(exactNames[field]);
      if (exact == earlierPath.equals(exactNames[field])) {
        paths[field] = path;
        problems[field] = "occurs twice, in any letter case";
        return false;
      }
      if (!exact) {
        return false;
      }
    }
    paths[field] = path;
    problems[field] = problem;
    return problem == null;
  }

  /** Refuses a field that has no single value, so that only the rows that need it are refused. */
  private int getStartOffset(int field) {
    String path = paths[field];
    if (path != null && problems[field] != null) {
      throw new LineException(
          "the member %s %s, but must be one number or string"
              .formatted(InputErrors.quoteText(path), problems[field]));
    }
    return path == null ? 0 : startOffsets[field];
  }

  private int getEndOffset(int field) {
    return paths[field] == null ? 0 : endOffsets[field];
  }

  private void addField(String path, String text) {
    int field = Objects.requireNonNull(fieldsByKey.get(keys.getKey(path)));
    if (!addMember(field, path, text.equals(JsonLines.ARRAY) ? "is an array" : null)) {
      return;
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

  private void storeRow(String line) {
    int row = batch.getRowCount();
    for (int field : fieldsByKey.values()) {
      FieldParser parser = parsers.getFieldParser(field);
      if (skipsInvalidRows
          && OBJECT_PROBLEM.equals(problems[field])
          && !line.contains(WRAPPED_NUMBER)) {
        paths[field] = null;
      }
      int start = getStartOffset(field);
      int end = getEndOffset(field);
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
