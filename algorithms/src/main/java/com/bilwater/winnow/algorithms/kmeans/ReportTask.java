package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.points.RowWriter;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The reduce task that writes the result rows of a range of centers. The last one repeats centers
 * if there are fewer than {@code centerCount}. It returns the number of rows with no point.
 */
record ReportTask(CenterRange range, int centerCount) implements KMeansTask {
  /** Returns the result's columns for an input whose columns start with {@code coordinates}. */
  static List<Column> getColumns(CellTotals.Format format, List<Column> coordinates) {
    List<Column> columns = new ArrayList<>();
    columns.add(new Column("center", ColumnType.INT64));
    columns.addAll(coordinates.subList(0, format.space().getColumnCount()));
    columns.add(new Column("point_count", ColumnType.INT64));
    if (format.kind() == CellTotals.Kind.DISTANCES) {
      boolean geographic = format.space().geographic();
      columns.add(
          new Column(geographic ? "mean_distance_km" : "mean_distance", ColumnType.FLOAT64));
      columns.add(new Column(geographic ? "max_distance_km" : "max_distance", ColumnType.FLOAT64));
    }
    if (format.space().weighted()) {
      columns.add(new Column("total_weight", ColumnType.FLOAT64));
    }
    List<String> names =
        Column.renameDuplicates(
            columns.stream().map(Column::name).toList(), 1, format.space().getColumnCount() + 1);
    return IntStream.range(0, names.size())
        .mapToObj(index -> new Column(names.get(index), columns.get(index).type()))
        .toList();
  }

  @Override
  public byte[] runTask(TaskContext context) {
    PointSpace space = range.format().space();
    PointSet centers = range.readCenters(context);
    CellTotals totals = range.mergeTotals(context);
    int end = range.end() == centers.getCount() ? centerCount : range.end();
    List<Column> coordinates =
        Collections.nCopies(space.getColumnCount(), new Column("", ColumnType.FLOAT64));
    RecordBatch batch =
        RowWriter.createBatch(
            Column.getTypes(getColumns(range.format(), coordinates)), end - range.start());
    RowWriter writer =
        new RowWriter(context.startRun(OutputKind.ROUND_STATE, 0), batch, batch.getCapacity());
    double[] point = new double[space.dimensionCount()];
    int countColumn = space.getColumnCount() + 1;
    int emptyCount = 0;
    for (int center = range.start(); center < end; center++) {
      long rowCount = center < range.end() ? totals.getRowCount(center) : 0;
      emptyCount += rowCount == 0 ? 1 : 0;
      writer.setLong(0, center);
      writer.setDoubles(
          1, space.convertPoint(centers.getPoint(center % centers.getCount(), point)));
      writer.setLong(countColumn, rowCount);
      if (range.format().kind() == CellTotals.Kind.DISTANCES) {
        writer.setDouble(
            countColumn + 1, rowCount == 0 ? 0 : space.removeScale(totals.getMean(center, 0)));
        writer.setDouble(
            countColumn + 2, rowCount == 0 ? 0 : space.removeScale(totals.getMaxDistance(center)));
      }
      if (space.weighted()) {
        writer.setDouble(
            batch.getTypes().size() - 1,
            rowCount == 0 ? 0 : space.convertWeight(totals.getWeight(center)));
      }
      writer.endRow();
    }
    writer.flushRows();
    return ByteBuffer.allocate(Integer.BYTES).putInt(emptyCount).array();
  }

  /** Returns the number of centers without a point from the summaries of all report tasks. */
  static long countEmptyCenters(List<byte[]> summaries) {
    long emptyCount = 0;
    for (byte[] summary : summaries) {
      emptyCount += ByteBuffer.wrap(summary).getInt();
    }
    return emptyCount;
  }
}
