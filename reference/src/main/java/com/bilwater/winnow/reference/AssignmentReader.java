package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.formats.source.InputStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Reads the assignment table of a k-means result in order, with one split in memory at a time. */
final class AssignmentReader {
  private static final List<String> COLUMN_NAMES = List.of("row", "center", "distance");

  record Assignment(long row, long center, double distance) {}

  private final FileInput table;
  private final Queue<Assignment> pending = new ArrayDeque<>();
  private int splitIndex;
  private long rowCount;

  AssignmentReader(InputStore store, String location) {
    table = FileInput.openResult(store, location, InputShape.POINTS, List.of("1", "2", "3"), null);
    List<String> names = table.getSchema().columns().stream().map(Column::name).toList();
    if (!names.equals(COLUMN_NAMES)) {
      throw new InvalidResultException(
          "The assignments have the columns %s but must have %s".formatted(names, COLUMN_NAMES));
    }
  }

  /** Returns the assignment of the next input row. */
  Assignment readAssignment() {
    if (!hasAssignment()) {
      throw new InvalidResultException(
          "The assignments end after %d rows, but the input has more".formatted(rowCount));
    }
    return pending.remove();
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
              addAssignment(
                  batch.getDoubles(0)[row], batch.getDoubles(1)[row], batch.getDoubles(2)[row]);
            }
          });
    }
    return !pending.isEmpty();
  }

  private void addAssignment(double row, double center, double distance) {
    if (row != (double) rowCount || center != Math.rint(center)) {
      throw new InvalidResultException(
          "Expected the assignment of row %d to an integer center, but found row %s and center %s"
              .formatted(rowCount, row, center));
    }
    pending.add(new Assignment(rowCount++, (long) center, distance));
  }
}
