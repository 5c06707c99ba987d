package com.bilwater.winnow.core.statistics;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.Ipv4Parser;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.StringColumn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Collects the {@link SideTable} of a side input. Not thread-safe. */
public final class SideTableCollector {
  private static final SideTable.ColumnSummary EMPTY_COLUMN =
      new SideTable.ColumnSummary(0, 0, 0, 0, 0, 0, 0);

  record State(long recordCount, List<SideTable.ColumnSummary> columns, List<byte[]> sketches) {}

  private final InputSchema schema;
  private final List<SideTable.ColumnSummary> columns;
  private final Map<Integer, DistinctCountSketch> sketchesByColumn = new TreeMap<>();
  private long recordCount;

  public SideTableCollector(InputSchema schema, long seed) {
    this.schema = schema;
    columns = new ArrayList<>(Collections.nCopies(schema.columns().size(), EMPTY_COLUMN));
    for (int column = 0; column < columns.size(); column++) {
      if (schema.isSideColumn(column, SideColumn.Kind.TEXT)) {
        sketchesByColumn.put(column, DistinctCountSketch.createSeeded(seed));
      }
    }
  }

  public SideTable getTable() {
    Map<Integer, Long> distinctCounts = new TreeMap<>();
    sketchesByColumn.forEach(
        (column, sketch) ->
            distinctCounts.put(column, Math.min(recordCount, sketch.getUpperBound())));
    return new SideTable(schema, recordCount, List.copyOf(columns), distinctCounts);
  }

  public void addBatch(RecordBatch batch) {
    int rowCount = batch.getRowCount();
    addRows(rowCount, column -> summarizeColumn(batch, column));
    sketchesByColumn.forEach(
        (column, sketch) -> sketch.addStrings(batch.getStrings(column), rowCount));
  }

  private void addRows(long rowCount, IntFunction<SideTable.ColumnSummary> summaries) {
    for (int column = 0; column < columns.size(); column++) {
      SideTable.ColumnSummary first = columns.get(column);
      SideTable.ColumnSummary second = summaries.apply(column);
      SideTable.ColumnSummary firstRange = first.missingCount() == recordCount ? second : first;
      SideTable.ColumnSummary secondRange = second.missingCount() == rowCount ? firstRange : second;
      columns.set(
          column,
          new SideTable.ColumnSummary(
              Math.min(firstRange.minInteger(), secondRange.minInteger()),
              Math.max(firstRange.maxInteger(), secondRange.maxInteger()),
              Math.min(firstRange.minValue(), secondRange.minValue()),
              Math.max(firstRange.maxValue(), secondRange.maxValue()),
              first.textBytes() + second.textBytes(),
              Math.max(first.maxTextBytes(), second.maxTextBytes()),
              first.missingCount() + second.missingCount()));
    }
    recordCount += rowCount;
  }

  private static SideTable.ColumnSummary summarizeColumn(RecordBatch batch, int column) {
    int rowCount = batch.getRowCount();
    return switch (batch.getTypes().get(column)) {
      case INT64 -> {
        LongSummaryStatistics values =
            Arrays.stream(batch.getLongs(column), 0, rowCount).summaryStatistics();
        yield rowCount == 0
            ? EMPTY_COLUMN
            : new SideTable.ColumnSummary(values.getMin(), values.getMax(), 0, 0, 0, 0, 0);
      }
      case FLOAT64 -> {
        DoubleSummaryStatistics values =
            Arrays.stream(batch.getDoubles(column), 0, rowCount)
                .filter(value -> !Double.isNaN(value))
                .summaryStatistics();
        yield values.getCount() == 0
            ? new SideTable.ColumnSummary(0, 0, 0, 0, 0, 0, rowCount)
            : new SideTable.ColumnSummary(
                0, 0, values.getMin(), values.getMax(), 0, 0, rowCount - values.getCount());
      }
      case STRING -> {
        StringColumn values = batch.getStrings(column);
        long[] addresses = new long[rowCount];
        new Ipv4Parser().parseAddresses(values, rowCount, addresses);
        yield new SideTable.ColumnSummary(
            Arrays.stream(addresses).min().orElse(0),
            Arrays.stream(addresses).max().orElse(0),
            0,
            0,
            values.getOffset(rowCount),
            IntStream.range(0, rowCount).map(values::getLength).max().orElse(0),
            IntStream.range(0, rowCount).filter(values::isEmpty).count());
      }
    };
  }

  /** Encodes the state for {@link #mergeState}. */
  public byte[] encodeState() {
    return RecordCodec.encode(
        State.class,
        new State(
            recordCount,
            columns,
            sketchesByColumn.values().stream().map(DistinctCountSketch::encodeState).toList()));
  }

  /** Adds the records of another collector with the same schema. Merge each split exactly once. */
  public void mergeState(byte[] encodedState) {
    State state = RecordCodec.decode(State.class, encodedState);
    addRows(state.recordCount(), state.columns()::get);
    Iterator<byte[]> sketchStates = state.sketches().iterator();
    sketchesByColumn
        .values()
        .forEach(sketch -> sketch.mergeState(ByteBuffer.wrap(sketchStates.next())));
  }
}
