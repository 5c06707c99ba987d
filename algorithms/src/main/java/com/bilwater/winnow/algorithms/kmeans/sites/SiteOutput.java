package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.changes.ChangeOptions;
import com.bilwater.winnow.algorithms.kmeans.points.CenterRuns;
import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.RowWriter;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Commits the open sites of a pool. A previous site keeps its row number if that is below k, and
 * the others fill the remaining rows in the order of the pool.
 */
public final class SiteOutput {
  /** The partition of the centers, which {@link CenterRuns} reads. */
  public static final int CENTERS = 0;

  /** The partition of the same sites as {@link SiteRow}s. */
  public static final int SITES = 1;

  /** The partition of the rows of the table of changes. */
  public static final int CHANGES = 2;

  private final TaskContext context;
  private final SitePool pool;
  private final SiteSpec spec;

  /** The site of each center. */
  private final IntArray order;

  private SiteOutput(TaskContext context, SitePool pool) {
    this.context = context;
    this.pool = pool;
    spec = pool.getSpec();
    order = computeCenterOrder(context.getMemory(), pool);
  }

  /** Returns the site of each center, for a {@code pool} with k open sites. */
  static IntArray computeCenterOrder(TaskMemory memory, SitePool pool) {
    SiteSpec spec = pool.getSpec();
    IntArray order = IntArray.allocate(memory, "center order", spec.centerCount());
    order.segment().fill((byte) SitePool.NONE);
    IntStream.range(0, spec.getSiteCount())
        .filter(site -> pool.isOpen(site) && keepsRow(pool, site))
        .forEach(site -> order.set(pool.getPreviousRow(site), site));
    int center = 0;
    for (int site = 0; site < spec.getSiteCount(); site++) {
      if (pool.isOpen(site) && !keepsRow(pool, site)) {
        while (order.get(center) != SitePool.NONE) {
          center++;
        }
        order.set(center, site);
      }
    }
    return order;
  }

  public static long getRequiredBytes(SiteSpec spec) {
    return PointSet.getRequiredBytes(spec.space().dimensionCount(), spec.centerCount())
        + ((long) spec.centerCount() + spec.getPreviousCount()) * Integer.BYTES
        + 4 * TaskMemory.ALIGNMENT_BYTES;
  }

  /** Returns a bound on the records of all partitions. */
  public static long countMaxRecords(SiteSpec spec) {
    return 3L * spec.centerCount() + spec.getPreviousCount();
  }

  /** Returns a bound on the size of all partitions. */
  public static long boundStoredBytes(SiteSpec spec) {
    return countMaxRecords(spec) * (spec.space().dimensionCount() + 4L) * Long.BYTES
        + 2 * spec.getPoolSize().idBytes()
        + (spec.previous() == null ? 0 : spec.previous().idBytes());
  }

  /** Writes the runs of all partitions, and returns the number of sites that are not previous. */
  public static int writeSites(TaskContext context, SitePool pool) {
    SiteOutput output = new SiteOutput(context, pool);
    output.writeCenters();
    if (pool.getSpec().previous() != null) {
      output.writeChanges();
    }
    return (int) output.listOpenSites().filter(site -> !pool.isPrevious(site)).count();
  }

  /** Returns the columns of the table of changes, for an input with these {@code coordinates}. */
  public static List<Column> listChangeColumns(SiteSpec spec, List<Column> coordinates) {
    List<Column> columns = new ArrayList<>();
    columns.add(ChangeOptions.CHANGE_COLUMN);
    columns.add(new Column("center", ColumnType.INT64));
    columns.addAll(coordinates.subList(0, spec.space().getColumnCount()));
    if (spec.candidates() != null) {
      columns.add(SiteRow.ID_COLUMN);
    }
    return Column.renameDuplicateColumns(columns, 2, spec.space().getColumnCount() + 2);
  }

  private IntStream listOpenSites() {
    return IntStream.range(0, spec.getSiteCount()).filter(pool::isOpen);
  }

  private static boolean keepsRow(SitePool pool, int site) {
    return pool.isPrevious(site) && pool.getPreviousRow(site) < pool.getSpec().centerCount();
  }

  private RowWriter startRun(int partition, List<ColumnType> types) {
    return new RowWriter(
        context.startRun(OutputKind.ROUND_STATE, partition),
        RowWriter.createBatch(types, spec.centerCount()),
        Integer.MAX_VALUE);
  }

  private void writeCenters() {
    double[] point = new double[spec.space().dimensionCount()];
    PointSet centers = new PointSet(context.getMemory(), point.length, spec.centerCount());
    RowWriter writer = startRun(SITES, SiteRow.listTypes(spec.space()));
    for (int center = 0; center < spec.centerCount(); center++) {
      centers.addPoint(pool.getPoints().getPoint(order.get(center), point), 1);
      pool.getSites().getRow(order.get(center)).writeRow(writer);
    }
    writer.flushRows();
    CenterRuns.writePoints(context, centers, position -> position);
  }

  private void writeChanges() {
    IntArray keptFlags =
        IntArray.allocate(context.getMemory(), "kept rows", spec.getPreviousCount());
    keptFlags.segment().fill((byte) 0);
    listOpenSites()
        .filter(pool::isPrevious)
        .forEach(site -> keptFlags.set(pool.getPreviousRow(site), 1));
    List<Column> coordinates =
        Collections.nCopies(spec.space().getColumnCount(), new Column("", ColumnType.FLOAT64));
    RowWriter writer = startRun(CHANGES, Column.getTypes(listChangeColumns(spec, coordinates)));
    for (int row = 0; row < spec.getPreviousCount(); row++) {
      if (keptFlags.get(row) == 0) {
        writeChange(writer, ChangeOptions.REMOVED, row, pool.getPreviousTable().getRow(row));
      }
    }
    for (int center = 0; center < spec.centerCount(); center++) {
      if (!pool.isPrevious(order.get(center))) {
        writeChange(writer, ChangeOptions.ADDED, center, pool.getSites().getRow(order.get(center)));
      }
    }
    writer.flushRows();
  }

  private void writeChange(RowWriter writer, String change, int center, SiteRow row) {
    writer.setString(0, change.getBytes(StandardCharsets.UTF_8));
    writer.setLong(1, center);
    writer.setDoubles(2, row.position());
    if (spec.candidates() != null) {
      writer.setString(2 + row.position().length, row.id());
    }
    writer.endRow();
  }
}
