package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import java.util.List;

/**
 * Converts edges to records (lower id, higher id, optional weight) in pages of a fixed size, so the
 * pages do not depend on how the edges were batched.
 */
public final class EdgeWriter {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("source", ColumnType.INT64),
          new Column("target", ColumnType.INT64),
          new Column("weight", ColumnType.FLOAT64));

  private final boolean weighted;
  private final RecordBatch page;

  /** Creates a writer. If it is {@code weighted}, keys must be encoded weights. */
  public EdgeWriter(boolean weighted, int pageRows) {
    this.weighted = weighted;
    page = new RecordBatch(EdgeReader.getColumnTypes(weighted), pageRows);
  }

  /** Returns the columns of a result table of edges. */
  public static List<Column> getColumns(boolean weighted) {
    return List.copyOf(COLUMNS.subList(0, weighted ? 3 : 2));
  }

  /** Appends {@code edges} to {@code run}. Call {@link #flushPage} at the end of each run. */
  public void writeEdges(EdgeBatch edges, RecordWriter run) {
    for (int start = 0; start < edges.getSize(); ) {
      int row = page.getRowCount();
      int count = Math.min(edges.getSize() - start, page.getCapacity() - row);
      System.arraycopy(edges.getLowerIds(), start, page.getLongs(0), row, count);
      System.arraycopy(edges.getHigherIds(), start, page.getLongs(1), row, count);
      if (weighted) {
        decodeWeights(edges.getKeys(), start, row, count);
      }
      page.setRowCount(row + count);
      if (row + count == page.getCapacity()) {
        flushPage(run);
      }
      start += count;
    }
  }

  private void decodeWeights(long[] keys, int start, int row, int count) {
    double[] weights = page.getDoubles(2);
    for (int index = 0; index < count; index++) {
      weights[row + index] = WeightKeys.decodeWeight(keys[start + index]);
    }
  }

  /** Writes the incomplete page, if any, to {@code run}. */
  public void flushPage(RecordWriter run) {
    run.writeBatch(page);
    page.setRowCount(0);
  }
}
