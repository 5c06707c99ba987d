package com.bilwater.winnow.algorithms.testing;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.names.LoadWriter;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.names.VertexIdEncoder;
import com.bilwater.winnow.core.page.WeightSorter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SideTable;
import com.bilwater.winnow.core.statistics.SideTableCollector;
import com.bilwater.winnow.core.statistics.SketchOptions;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The output of a job's load tasks. */
public record LoadedInput(
    List<Task> tasks, InputStatistics statistics, Map<String, RecordTable> sideTables) {
  public LoadedInput(List<Task> tasks, InputStatistics statistics) {
    this(tasks, statistics, Map.of());
  }

  /** Adds a side input, whose {@code records} have the stored types of the declared columns. */
  public LoadedInput withSideTable(SideDeclaration declaration, RecordTable records) {
    List<Column> columns =
        new ArrayList<>(
            statistics
                .schema()
                .columns()
                .subList(0, records.getTypes().size() - declaration.listNamedColumns().size()));
    for (SideColumn column : declaration.listNamedColumns()) {
      columns.add(new Column(column.names().getFirst(), records.getTypes().get(columns.size())));
    }
    SideTableCollector collector =
        new SideTableCollector(
            InputSchema.createSideSchema(columns, statistics.schema().geographic(), declaration),
            0);
    RecordBatch batch = new RecordBatch(records.getTypes());
    for (int row = 0; row < records.getRowCount(); row += batch.getCapacity()) {
      records.copyRows(row, Math.min(batch.getCapacity(), records.getRowCount() - row), batch);
      collector.addBatch(batch);
    }
    Map<String, SideTable> summaries = new TreeMap<>(statistics.sideTables());
    summaries.put(declaration.name(), collector.getTable());
    Map<String, RecordTable> tables = new TreeMap<>(sideTables);
    tables.put(declaration.name(), records);
    return new LoadedInput(tasks, statistics.withSideTables(summaries), tables);
  }

  /** The records of one task, and its side input or name bindings. */
  public record Task(RecordTable records, @Nullable RecordTable state, int partition) {
    public Task(RecordTable records, @Nullable RecordTable state) {
      this(records, state, 0);
    }
  }

  /** Stores weighted edges as sorted runs of {@code runRows}, each as a task. */
  public static LoadedInput sortByWeight(JobInput input, int runRows) {
    List<Task> tasks = new ArrayList<>();
    RecordBatch batch = new RecordBatch(WeightSorter.TYPES);
    try (CheckedTaskMemory memory =
        new CheckedTaskMemory(Arena.ofConfined(), WeightSorter.getRequiredBytes(runRows), 0)) {
      WeightSorter sorter =
          new WeightSorter(
              memory,
              runRows,
              () -> {
                RecordTable run = new RecordTable(WeightSorter.TYPES);
                tasks.add(new Task(run, null, Run.SORTED_INPUT_PARTITION));
                return run::appendBatch;
              });
      int rowCount = input.records().getRowCount();
      for (int row = 0; row < rowCount; row += batch.getCapacity()) {
        input.records().copyRows(row, Math.min(batch.getCapacity(), rowCount - row), batch);
        sorter.writeBatch(batch);
      }
      sorter.finishRun();
    }
    return new LoadedInput(tasks, input.computeStatistics());
  }

  /** Returns {@code input} stored unchanged, which is how release 1.0.0 stored string ids. */
  public static LoadedInput storeUnchanged(JobInput input) {
    return new LoadedInput(List.of(new Task(input.records(), null)), input.computeStatistics());
  }

  /**
   * Returns integer edges with the vertex counts that loading estimates for a job with {@code
   * seed}.
   */
  public static LoadedInput storeWithSketches(JobInput input, long seed) {
    InputStatisticsCollector statistics =
        new InputStatisticsCollector(input.schema(), new SketchOptions(seed, true));
    int rowCount = input.records().getRowCount();
    RecordBatch batch = new RecordBatch(input.records().getTypes(), 300);
    for (int start = 0; start < rowCount; start += batch.getCapacity()) {
      input.records().copyRows(start, Math.min(batch.getCapacity(), rowCount - start), batch);
      statistics.addBatch(batch);
    }
    return new LoadedInput(
        List.of(new Task(input.records(), null)),
        statistics.getStatistics(input.computeStatistics().byteCount()));
  }

  /** Loads string ids as {@code taskCount} tasks with the smallest name cache do. */
  public static LoadedInput encodeStringIds(
      JobInput input, long seed, int hashBits, int taskCount) {
    InputStatisticsCollector statistics =
        new InputStatisticsCollector(input.schema(), new SketchOptions(seed, true));
    List<Task> tasks = new ArrayList<>();
    RecordBatch batch = new RecordBatch(input.records().getTypes(), 300);
    int rowCount = input.records().getRowCount();
    int cacheBytes = VertexIdEncoder.MIN_CACHE_BYTES;
    for (int task = 0; task < taskCount; task++) {
      RecordTable records = new RecordTable(VertexIdEncoder.getEncodedTypes(batch.getTypes()));
      RecordTable bindings = new RecordTable(VertexIdEncoder.BINDING_TYPES);
      try (CheckedTaskMemory memory = new CheckedTaskMemory(Arena.ofConfined(), cacheBytes, task)) {
        LoadWriter writer =
            new LoadWriter(
                statistics,
                NameHash.createHash(seed, hashBits),
                memory,
                cacheBytes,
                OutputKind.ROUND_RECORDS,
                kind -> (kind.isCapped() ? records : bindings)::appendBatch);
        int endRow = rowCount * (task + 1) / taskCount;
        for (int row = rowCount * task / taskCount; row < endRow; row += batch.getCapacity()) {
          input.records().copyRows(row, Math.min(batch.getCapacity(), endRow - row), batch);
          writer.writeBatch(batch);
        }
        writer.finishLoad();
      }
      tasks.add(new Task(records, bindings));
    }
    return new LoadedInput(tasks, statistics.getStatistics(input.computeStatistics().byteCount()));
  }
}
