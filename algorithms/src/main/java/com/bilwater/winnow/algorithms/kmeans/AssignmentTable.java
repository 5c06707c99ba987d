package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.planning.KMeansParameters;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.points.RowWriter;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes the nearest center of each input row. A map task of the last round writes one run, in the
 * order of its inputs, and the driver arranges slices of those runs by row number.
 */
final class AssignmentTable {

  private static final List<Column> COLUMNS =
      List.of(
          new Column("row", ColumnType.INT64),
          new Column("center", ColumnType.INT64),
          new Column("distance", ColumnType.FLOAT64));

  private final PointSpace space;
  private final RowWriter writer;

  AssignmentTable(TaskContext context, PointSpace space, int pageRows) {
    this.space = space;
    writer =
        new RowWriter(
            context.startRun(OutputKind.ROUND_RECORDS, 0),
            RowWriter.createBatch(Column.getTypes(COLUMNS), pageRows),
            pageRows);
  }

  /** Appends a searched batch of consecutive rows. */
  void writeRows(long firstRow, PointBatch batch) {
    for (int row = 0; row < batch.rowCount; row++) {
      writer.setLong(0, firstRow + row);
      writer.setLong(1, batch.nearestCenters[row]);
      writer.setDouble(
          2,
          Math.min(
              Double.MAX_VALUE,
              space.removeScale(space.convertDistance(batch.squaredDistances[row]))));
      writer.endRow();
    }
  }

  void flushRows() {
    writer.flushRows();
  }

  /** Returns the table that map tasks with {@code taskInputs} wrote. */
  static ResultTable createTable(List<List<Run>> taskInputs, StageOutput mapOutput) {
    Map<Long, Run> slicesByFirstRow = new TreeMap<>();
    for (Run output : mapOutput.getRuns(OutputKind.ROUND_RECORDS)) {
      long start = 0;
      for (Run input : taskInputs.get(output.task())) {
        slicesByFirstRow.put(input.offset(), output.slice(start, input.recordCount()));
        start += input.recordCount();
      }
    }
    return new ResultTable(
        KMeansParameters.ASSIGNMENT_TABLE, COLUMNS, List.copyOf(slicesByFirstRow.values()));
  }
}
