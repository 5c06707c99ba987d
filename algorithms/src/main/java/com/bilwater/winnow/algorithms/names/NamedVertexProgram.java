package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The dictionary round, then the wrapped algorithm's rounds, then the round that restores names.
 */
final class NamedVertexProgram implements JobProgram {
  static final String DICTIONARY_ROUND = "index names";
  static final String RESOLVE_ROUND = "resolve names";

  private static final long MIN_TASK_ROWS = 100_000;

  /** Each task reads the whole dictionary, so more tasks than memory requires soon stop helping. */
  private static final int MAX_PARALLEL_TASKS = 4;

  /** A result table, and the range of the last round's tasks that write it. */
  private record PendingTable(ResultTable table, int fromTask, int toTask) {}

  private final DictionaryPlan plan;
  private final JobProgram wrappedProgram;
  private final List<Run> input;
  private final List<PendingTable> pendingTables = new ArrayList<>();
  private List<Run> allNames = List.of();
  private List<Run> collidingNames = List.of();
  private long totalNameBytes;

  /** Null during the first round. */
  private @Nullable JobProgram graphProgram;

  /** Null before the last round. */
  private @Nullable ResultMetrics metrics;

  NamedVertexProgram(DictionaryPlan plan, JobProgram wrappedProgram, List<Run> input) {
    this.plan = plan;
    this.wrappedProgram = wrappedProgram;
    this.input = input;
  }

  @Override
  public Step planFirstStep() {
    List<TaskPlan> tasks =
        Runs.splitEvenly(input, plan.mapTaskCount()).stream()
            .map(split -> plan.planTask(new CollectNamesTask(plan), split))
            .toList();
    return new Step.Round(DICTIONARY_ROUND, tasks, List.of(), List.of());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    if (graphProgram != null) {
      return metrics == null ? graphProgram.planReduceTasks(mapOutput) : List.of();
    }
    return Runs.groupByPartition(mapOutput.runs()).entrySet().stream()
        .map(
            partition ->
                plan.planTask(new DictionaryTask(plan, partition.getKey()), partition.getValue()))
        .toList();
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    if (metrics != null) {
      return finishJob(mapOutput.runs(), metrics);
    }
    Step step =
        graphProgram == null
            ? startGraphProgram(reduceOutput)
            : graphProgram.planNextStep(mapOutput, reduceOutput);
    return step instanceof Step.Finish finish ? planResolveRound(finish) : step;
  }

  private Step startGraphProgram(StageOutput dictionary) {
    Map<Integer, List<Run>> runs = Runs.groupByPartition(dictionary.runs());
    allNames = runs.getOrDefault(DictionaryTask.ALL_NAMES, List.of());
    collidingNames = runs.getOrDefault(DictionaryTask.COLLIDING_NAMES, List.of());
    if (Runs.countRecords(collidingNames) > NameHash.MAX_COLLIDING_NAMES) {
      throw NameHash.createCollisionError();
    }
    totalNameBytes =
        dictionary.summaries().stream()
            .mapToLong(summary -> ByteBuffer.wrap(summary).getLong())
            .sum();
    graphProgram = new GraphProgram(wrappedProgram, plan, collidingNames, dictionary.runs());
    return graphProgram.planFirstStep();
  }

  private Step planResolveRound(Step.Finish finish) {
    metrics = finish.metrics();
    List<TaskPlan> tasks = new ArrayList<>();
    for (ResultTable table : finish.tables()) {
      int fromTask = tasks.size();
      List<ColumnType> types = Column.getTypes(table.columns());
      for (List<Run> slice :
          splitInOrder(
              table.runs(),
              getSliceRows(
                  Runs.countRecords(table.runs()),
                  Collections.frequency(types, ColumnType.INT64)))) {
        tasks.add(
            plan.planTask(
                new ResolveNamesTask(plan, types, slice.size()),
                GraphProgram.concatenateRuns(slice, allNames)));
      }
      pendingTables.add(new PendingTable(table, fromTask, tasks.size()));
    }
    return tasks.isEmpty()
        ? finishJob(List.of(), finish.metrics())
        : new Step.Round(RESOLVE_ROUND, tasks, collidingNames, List.of());
  }

  /** Returns the rows of one task: few enough that names a quarter longer than the mean fit. */
  private long getSliceRows(long rowCount, int idColumnCount) {
    long nameCount = Math.max(1, Runs.countRecords(allNames));
    long capacity =
        plan.tableSize().getCapacity(Math.ceilDiv(totalNameBytes + totalNameBytes / 4, nameCount));
    long parallelRows = Math.max(MIN_TASK_ROWS, Math.ceilDiv(rowCount, MAX_PARALLEL_TASKS));
    return nameCount <= capacity
        ? parallelRows
        : Math.clamp(capacity / idColumnCount, 1L, parallelRows);
  }

  private static List<List<Run>> splitInOrder(List<Run> runs, long sliceRows) {
    List<List<Run>> slices = new ArrayList<>();
    long missingRows = 0;
    for (Run run : runs) {
      long start = 0;
      while (start < run.recordCount()) {
        if (missingRows == 0) {
          slices.add(new ArrayList<>());
          missingRows = sliceRows;
        }
        long rowCount = Math.min(missingRows, run.recordCount() - start);
        slices.getLast().add(run.slice(start, rowCount));
        start += rowCount;
        missingRows -= rowCount;
      }
    }
    return slices;
  }

  private Step finishJob(List<Run> namedRuns, ResultMetrics resultMetrics) {
    List<ResultTable> tables = new ArrayList<>();
    for (PendingTable pending : pendingTables) {
      tables.add(
          new ResultTable(
              pending.table().name(),
              pending.table().columns().stream()
                  .map(
                      column ->
                          new Column(column.name(), ResolveNamesTask.getNamedType(column.type())))
                  .toList(),
              namedRuns.stream()
                  .filter(run -> run.task() >= pending.fromTask() && run.task() < pending.toTask())
                  .toList()));
    }
    return new Step.Finish(tables, resultMetrics);
  }
}
