package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the headers inside concatenated files of unweighted string edges, which parse as valid
 * records. In other inputs a numeric column refuses them.
 */
final class RepeatedHeaderFinder {
  private final byte[][] names;

  /** False for names such as a,b, below which A,B is a plausible edge. */
  private final boolean ignoresCase;

  private RepeatedHeaderFinder(List<String> columnNames) {
    ignoresCase = !HeaderDetector.resemblesVertexNames(columnNames);
    names =
        columnNames.stream()
            .map(name -> name.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
  }

  /** Returns null if {@code selection} has a numeric column, or the input has no header. */
  static @Nullable RepeatedHeaderFinder createFinder(ColumnSelection selection) {
    if (!selection.schema().getTypes().equals(List.of(ColumnType.STRING, ColumnType.STRING))) {
      return null;
    }
    return selection.fieldNames().stream().allMatch(String::isEmpty)
        ? null
        : new RepeatedHeaderFinder(
            selection.fieldIndexes().stream()
                .map(
                    field ->
                        field == ColumnSelection.NOT_STORED
                            ? ""
                            : selection.fieldNames().get(field))
                .toList());
  }

  /**
   * Returns the first row from {@code startRow} whose ids are the column names, or {@code endRow}.
   */
  int findHeader(RecordBatch batch, int startRow, int endRow) {
    int row = startRow;
    while (row < endRow && !(isColumnName(batch, 0, row) && isColumnName(batch, 1, row))) {
      row++;
    }
    return row;
  }

  private boolean isColumnName(RecordBatch batch, int column, int row) {
    StringColumn ids = batch.getStrings(column);
    byte[] value = names[column];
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
