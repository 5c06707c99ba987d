package com.bilwater.winnow.algorithms.changes;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskContext;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Commits rows of a graph job's table of changes, as one run of vertex state. */
public final class ChangeWriter {
  /** No other state of a graph job has this partition. */
  public static final int PARTITION = Integer.MAX_VALUE;

  /** Bounds a stored row with its share of a page header. */
  static final int ROW_BYTES = 2 * Long.BYTES + 16;

  private static final List<Column> COLUMNS =
      Stream.concat(Stream.of(ChangeOptions.CHANGE_COLUMN), EdgeWriter.getColumns(false).stream())
          .toList();

  private final RecordBatch page =
      new RecordBatch(Column.getTypes(COLUMNS), LinkSearch.STATE_PAGE_ROWS);
  private final RecordWriter run;
  private long addedCount;

  public ChangeWriter(TaskContext context) {
    run = context.startRun(OutputKind.ROUND_STATE, PARTITION);
  }

  /** Returns the runs that writers of this class have written in a stage. */
  public static List<Run> selectRuns(StageOutput output) {
    return output.runs().stream().filter(run -> run.partition() == PARTITION).toList();
  }

  /** Returns {@code result} with the table of changes {@code runs} and its counts. */
  public static Step.Finish appendTable(Step.Finish result, List<Run> runs, long addedCount) {
    ResultMetrics metrics = result.metrics();
    Map<String, Long> counts = new TreeMap<>(metrics.counts());
    counts.putAll(ChangeOptions.createCounts(addedCount, Runs.countRecords(runs) - addedCount));
    ResultTable table = new ResultTable(ChangeOptions.TABLE_NAME, COLUMNS, List.copyOf(runs));
    return new Step.Finish(
        Stream.concat(result.tables().stream(), Stream.of(table)).toList(),
        new ResultMetrics(counts, metrics.values(), metrics.labels()));
  }

  public void writeAdded(Edge edge) {
    addedCount++;
    writeRow(ChangeOptions.ADDED, edge);
  }

  public void writeRemoved(Edge edge) {
    writeRow(ChangeOptions.REMOVED, edge);
  }

  private void writeRow(String change, Edge edge) {
    int row = page.getRowCount();
    page.getStrings(0).setValue(row, change.getBytes(StandardCharsets.UTF_8), 0, change.length());
    page.getLongs(1)[row] = edge.lowerId();
    page.getLongs(2)[row] = edge.higherId();
    page.setRowCount(row + 1);
    if (page.getRowCount() == page.getCapacity()) {
      run.writeBatch(page);
      page.setRowCount(0);
    }
  }

  /** Writes the last rows, and returns the number of added edges. */
  public long finishRun() {
    run.writeBatch(page);
    return addedCount;
  }
}
