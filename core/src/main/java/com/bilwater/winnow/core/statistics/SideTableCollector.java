package com.bilwater.winnow.core.statistics;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** Collects the {@link SideTable} of a side input. Not thread-safe. */
public final class SideTableCollector {
  private static final SideTable.ColumnSummary EMPTY_COLUMN =
      new SideTable.ColumnSummary(0, 0, 0, 0, 0, 0);

  record State(long recordCount, List<SideTable.ColumnSummary> columns) {}

  private SideTable table;

  public SideTableCollector(InputSchema schema) {
    table = new SideTable(schema, 0, Collections.nCopies(schema.columns().size(), EMPTY_COLUMN));
  }

  public SideTable getTable() {
    return table;
  }

  public void addBatch(RecordBatch batch) {
    addState(
        new State(
            batch.getRowCount(),
            IntStream.range(0, batch.getTypes().size())
                .mapToObj(column -> summarizeColumn(batch, column))
                .toList()));
  }

  private static SideTable.ColumnSummary summarizeColumn(RecordBatch batch, int column) {
    int rowCount = batch.getRowCount();
    return switch (batch.getTypes().get(column)) {
      case INT64 -> {
        LongSummaryStatistics values =
            Arrays.stream(batch.getLongs(column), 0, rowCount).summaryStatistics();
        yield rowCount == 0
            ? EMPTY_COLUMN
            : new SideTable.ColumnSummary(values.getMin(), values.getMax(), 0, 0, 0, 0);
      }
      case FLOAT64 -> {
        DoubleSummaryStatistics values =
            Arrays.stream(batch.getDoubles(column), 0, rowCount)
                .filter(Double::isFinite)
                .summaryStatistics();
        yield values.getCount() == 0
            ? new SideTable.ColumnSummary(0, 0, 0, 0, 0, rowCount)
            : new SideTable.ColumnSummary(
                0, 0, values.getMin(), values.getMax(), 0, rowCount - values.getCount());
      }
      case STRING -> {
        StringColumn values = batch.getStrings(column);
        yield new SideTable.ColumnSummary(
            0,
            0,
            0,
            0,
            values.getOffset(rowCount),
            IntStream.range(0, rowCount).filter(values::isEmpty).count());
      }
    };
  }

  /** Encodes the state for {@link #mergeState}. */
  public byte[] encodeState() {
    return RecordCodec.encode(State.class, new State(table.recordCount(), table.columns()));
  }

  /** Adds the records of another collector with the same schema. Merge each split exactly once. */
  public void mergeState(byte[] encodedState) {
    addState(RecordCodec.decode(State.class, encodedState));
  }

  private void addState(State state) {
    table = table.mergeWith(new SideTable(table.schema(), state.recordCount(), state.columns()));
  }
}
