package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.statistics.InputSchema;
import java.util.Collections;
import java.util.List;

/** An in-memory input with 50 rows per split. */
record ListInput<T>(InputSchema schema, List<T> rows, RowSetter<T> setter) implements BatchInput {
  private static final int SPLIT_ROW_COUNT = 50;

  interface RowSetter<T> {
    void setRow(RecordBatch batch, int row, T value);
  }

  static BatchInput ofEdges(List<Edge> edges) {
    List<Column> columns =
        List.of(
            new Column("source", ColumnType.INT64),
            new Column("target", ColumnType.INT64),
            new Column("weight", ColumnType.FLOAT64));
    return new ListInput<>(
        new InputSchema(columns, true, false, 0),
        edges,
        (batch, row, edge) -> {
          batch.getLongs(0)[row] = edge.lowerId();
          batch.getLongs(1)[row] = edge.higherId();
          batch.getDoubles(2)[row] = edge.weight();
        });
  }

  static BatchInput ofPoints(List<double[]> points, double weight, boolean geographic) {
    int dimensionCount = points.getFirst().length;
    List<Column> columns =
        Collections.nCopies(dimensionCount + 1, new Column("x", ColumnType.FLOAT64));
    return new ListInput<>(
        new InputSchema(columns, true, geographic, 0),
        points,
        (batch, row, point) -> {
          for (int axis = 0; axis <= dimensionCount; axis++) {
            batch.getDoubles(axis)[row] = axis < dimensionCount ? point[axis] : weight;
          }
        });
  }

  @Override
  public InputSchema getSchema() {
    return schema;
  }

  @Override
  public int getSplitCount() {
    return Math.ceilDiv(rows.size(), SPLIT_ROW_COUNT);
  }

  @Override
  public void readSplit(int splitIndex, RecordWriter writer) {
    int firstRow = splitIndex * SPLIT_ROW_COUNT;
    RecordBatch batch = new RecordBatch(schema.getTypes(), SPLIT_ROW_COUNT);
    batch.setRowCount(Math.min(SPLIT_ROW_COUNT, rows.size() - firstRow));
    for (int row = 0; row < batch.getRowCount(); row++) {
      setter.setRow(batch, row, rows.get(firstRow + row));
    }
    writer.writeBatch(batch);
  }
}
