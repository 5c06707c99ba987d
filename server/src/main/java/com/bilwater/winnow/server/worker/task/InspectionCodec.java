package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.formats.text.TextLayout;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.stores.source.FileSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts between a layout and an inspection, which has each column name only once. */
final class InspectionCodec {
  private static final InputSchema EMPTY_SCHEMA = new InputSchema(List.of(), false, false, 0);

  /**
   * Starts with the first four components of {@link InputLayout}, which releases before 3.0.0
   * stored.
   *
   * @param omittedNameColumns the columns whose field's name is omitted, because it equals theirs
   */
  record StoredLayout(
      ColumnSelection selection,
      @Nullable TextLayout text,
      FileSignature signature,
      boolean hasRecords,
      int[] omittedNameColumns,
      RowSelection rows) {}

  private InspectionCodec() {}

  static TaskWork.Inspection createInspection(InputLayout layout, long readerBytes) {
    ColumnSelection selection = layout.selection();
    List<String> sourceColumns = new ArrayList<>(layout.sourceColumns());
    List<String> fieldNames = new ArrayList<>(selection.fieldNames());
    int[] omittedNameColumns =
        IntStream.range(0, sourceColumns.size())
            .filter(selection::isStored)
            .filter(
                column ->
                    sourceColumns.get(column).equals(layout.schema().columns().get(column).name())
                        && !fieldNames.get(selection.fieldIndexes().get(column)).isEmpty())
            .toArray();
    for (int column : omittedNameColumns) {
      sourceColumns.set(column, "");
      fieldNames.set(selection.fieldIndexes().get(column), "");
    }
    StoredLayout stored =
        new StoredLayout(
            replaceNames(selection, EMPTY_SCHEMA, fieldNames),
            layout.text(),
            layout.signature(),
            layout.hasRecords(),
            omittedNameColumns,
            layout.rows());
    return new TaskWork.Inspection(
        layout.schema(),
        sourceColumns,
        RecordCodec.encode(StoredLayout.class, stored),
        readerBytes,
        0);
  }

  static InputLayout decodeLayout(TaskWork.Inspection inspection) {
    StoredLayout stored = RecordCodec.decode(StoredLayout.class, inspection.layout());
    ColumnSelection selection = stored.selection();
    List<String> fieldNames = new ArrayList<>(selection.fieldNames());
    for (int column : stored.omittedNameColumns()) {
      fieldNames.set(
          selection.fieldIndexes().get(column), inspection.schema().columns().get(column).name());
    }
    return new InputLayout(
        replaceNames(selection, inspection.schema(), fieldNames),
        stored.text(),
        stored.signature(),
        stored.hasRecords(),
        stored.rows());
  }

  private static ColumnSelection replaceNames(
      ColumnSelection selection, InputSchema schema, List<String> fieldNames) {
    return new ColumnSelection(
        schema,
        selection.fieldIndexes(),
        List.copyOf(fieldNames),
        selection.partitionKeys(),
        selection.evidence());
  }
}
