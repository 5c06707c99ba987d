package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.formats.schema.ColumnRole;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the headers inside concatenated files of unweighted string edges, which parse as valid
 * records. In other inputs a numeric column refuses them.
 */
final class RepeatedHeaderFinder {
  private final byte[][] names = new byte[2][];

  /** The names after a byte order mark, which concatenation also keeps. */
  private final byte[][] prefixedNames = new byte[2][];

  private RepeatedHeaderFinder(List<String> columnNames) {
    Arrays.setAll(names, column -> columnNames.get(column).getBytes(StandardCharsets.UTF_8));
    Arrays.setAll(
        prefixedNames,
        column -> ("\ufeff" + columnNames.get(column)).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns null if {@code selection} has a numeric column, or names that are plausible ids. */
  static @Nullable RepeatedHeaderFinder createFinder(ColumnSelection selection) {
    if (!selection.schema().getTypes().equals(List.of(ColumnType.STRING, ColumnType.STRING))) {
      return null;
    }
    List<String> columnNames = List.of(selection.describeColumn(0), selection.describeColumn(1));
    return ColumnRole.containsKnownPair(columnNames)
            && !HeaderDetector.resemblesVertexNames(columnNames)
        ? new RepeatedHeaderFinder(columnNames)
        : null;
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
    return hasValue(ids, row, names[column]) || hasValue(ids, row, prefixedNames[column]);
  }

  private static boolean hasValue(StringColumn ids, int row, byte[] value) {
    return ids.getLength(row) == value.length
        && Arrays.equals(
            ids.getBytes(), ids.getOffset(row), ids.getOffset(row + 1), value, 0, value.length);
  }
}
