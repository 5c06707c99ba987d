package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.formats.schema.ColumnRole;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the headers inside concatenated files of string edges, which parse as records if the edges
 * have no weight or invalid weights are skipped. In other inputs a numeric column refuses them.
 */
final class RepeatedHeaderFinder {
  /** Bounds a known name, such as destination_vertex_name. */
  private static final int MAX_NAME_BYTES = 32;

  /** The names of the two endpoints, or null if a row that equals them is an edge. */
  private final byte @Nullable [][] names;

  /** Whether a source and a target with any known names, such as src,dst, are a header. */
  private final boolean findsKnownNames;

  /** False for names such as a,b, below which A,B is a plausible edge. */
  private final boolean ignoresCase;

  private final boolean ignoresOrder;

  private RepeatedHeaderFinder(
      List<String> columnNames, boolean findsColumnNames, TextLayout layout) {
    ignoresCase = !HeaderDetector.resemblesVertexNames(columnNames);
    ignoresOrder = ignoresCase && !columnNames.contains("") && !layout.dialect().hasLegacyRules();
    findsKnownNames = layout.findsKnownHeaders();
    names =
        findsColumnNames
            ? columnNames.stream()
                .map(name -> name.getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new)
            : null;
  }

  /** Returns null if a numeric column refuses every header. */
  static @Nullable RepeatedHeaderFinder createFinder(ColumnSelection selection, TextLayout layout) {
    boolean unweighted = selection.fieldIndexes().size() == 2;
    boolean maySkipHeader =
        selection.schema().skipsInvalidRows() && !layout.dialect().hasLegacyRules();
    if (!selection.schema().hasStringIds() || !(unweighted || maySkipHeader)) {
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
    boolean findsColumnNames =
        !selection.fieldNames().stream().allMatch(String::isEmpty)
            && (unweighted || !HeaderDetector.resemblesVertexNames(idNames));
    return new RepeatedHeaderFinder(idNames, findsColumnNames, layout);
  }

  /** Returns the first row from {@code startRow} whose ids are column names, or {@code endRow}. */
  int findHeader(RecordBatch batch, int startRow, int endRow) {
    int row = startRow;
    while (row < endRow && !hasColumnNames(batch, row) && !hasKnownNames(batch, row)) {
      row++;
    }
    return row;
  }

  /** Returns whether {@code row} repeats the header of its file. */
  boolean hasColumnNames(RecordBatch batch, int row) {
    return names != null
        && ((hasValue(batch, 0, row, names[0], names[1])
                && hasValue(batch, 1, row, names[1], names[0]))
            || (ignoresOrder
                && hasValue(batch, 0, row, names[1], names[0])
                && hasValue(batch, 1, row, names[0], names[1])));
  }

  private boolean hasKnownNames(RecordBatch batch, int row) {
    StringColumn sources = batch.getStrings(0);
    StringColumn targets = batch.getStrings(1);
    return findsKnownNames
        && mayBeEndpointName(sources, row)
        && mayBeEndpointName(targets, row)
        && ColumnRole.containsKnownPair(List.of(decodeId(sources, row), decodeId(targets, row)));
  }

  /** A cheap filter. It also excludes names such as u and node1, which are plausible ids. */
  private static boolean mayBeEndpointName(StringColumn ids, int row) {
    if (ids.hasAddresses(row + 1)) {
      return false;
    }
    int length = ids.getLength(row);
    return length <= MAX_NAME_BYTES
        && ColumnRole.mayBeEndpointWord(ids.getBytes(), ids.getOffset(row), length);
  }

  private static String decodeId(StringColumn ids, int row) {
    return new String(
        ids.getBytes(), ids.getOffset(row), ids.getLength(row), StandardCharsets.UTF_8);
  }

  private boolean hasValue(
      RecordBatch batch, int column, int row, byte[] value, byte[] otherValue) {
    StringColumn ids = batch.getStrings(column);
    if (value.length == 0) {
      return otherValue.length > 0; // A partition column is not in the header.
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
