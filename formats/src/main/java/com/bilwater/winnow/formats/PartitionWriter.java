package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.formats.schema.PartitionValues;
import com.bilwater.winnow.formats.schema.ValueParser;
import com.bilwater.winnow.stores.source.InputErrors;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Completes the batches of one file with the values of its partition directories. */
final class PartitionWriter implements RecordWriter {
  private final String location;
  private final ColumnSelection selection;

  /**
   * Whether the metadata of a table has confirmed the directories, so no word stands for a null.
   */
  private final boolean inTable;

  private final RecordWriter writer;
  private final List<ColumnType> types;
  private final RecordBatch constants;
  private final RecordBatch output;
  private boolean hasConstants;

  private PartitionWriter(
      String location, ColumnSelection selection, boolean inTable, RecordWriter writer) {
    this.inTable = inTable;
    this.location = location;
    this.selection = selection;
    this.writer = writer;
    types = selection.schema().getTypes();
    constants = new RecordBatch(types, 1);
    output = new RecordBatch(types);
  }

  private void storeConstants() {
    Map<String, String> values = PartitionValues.parseLocation(location);
    for (int column = 0; column < types.size(); column++) {
      if (!selection.isStored(column)) {
        String key = selection.describeColumn(column);
        String value = values.getOrDefault(key, selection.schema().isOptional(column) ? "" : null);
        if (value == null) {
          throw InputErrors.createMalformed(
              location,
              "the path has no directory %s=VALUE, but that of the first part has; partition all parts by the same columns"
                  .formatted(key));
        }
        storeConstant(column, value);
      }
    }
  }

  private void storeConstant(int column, String value) {
    ValueParser parser =
        new ValueParser(
            selection.schema(), column, (byte) '.', selection.evidence().idTypeInferred());
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    String subject =
        "the value %s of partition column %s "
            .formatted(InputErrors.quoteText(value), selection.describeColumn(column));
    boolean spelledNull = !inTable && parser.isNullMarker(bytes, 0, bytes.length);
    if ((!spelledNull && parser.storeValue(bytes, 0, bytes.length, constants, 0))
        || parser.skipValue(bytes, 0, bytes.length, constants, 0)) {
      return;
    }
    if (spelledNull) {
      throw InputErrors.createMalformed(
          location, subject + "stands for a null; fill it in or remove the partition");
    }
    if (parser.isAmbiguousId(bytes, 0, bytes.length)) {
      throw InputErrors.createAmbiguous(location, subject + parser.describeAmbiguousId());
    }
    throw InputErrors.createMalformed(
        location,
        "%sis not %s; %s"
            .formatted(subject, parser.describeExpectedValue(), parser.describeRemedy(value)));
  }

  /** Returns {@code writer} itself if the file stores every column. */
  static RecordWriter wrapWriter(
      String location, ColumnSelection selection, boolean inTable, RecordWriter writer) {
    checkUnusedWeight(location, selection);
    return selection.partitionKeys().isEmpty()
        ? writer
        : new PartitionWriter(location, selection, inTable, writer);
  }

  /** Refuses a directory weight=VALUE if a first part without one made the graph unweighted. */
  private static void checkUnusedWeight(String location, ColumnSelection selection) {
    if (selection.hasLegacyRules()
        || selection.schema().side() != null
        || !selection.evidence().columnsInferred()
        || selection.schema().weighted()
        || selection.schema().getTypes().getFirst() == ColumnType.FLOAT64) {
      return;
    }
    for (Map.Entry<String, String> entry : PartitionValues.parseLocation(location).entrySet()) {
      if (entry.getKey().equalsIgnoreCase("weight") && NumberParser.isNumber(entry.getValue())) {
        throw InputErrors.createMalformed(
            location,
            "the path has the directory %s, but that of the first part has no weight; partition all parts by the same columns, or select the endpoints with --columns"
                .formatted(InputErrors.quoteText(entry.toString())));
      }
    }
  }

  /** Copies the rows, because long constant ids may need several batches. */
  @Override
  public void writeBatch(RecordBatch batch) {
    // A part without records needs no valid partition.
    if (!hasConstants) {
      storeConstants();
      hasConstants = true;
    }
    for (int row = 0; row < batch.getRowCount(); row++) {
      int stringBytes = 0;
      for (int column = 0; column < types.size(); column++) {
        boolean stored = selection.isStored(column);
        stringBytes =
            Math.max(
                stringBytes,
                BatchRows.appendValue(
                    stored ? batch : constants, column, stored ? row : 0, output, column));
      }
      output.setRowCount(output.getRowCount() + 1);
      if (row + 1 == batch.getRowCount()
          || stringBytes > RecordBatch.MAX_STRING_BYTES - InputLimits.MAX_ID_BYTES) {
        writer.writeBatch(output);
        output.setRowCount(0);
      }
    }
  }
}
