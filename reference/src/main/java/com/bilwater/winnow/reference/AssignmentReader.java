package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.stores.source.InputStore;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** Reads the assignment table of a k-means result in order, with one split in memory at a time. */
final class AssignmentReader {
  /** A row of the table; {@code id} is a {@link Long} or a {@link ByteBuffer}. */
  record Assignment(long row, Object id, long center, double distance) {}

  private final FileInput table;
  private final boolean hasIds;
  private final Queue<Assignment> pending = new ArrayDeque<>();
  private int splitIndex;
  private long rowCount;

  AssignmentReader(InputStore store, String location, InputSchema inputSchema) {
    Column idColumn = inputSchema.getRowIdColumn();
    hasIds = idColumn != null;
    ColumnType idType = idColumn == null ? ColumnType.INT64 : idColumn.type();
    String idName =
        idColumn == null ? "row" : idColumn.name().replaceFirst("(?i)^(center|distance)$", "id");
    table =
        ResultFile.readTable(
            store,
            location,
            idType,
            file -> {
              file.requireNames(List.of(idName, "center", "distance"));
              FileInput rows =
                  file.selectColumns(
                      List.of(ColumnType.FLOAT64, ColumnType.FLOAT64, idType), List.of(1, 2, 0));
              // Any row may show that the table has another dialect.
              for (int split = 0; split < rows.getSplitCount(); split++) {
                rows.readSplit(split, _ -> {});
              }
              return rows;
            });
  }

  /** Returns the assignment of the next input row, which is {@code row} of {@code points}. */
  Assignment readAssignment(RecordBatch points, int row) {
    if (!hasAssignment()) {
      throw new InvalidResultException(
          "The assignments end after %d rows, but the input has more".formatted(rowCount));
    }
    Assignment assignment = pending.remove();
    Object expectedId = hasIds ? getId(points, row) : assignment.row();
    if (!assignment.id().equals(expectedId)) {
      throw new InvalidResultException(
          "The assignment of row %d has the id '%s' but must have '%s'"
              .formatted(assignment.row(), describeId(assignment.id()), describeId(expectedId)));
    }
    return assignment;
  }

  private static Object getId(RecordBatch batch, int row) {
    int column = batch.getTypes().size() - 1;
    if (batch.getTypes().get(column) == ColumnType.INT64) {
      return batch.getLongs(column)[row];
    }
    StringColumn ids = batch.getStrings(column);
    return ByteBuffer.wrap(
        Arrays.copyOfRange(ids.getBytes(), ids.getOffset(row), ids.getOffset(row + 1)));
  }

  private static Object describeId(Object id) {
    return id instanceof ByteBuffer text ? StandardCharsets.UTF_8.decode(text.duplicate()) : id;
  }

  /** Throws {@link InvalidResultException} unless every assignment has been read. */
  void checkEnd() {
    if (hasAssignment()) {
      throw new InvalidResultException(
          "The assignments have row %d, but the input ends before it"
              .formatted(pending.element().row()));
    }
  }

  private boolean hasAssignment() {
    while (pending.isEmpty() && splitIndex < table.getSplitCount()) {
      table.readSplit(
          splitIndex++,
          batch -> {
            for (int row = 0; row < batch.getRowCount(); row++) {
              addAssignment(getId(batch, row), batch.getDoubles(0)[row], batch.getDoubles(1)[row]);
            }
          });
    }
    return !pending.isEmpty();
  }

  private void addAssignment(Object id, double center, double distance) {
    if (center != Math.rint(center)) {
      throw new InvalidResultException(
          "The assignment of row %d has center %s, which is not an integer"
              .formatted(rowCount, center));
    }
    pending.add(new Assignment(rowCount++, id, (long) center, distance));
  }
}
