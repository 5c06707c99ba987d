package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.planning.KMeansParameters;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointReader;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.points.RowWriter;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Writes the nearest center of each input row. A map task of the last round writes one run, in the
 * order of its inputs, and the driver arranges slices of those runs by row number.
 */
final class AssignmentTable {
  private final PointSpace space;
  private final RowWriter writer;
  private long nextRow;

  AssignmentTable(TaskContext context, PointSpace space, int pageRows) {
    this.space = space;
    writer =
        new RowWriter(
            context.startRun(OutputKind.ROUND_RECORDS, 0),
            RowWriter.createBatch(
                Column.getTypes(
                    listColumns(
                        new Column(
                            "id", Objects.requireNonNullElse(space.idType(), ColumnType.INT64)))),
                pageRows),
            pageRows);
  }

  private static List<Column> listColumns(Column firstColumn) {
    return Stream.concat(Stream.of(firstColumn), KMeansParameters.ASSIGNMENT_VALUES.stream())
        .toList();
  }

  /** Appends the searched batch of {@code reader}, whose rows are consecutive. */
  void writeRows(PointReader reader) {
    PointBatch batch = reader.getBatch();
    long firstRow = reader.getFirstRow();
    if (space.idType() == null && firstRow != nextRow) {
      // The plan counts no bytes for row numbers, which holds if those of a page are consecutive.
      writer.flushRows();
    }
    nextRow = firstRow + batch.rowCount;
    int idColumn = space.getInputColumnCount() - 1;
    for (int row = 0; row < batch.rowCount; row++) {
      if (space.idType() == ColumnType.STRING) {
        writer.copyString(0, reader.getRecords().getStrings(idColumn), row);
      } else {
        writer.setLong(
            0,
            space.idType() == null ? firstRow + row : reader.getRecords().getLongs(idColumn)[row]);
      }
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
  static ResultTable createTable(
      InputSchema schema, List<List<Run>> taskInputs, StageOutput mapOutput) {
    Map<Long, Run> slicesByFirstRow = new TreeMap<>();
    for (Run output : mapOutput.getRuns(OutputKind.ROUND_RECORDS)) {
      long start = 0;
      for (Run input : taskInputs.get(output.task())) {
        slicesByFirstRow.put(input.offset(), output.slice(start, input.recordCount()));
        start += input.recordCount();
      }
    }
    return new ResultTable(
        KMeansParameters.ASSIGNMENT_TABLE,
        listColumns(getFirstColumn(schema)),
        List.copyOf(slicesByFirstRow.values()));
  }

  private static Column getFirstColumn(InputSchema schema) {
    Column id = schema.getRowIdColumn();
    if (id == null) {
      return new Column("row", ColumnType.INT64);
    }
    boolean repeatsName =
        KMeansParameters.ASSIGNMENT_VALUES.stream()
            .map(Column::name)
            .anyMatch(id.name()::equalsIgnoreCase);
    return repeatsName ? new Column("id", id.type()) : id;
  }
}
