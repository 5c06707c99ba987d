package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.points.RowWriter;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteRow;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSpec;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.algorithms.kmeans.totals.ExactSum;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reduce task that writes the result rows of a range of centers. The last one repeats centers
 * if there are fewer than {@code centerCount}.
 *
 * @param sites the pool of the centers, if any; the last input then has their {@link SiteRow}s
 */
record ReportTask(CenterRange range, int centerCount, @Nullable SiteSpec sites)
    implements KMeansTask {
  static final String POINT_COUNT = "point_count";

  /**
   * What follows the number of rows with no point in the task's summary: encoded {@link ExactSum}s
   * of scaled weights, which are 0 without candidates, and the sum of its point counts.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Summary(byte[] load, byte[] overflow, long pointCount) {}

  /** Returns the result's columns for an input whose columns start with {@code coordinates}. */
  static List<Column> getColumns(
      CellTotals.Format format, List<Column> coordinates, @Nullable SiteSpec sites) {
    List<Column> columns = new ArrayList<>();
    columns.add(new Column("center", ColumnType.INT64));
    columns.addAll(coordinates.subList(0, format.space().getColumnCount()));
    columns.add(new Column(POINT_COUNT, ColumnType.INT64));
    if (format.kind() == CellTotals.Kind.DISTANCES) {
      boolean geographic = format.space().geographic();
      columns.add(
          new Column(geographic ? "mean_distance_km" : "mean_distance", ColumnType.FLOAT64));
      columns.add(new Column(geographic ? "max_distance_km" : "max_distance", ColumnType.FLOAT64));
    }
    if (format.space().weighted()) {
      columns.add(new Column("total_weight", ColumnType.FLOAT64));
    }
    if (sites != null && sites.candidates() != null) {
      columns.add(SiteRow.ID_COLUMN);
    }
    return Column.renameDuplicateColumns(columns, 1, format.space().getColumnCount() + 1);
  }

  @Override
  public byte[] runTask(TaskContext context) {
    PointSpace space = range.format().space();
    PointSet centers = range.readCenters(context);
    int end = range.end() == centers.getCount() ? centerCount : range.end();
    Rows rows = new Rows(this, context, end - range.start());
    if (sites == null) {
      double[] point = new double[space.dimensionCount()];
      for (int center = range.start(); center < end; center++) {
        rows.setValues(space.convertPoint(centers.getPoint(center % centers.getCount(), point)));
        rows.endRow();
      }
    } else {
      int inputCount = context.getInputs().size();
      SiteRow.readRows(
          context.openInputs(inputCount - 1, inputCount, SiteRow.getBufferBytes(), Long.MAX_VALUE),
          space,
          rows::writeSite);
    }
    return rows.finishRun();
  }

  /** Writes the rows of consecutive centers. */
  private static final class Rows {
    private final CenterRange range;
    private final PointSpace space;
    private final CellTotals totals;
    private final RecordBatch batch;
    private final RowWriter writer;
    private final ExactSum load = new ExactSum();
    private final ExactSum overflow = new ExactSum();
    private int center;
    private int emptyCount;
    private long pointCount;

    Rows(ReportTask task, TaskContext context, int rowCount) {
      range = task.range;
      space = range.format().space();
      totals = range.mergeTotals(context);
      List<Column> coordinates =
          Collections.nCopies(space.getColumnCount(), new Column("", ColumnType.FLOAT64));
      batch =
          RowWriter.createBatch(
              Column.getTypes(getColumns(range.format(), coordinates, task.sites)), rowCount);
      writer =
          new RowWriter(context.startRun(OutputKind.ROUND_STATE, 0), batch, batch.getCapacity());
      center = range.start();
    }

    void setValues(double[] position) {
      long rowCount = center < range.end() ? totals.getRowCount(center) : 0;
      emptyCount += rowCount == 0 ? 1 : 0;
      pointCount += rowCount;
      writer.setLong(0, center);
      writer.setDoubles(1, position);
      int column = position.length + 1;
      writer.setLong(column++, rowCount);
      if (range.format().kind() == CellTotals.Kind.DISTANCES) {
        writer.setDouble(
            column++, rowCount == 0 ? 0 : space.removeScale(totals.getMean(center, 0)));
        writer.setDouble(
            column++, rowCount == 0 ? 0 : space.removeScale(totals.getMaxDistance(center)));
      }
      if (space.weighted()) {
        writer.setDouble(column, rowCount == 0 ? 0 : space.convertWeight(totals.getWeight(center)));
      }
    }

    void endRow() {
      writer.endRow();
      center++;
    }

    void writeSite(SiteRow site) {
      setValues(site.position());
      if (batch.getTypes().getLast() == ColumnType.STRING) {
        writer.setString(batch.getTypes().size() - 1, site.id());
        double weight = totals.getWeight(center);
        load.addValue(weight);
        overflow.addValue(
            Math.max(0, weight - Math.scalb(site.capacity(), space.weightExponent())));
      }
      endRow();
    }

    byte[] finishRun() {
      writer.flushRows();
      byte[] summary =
          RecordCodec.encode(
              Summary.class,
              new Summary(
                  ExactSum.encodeTotal(List.of(load)),
                  ExactSum.encodeTotal(List.of(overflow)),
                  pointCount));
      return ByteBuffer.allocate(Integer.BYTES + summary.length)
          .putInt(emptyCount)
          .put(summary)
          .array();
    }
  }

  private static Stream<Summary> decodeSummaries(List<byte[]> summaries) {
    return summaries.stream()
        .map(
            summary ->
                RecordCodec.decode(
                    Summary.class, Arrays.copyOfRange(summary, Integer.BYTES, summary.length)));
  }

  /** Returns the number of centers without a point from the summaries of all report tasks. */
  static long countEmptyCenters(List<byte[]> summaries) {
    return summaries.stream().mapToLong(summary -> ByteBuffer.wrap(summary).getInt()).sum();
  }

  /** Returns the sum of the point counts from the summaries of all report tasks. */
  static long countPoints(List<byte[]> summaries) {
    return decodeSummaries(summaries).mapToLong(Summary::pointCount).sum();
  }

  /** Returns the share of the weight that is above the capacities of the candidates. */
  static double computeOverflowFraction(List<byte[]> summaries) {
    return ExactSum.addEncodedSums(decodeSummaries(summaries).map(Summary::overflow).toList())
        / ExactSum.addEncodedSums(decodeSummaries(summaries).map(Summary::load).toList());
  }
}
