package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.DerivedInput;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SketchOptions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Computes the {@link GraphCounts} that loading would give for the rows of a {@link DerivedInput}
 * without its self-loops. The round that samples weights does that, so the job has the windows of
 * that input, and the same result after a fallback. See journal/different-attributes.md.
 *
 * @param seed the job's seed
 * @param hasNames whether loading counted names. Their ids give another estimate, so a {@link
 *     DerivedInput.NameSource} supplies the names. Without one, every vertex keeps a row, and the
 *     loaded vertex counts stay
 */
record EdgeRecount(long seed, GraphCounts loadedCounts, boolean hasNames) {
  /** A map task shuffles the length of its state, and then at most 20 KiB. */
  static final int MAX_STATE_RECORDS = 2561;

  /** Counts the rows of one split. */
  final class Counter {
    private final InputStatisticsCollector collector = createCollector();
    private final RecordBatch rows =
        new RecordBatch(Column.getTypes(EdgeWriter.getColumns(false)), EdgeBatch.MAX_CAPACITY);

    void addEdges(EdgeBatch edges) {
      long[] lowerIds = edges.getLowerIds();
      long[] higherIds = edges.getHigherIds();
      long[] sources = rows.getLongs(0);
      long[] targets = rows.getLongs(1);
      // The collector takes only nonnegative ids for hashes, and colliding names have negative
      // ones.
      long mask = hasNames ? Long.MAX_VALUE : -1;
      int rowCount = 0;
      for (int index = 0; index < edges.getSize(); index++) {
        sources[rowCount] = lowerIds[index] & mask;
        targets[rowCount] = higherIds[index] & mask;
        long difference = lowerIds[index] ^ higherIds[index];
        rowCount += (int) ((difference | -difference) >>> 63);
      }
      rows.setRowCount(rowCount);
      collector.addBatch(rows);
    }
  }

  Counter createCounter() {
    return new Counter();
  }

  private InputStatisticsCollector createCollector() {
    ColumnType idType = hasNames ? ColumnType.STRING : ColumnType.INT64;
    List<Column> columns =
        EdgeWriter.getColumns(false).stream().map(id -> new Column(id.name(), idType)).toList();
    return new InputStatisticsCollector(
        new InputSchema(columns, false, false, 0), new SketchOptions(seed, true));
  }

  /** Shuffles the merged state of a map task's {@code counters} as one run. */
  void writeState(TaskContext context, List<Counter> counters) {
    InputStatisticsCollector merged = createCollector();
    counters.forEach(counter -> merged.mergeState(counter.collector.encodeState()));
    if (hasNames && context instanceof DerivedInput.NameSource names) {
      names.writeEndpointNames(merged::addBindings);
    }
    byte[] state = merged.encodeState();
    ByteBuffer words =
        ByteBuffer.allocate(Long.BYTES * (1 + Math.ceilDiv(state.length, Long.BYTES)));
    words.putLong(state.length).put(state).rewind();
    RecordWriter run = context.startRun(OutputKind.SHUFFLE_STATE, 0);
    RecordBatch page = new RecordBatch(VertexSet.ID_TYPES);
    while (words.hasRemaining()) {
      page.getLongs(0)[page.getRowCount()] = words.getLong();
      VertexSet.finishRow(page, run);
    }
    run.writeBatch(page);
  }

  /** Merges the states in a task's inputs from {@code firstInput} on. */
  GraphCounts readCounts(TaskContext context, ScanBuffer scanBuffer, int firstInput) {
    InputStatisticsCollector merged = createCollector();
    RecordBatch page = new RecordBatch(VertexSet.ID_TYPES);
    ByteBuffer words = ByteBuffer.allocate(MAX_STATE_RECORDS * Long.BYTES);
    scanBuffer.readInputs(
        context,
        firstInput,
        context.getInputs().size(),
        reader -> {
          while (reader.readBatch(page)) {
            for (int row = 0; row < page.getRowCount(); row++) {
              int stateBytes = (int) words.putLong(page.getLongs(0)[row]).getLong(0);
              if (words.position() >= Long.BYTES + stateBytes) {
                merged.mergeState(
                    Arrays.copyOfRange(words.array(), Long.BYTES, Long.BYTES + stateBytes));
                words.clear();
              }
            }
          }
        });
    GraphCounts counts = getCounts(merged.getStatistics(0));
    return new GraphCounts(
        counts.rowCount(),
        Math.min(loadedCounts.vertexCount(), counts.vertexCount()),
        Math.min(loadedCounts.unseededVertexCount(), counts.unseededVertexCount()));
  }

  private static GraphCounts getCounts(InputStatistics statistics) {
    InputStatistics.Bindings bindings = statistics.bindings();
    if (bindings == null) {
      return GraphCounts.create(statistics);
    }
    long rowCount = statistics.recordCount();
    long maxVertexCount = Math.max(1, 2 * rowCount);
    return bindings.count() == 0
        ? new GraphCounts(rowCount, maxVertexCount, maxVertexCount)
        : new GraphCounts(rowCount, statistics.maxVertexCount(), statistics.unseededVertexCount());
  }
}
