package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.job.ClusterLimits;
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
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The wrapped algorithm's rounds, then the round that restores names.
 *
 * <p>Further tasks of the first round build the dictionary, while the wrapped algorithm assumes
 * that no hashes collide. If some do, a second round identifies their names, and the job is
 * restarted with distinct ids for them.
 */
final class NamedVertexProgram implements JobProgram {
  static final String RESOLVE_ROUND = "resolve names";

  private static final long MIN_TASK_ROWS = 100_000;

  /** Each task reads the whole dictionary, so more tasks than memory requires soon stop helping. */
  private static final int MAX_PARALLEL_TASKS = 8;

  /** A result table, and the range of the last round's tasks that write it. */
  private record PendingTable(ResultTable table, int fromTask, int toTask) {}

  private final Function<ClusterLimits, DictionaryPlan> planner;
  private final JobProgram wrappedProgram;
  private final List<Run> input;
  private final List<Run> bindings;

  /** The rows of the side inputs, if they have names. The input may lack those. */
  private final List<Run> sideRuns;

  private final GraphProgram.Ids ids;
  private final List<PendingTable> pendingTables = new ArrayList<>();
  private DictionaryPlan plan;
  private JobProgram graphProgram;
  private List<Run> allNames = List.of();
  private long totalNameBytes;
  private boolean dictionaryBuilt;

  /** The colliding names that the first round has found, unless the plan has them. */
  private List<Run> newCollisions = List.of();

  // The wrapped algorithm's tasks in the first round. Those of the dictionary follow them.
  private int graphMapTaskCount;
  private int graphReduceTaskCount;

  /** The wrapped algorithm's result; null before the last round. */
  private Step.@Nullable Finish graphResult;

  NamedVertexProgram(
      Function<ClusterLimits, DictionaryPlan> planner,
      ClusterLimits limits,
      JobProgram wrappedProgram,
      List<Run> input,
      List<Run> bindings,
      List<Run> sideRuns,
      GraphProgram.Ids ids) {
    this.ids = ids;
    this.planner = planner;
    plan = planner.apply(limits);
    this.wrappedProgram = wrappedProgram;
    this.input = input;
    this.bindings = bindings;
    this.sideRuns = sideRuns;
    graphProgram = wrapProgram(wrappedProgram, List.of());
  }

  private JobProgram wrapProgram(JobProgram program, List<Run> dictionary) {
    boolean collides = !plan.collidingNames().isEmpty();
    return new GraphProgram(
        program,
        collides || plan.inputTypes() != null ? plan : null,
        collides ? bindings : List.of(),
        dictionary,
        ids);
  }

  @Override
  public Step planFirstStep() {
    Step step = graphProgram.planFirstStep();
    if (!(step instanceof Step.Round round)) {
      return planResolveRound((Step.Finish) step);
    }
    graphMapTaskCount = round.mapTasks().size();
    List<TaskPlan> tasks = new ArrayList<>(round.mapTasks());
    for (List<Run> split :
        Runs.splitEvenly(plan.inputTypes() == null ? bindings : input, plan.mapTaskCount())) {
      tasks.add(plan.planTask(new CollectNamesTask(plan), split));
    }
    for (SideNames side : ids.sideNames()) {
      List<Run> rows =
          sideRuns.stream().filter(run -> run.partition() == side.partition()).toList();
      int taskCount = plan.countSideTasks(Runs.countRecords(rows) * side.vertexColumns().size());
      for (List<Run> split : Runs.splitEvenly(rows, rows.isEmpty() ? 0 : taskCount)) {
        tasks.add(plan.planTask(new CollectSideNamesTask(plan, side), split));
      }
    }
    return new Step.Round(round.name(), tasks, round.broadcast(), round.retained());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    if (dictionaryBuilt) {
      OptionalLong missingId = MissingNameTask.findMissingId(mapOutput);
      if (missingId.isPresent()) {
        var task = new MissingNameTask(plan, missingId.getAsLong());
        return List.of(plan.planTask(task, allNames));
      }
      return graphResult == null && newCollisions.isEmpty()
          ? graphProgram.planReduceTasks(mapOutput)
          : List.of();
    }
    List<TaskPlan> tasks =
        new ArrayList<>(graphProgram.planReduceTasks(mapOutput.selectTasks(0, graphMapTaskCount)));
    graphReduceTaskCount = tasks.size();
    DictionaryPlan partitionPlan = plan.limitNames(plan.maxNameCount() >> plan.partitionBits());
    Runs.groupByPartition(
            mapOutput.selectTasks(graphMapTaskCount, mapOutput.summaries().size()).runs())
        .forEach(
            (partition, runs) ->
                tasks.add(plan.planTask(new DictionaryTask(partitionPlan, partition), runs)));
    return tasks;
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    if (!newCollisions.isEmpty()) {
      return SortCollisionsTask.planRestart(mapOutput);
    }
    if (graphResult != null) {
      return finishJob(mapOutput, graphResult.metrics());
    }
    Step step =
        dictionaryBuilt
            ? graphProgram.planNextStep(mapOutput, reduceOutput)
            : finishFirstRound(mapOutput, reduceOutput);
    return step instanceof Step.Finish finish ? planResolveRound(finish) : step;
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    plan = planner.apply(limits);
    if (!newCollisions.isEmpty()) {
      return Optional.of(SortCollisionsTask.planRound(plan, newCollisions));
    }
    return graphResult == null
        ? graphProgram.replanRounds(NamedVertexAlgorithm.getGraphLimits(limits))
        : Optional.of(planResolveRound(graphResult));
  }

