package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the headers inside concatenated files of string edges, which parse as records if the edges
 * have no weight or invalid weights are skipped. In other inputs a numeric column refuses them.
 */
final class RepeatedHeaderFinder {
  private final byte[][] names;

  /** False for names such as a,b, below which A,B is a plausible edge. */
  private final boolean ignoresCase;

  private final boolean ignoresOrder;

  private RepeatedHeaderFinder(List<String> columnNames, TextDialect dialect) {
    ignoresCase = !HeaderDetector.resemblesVertexNames(columnNames);
    ignoresOrder = ignoresCase && !columnNames.contains("") && !dialect.hasLegacyRules();
    names =
        columnNames.stream()
            .map(name -> name.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
  }

  /** Returns null if a numeric column refuses every header, or the input has no header. */
  static @Nullable RepeatedHeaderFinder createFinder(
      ColumnSelection selection, TextDialect dialect) {
    if (selection.schema().getTypes().getFirst() != ColumnType.STRING
        || selection.fieldNames().stream().allMatch(String::isEmpty)) {
      return null;
    }
    List<String> idNames =
        selection.fieldIndexes().stream()
            .limit(2)
            .map(
                field ->
                    field == ColumnSelection.NOT_STORED ? "" : selection.fieldNames().get(field))
            .toList();
    // Below host1,host2,weight, the row host1,host2,timeout is an edge with an invalid weight.
    boolean maySkipHeader =
        selection.schema().skipsInvalidRows()
            && !dialect.hasLegacyRules()
            && !HeaderDetector.resemblesVertexNames(idNames);
    return selection.fieldIndexes().size() == 2 || maySkipHeader
        ? new RepeatedHeaderFinder(idNames, dialect)
        : null;
  }

  /**
   * Returns the first row from {@code startRow} whose ids are the column names, or {@code endRow}.
   */
  int findHeader(RecordBatch batch, int startRow, int endRow) {
    int row = startRow;
    while (row < endRow && !isHeader(batch, row)) {
      row++;
    }
    return row;
  }

  private boolean isHeader(RecordBatch batch, int row) {
    return (hasValue(batch, 0, row, names[0]) && hasValue(batch, 1, row, names[1]))
        || (ignoresOrder && hasValue(batch, 0, row, names[1]) && hasValue(batch, 1, row, names[0]));
  }

  private boolean hasValue(RecordBatch batch, int column, int row, byte[] value) {
    StringColumn ids = batch.getStrings(column);
    if (value.length == 0) {
      return names[1 - column].length > 0; // A partition column is not in the header.
    }
    if ((ids.hasAddresses(row + 1) && value[0] > '9') || ids.getLength(row) != value.length) {
      return false;
    }
    int offset = ids.getOffset(row);
    for (int index = 0; index < value.length; index++) {
      if (foldCase(ids.getBytes()[offset + index]) != foldCase(value[index])) {
        return false;
      }
    }
    return true;
  }

  private int foldCase(byte value) {
    return ignoresCase && value >= 'A' && value <= 'Z' ? value - 'A' + 'a' : value;
  }
}