  private Step finishFirstRound(StageOutput mapOutput, StageOutput reduceOutput) {
    dictionaryBuilt = true;
    StageOutput dictionary =
        reduceOutput.selectTasks(graphReduceTaskCount, reduceOutput.summaries().size());
    Map<Integer, List<Run>> runs = Runs.groupByPartition(dictionary.runs());
    allNames = runs.getOrDefault(DictionaryTask.ALL_NAMES, List.of());
    List<Run> collidingNames = runs.getOrDefault(DictionaryTask.COLLIDING_NAMES, List.of());
    if (Runs.countRecords(collidingNames) > NameIds.MAX_COLLIDING_NAMES) {
      throw NameIds.createCollisionError();
    }
    totalNameBytes =
        dictionary.summaries().stream()
            .mapToLong(summary -> ByteBuffer.wrap(summary).getLong())
            .sum();
    if (!collidingNames.isEmpty() && plan.collidingNames().isEmpty()) {
      newCollisions = collidingNames;
      return SortCollisionsTask.planRound(plan, newCollisions);
    }
    graphProgram = wrapProgram(wrappedProgram, dictionary.runs());
    return graphProgram.planNextStep(
        mapOutput.selectTasks(0, graphMapTaskCount),
        reduceOutput.selectTasks(0, graphReduceTaskCount));
  }

  private Step planResolveRound(Step.Finish finish) {
    graphResult = finish;
    pendingTables.clear();
    List<TaskPlan> tasks = new ArrayList<>();
    for (ResultTable table : finish.tables()) {
      int fromTask = tasks.size();
      List<ColumnType> types = Column.getTypes(table.columns());
      int idColumnCount = Collections.frequency(types, ColumnType.INT64);
      for (List<Run> slice :
          splitInOrder(
              table.runs(), getSliceRows(Runs.countRecords(table.runs()), idColumnCount))) {
        tasks.add(
            plan.planTask(
                new ResolveNamesTask(
                    plan.limitNames(idColumnCount * Runs.countRecords(slice)), types, slice.size()),
                GraphProgram.concatenateRuns(slice, allNames)));
      }
      pendingTables.add(new PendingTable(table, fromTask, tasks.size()));
    }
    return tasks.isEmpty()
        ? finishJob(new StageOutput(List.of(), List.of()), finish.metrics())
        : new Step.Round(
            RESOLVE_ROUND, tasks, List.of(), List.of(), List.of(), /* releasesUnreadRuns= */ true);
  }

  /** Returns the rows of one task: few enough that names a quarter longer than the mean fit. */
  private long getSliceRows(long rowCount, int idColumnCount) {
    long nameCount = Math.max(1, Runs.countRecords(allNames));
    long capacity =
        plan.tableSize().getCapacity(Math.ceilDiv(totalNameBytes + totalNameBytes / 4, nameCount));
    long parallelRows =
        Math.max(
            MIN_TASK_ROWS,
            Math.ceilDiv(rowCount, Math.min(plan.mapTaskCount(), MAX_PARALLEL_TASKS)));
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

  private Step finishJob(StageOutput output, ResultMetrics resultMetrics) {
    List<ResultTable> tables = new ArrayList<>();
    for (PendingTable pending : pendingTables) {
      tables.add(
          ResolveNamesTask.createNamedTable(
              pending.table(), output.selectTasks(pending.fromTask(), pending.toTask()).runs()));
    }
    return new Step.Finish(tables, resultMetrics);
  }
}
