package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.WeightKeys;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Executes a {@link Pass}. It splits each partition by its exact record and run counts, and ends
 * the pass as soon as the remaining edges fit one task.
 */
final class PassProgram {
  private final InputStatistics statistics;
  private final WeightRange weightRange;
  private final long excludedKey;
  private Pass pass;
  private int slotCount;
  private Edge end;
  private List<PrefixExtension> extensions = List.of();
  private long prefixRecords;
  private int stageIndex;

  /** The input of the latest stage. All of its ranges have the threads of the highest. */
  private long stageRecords;

  private List<Run> stageInput = List.of();
  private boolean lastStage;

  /** Whether the tasks of the latest stage report quantiles. */
  private boolean summarized;

  /** The output of the stage before the latest, and whether it has quantiles. */
  private StageOutput previousOutput = new StageOutput(List.of(), List.of());

  private boolean previousSummarized;

  PassProgram(Pass pass, JobSpec spec, InputStatistics statistics, int slotCount) {
    this.slotCount = slotCount;
    this.pass = pass;
    this.statistics = statistics;
    end = pass.extension() == null ? Edge.MAX : pass.extension().getEnd();
    weightRange =
        WeightRange.parseParameters(spec.parameters()).includeRoundedLimits(statistics.schema());
    // The next integer keeps the key range narrow for sorting, and pages of decimals compressible.
    double maxWeight = statistics.schema().weighted() ? statistics.maxValues().getLast() : 1;
    excludedKey = WeightKeys.encodeWeight(Math.ceil(Math.nextUp(maxWeight)) + 0.0);
  }

  boolean isPrefix() {
    return pass.scope() instanceof Scope.Prefix;
  }

  /** See {@link Pass#isPartial}. */
  boolean isPartial() {
    return pass.isPartial();
  }

  /** Returns the first position that the pass ignores, as far as that is known. */
  Edge getEnd() {
    return end;
  }

  /** Returns the extensions that the map tasks of a prefix have found. */
  List<PrefixExtension> getExtensions() {
    return extensions;
  }

  /** Returns the share of the input's rows that the reduce tasks of a prefix have read. */
  double getPrefixFraction() {
    return (double) prefixRecords / (double) pass.recordCount();
  }

  /** Returns whether the latest stage is the last. */
  boolean isFinished() {
    return lastStage;
  }

  /** Returns whether the latest stage is the reduce stage of its round. */
  boolean isReducing() {
    return stageIndex == 1;
  }

  /** Returns all runs that the latest stage reads. */
  List<Run> getStageInput() {
    return stageInput;
  }

  WeightRange getWeightRange() {
    return weightRange;
  }

  long getExcludedKey() {
    return excludedKey;
  }

  /** Returns the name of the latest stage's round. */
  String getRoundName() {
    return pass.getRoundName(stageIndex);
  }

  List<TaskPlan> planMapTasks(List<Run> input) {
    Stage map = pass.stages().getFirst();
    lastStage = map.isLast();
    stageInput = input;
    // Combined pairs can be fewer than the tasks, which were planned for their rows.
    int taskCount = Math.toIntExact(Math.min(map.taskCount(), Runs.countRecords(input)));
    return createWholeRangeTasks(map.groups(), Runs.splitEvenly(input, taskCount));
  }

  List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    return stageIndex > 0 || lastStage ? List.of() : planNextStage(mapOutput);
  }

  /** Returns the tasks that read the latest stage's {@code output}; none if it has no edges. */
  List<TaskPlan> planNextStage(StageOutput output) {
    previousOutput = output;
    previousSummarized = summarized;
    SortedRuns sortedRuns = summarized ? SortedRuns.decodeOutput(output) : null;
    List<Run> runs = output.runs();
    long[] joinRunEnds = {};
    if (sortedRuns != null
        && pass.stages().get(stageIndex).operation() instanceof Operation.Select select) {
      sortedRuns = sortedRuns.selectPrefix(select.prefixEdgeCount());
      runs = sortedRuns.getRuns();
      end = sortedRuns.getEnd();
      long taskCount = output.summaries().size();
      joinRunEnds = select.joinRunSizes().stream().mapToLong(size -> size * taskCount).toArray();
      extensions = sortedRuns.listExtensions();
      prefixRecords = Runs.countRecords(runs);
    }
    Stage stage = pass.stages().get(++stageIndex);
    stageInput = runs;
    stageRecords = Runs.countRecords(runs);
    lastStage = stage.canFinishEarly(stageRecords, runs.size());
    VertexGroups groups = lastStage ? stage.groups().withGroupCount(1) : stage.groups();
    if (lastStage && sortedRuns != null) {
      return createTasks(groups, TaskInput.splitRanges(sortedRuns, chooseRangeStarts(joinRunEnds)));
    }
    Map<Integer, List<Run>> partitions = new TreeMap<>();
    for (Run run : runs) {
      partitions
          .computeIfAbsent(groups.getEnclosingPartition(run.partition()), _ -> new ArrayList<>())
          .add(run);
    }
    List<List<Run>> taskInputs = new ArrayList<>();
    for (List<Run> partition : partitions.values()) {
      splitPartition(partition, stage, taskInputs);
    }
    // The largest tasks come first, so that the smallest fill the last wave.
    taskInputs.sort(Comparator.comparingLong(Runs::countRecords).reversed());
    return createWholeRangeTasks(groups, taskInputs);
  }

  /** Returns the edges before each range but the first. Ranges start where join runs end. */
  private long[] chooseRangeStarts(long[] joinRunEnds) {
    if (joinRunEnds.length == pass.rangeCount() - 1) {
      return joinRunEnds;
    }
    return new RangeModel(
            (double) stageRecords,
            pass.getDomain(),
            stageInput.size(),
            joinRunEnds.length > 0,
            pass.hasParallelRanges(stageIndex, slotCount, pass.rangeCount(), stageRecords))
        .estimateStarts(pass.rangeCount());
  }

  /** Returns whether the latest stage reads the job's input. */
  boolean isScanning() {
    return stageIndex == 0;
  }

  /**
   * Replaces the latest stage, which is a round of merges, and those after it. Returns false if
   * {@code planner} has no replacement.
   */
  boolean replanMerges(MsfPlanner planner, long retainedRecords) {
    Optional<Pass> newPass =
        planner.continuePass(pass, stageIndex - 1, previousOutput.runs(), retainedRecords);
    pass = newPass.orElse(pass);
    slotCount = planner.getLimits().slotCount();
    return newPass.isPresent();
  }

  /** Returns the most rounds of this pass from the latest stage on, which is a round of merges. */
  int countRemainingRounds() {
    return pass.stages().size() - stageIndex;
  }

  /** Returns the tasks of the latest stage after {@link #replanMerges}. */
  List<TaskPlan> repeatStage() {
    stageIndex--;
    summarized = previousSummarized;
    return planNextStage(previousOutput);
  }

  private static void splitPartition(List<Run> runs, Stage stage, List<List<Run>> taskInputs) {
    int partCount = Math.ceilDiv(runs.size(), stage.operation().getMaxRunCount());
    int partSize = Math.ceilDiv(runs.size(), partCount);
    for (int start = 0; start < runs.size(); start += partSize) {
      List<Run> part = runs.subList(start, Math.min(runs.size(), start + partSize));
      long taskCount = Math.ceilDiv(Runs.countRecords(part), stage.taskRecords());
      taskInputs.addAll(Runs.splitEvenly(part, Math.toIntExact(taskCount)));
    }
  }

  private boolean isSelecting() {
    return pass.stages().get(stageIndex).operation() instanceof Operation.Select;
  }

  /** Returns whether the stage after one of {@code taskCount} tasks may be split into ranges. */
  private boolean precedesRanges(int taskCount) {
    return !lastStage
        && pass.rangeCount() > 1
        && pass.stages().get(stageIndex + 1).canFinishEarly(0, taskCount);
  }

  private List<TaskPlan> createWholeRangeTasks(VertexGroups groups, List<List<Run>> taskRuns) {
    return createTasks(
        groups,
        taskRuns.stream().map(runs -> new TaskInput(runs, List.of(), Edge.MIN, end)).toList());
  }

  /** Rotates the runs of a task, or all tasks would read from the same worker at the same time. */
  private List<Run> rotateRuns(List<Run> runs, int taskIndex, int taskCount) {
    List<Run> rotated = new ArrayList<>(runs);
    if (stageIndex > 0) {
      Collections.rotate(rotated, (int) ((long) taskIndex * runs.size() / taskCount));
    }
    return rotated;
  }

  /** Gives a merge the cores that the stage's other tasks leave free. */
  private Operation sizeOperation(TaskInput input, int taskCount) {
    Operation operation = pass.stages().get(stageIndex).operation().shrinkToInputs(input.runs());
    long recordCount = Runs.countRecords(input.runs()) + Runs.countRecords(input.precedingRuns());
    return pass.limitThreads(
        operation, slotCount, taskCount, lastStage ? stageRecords : recordCount);
  }

  private List<TaskPlan> createTasks(VertexGroups groups, List<TaskInput> taskInputs) {
    summarized = isSelecting() || precedesRanges(taskInputs.size());
    Scope scope = pass.scope();
    boolean shuffled = stageIndex == 0 && !lastStage;
    int pageRows = lastStage ? pass.maxPageRows() : pass.getOutputPageRows(stageIndex);
    List<TaskPlan> tasks = new ArrayList<>();
    for (TaskInput input : taskInputs) {
      Operation operation = sizeOperation(input, taskInputs.size());
      List<Run> runs = rotateRuns(input.runs(), tasks.size(), taskInputs.size());
      boolean splitsAllRuns = operation instanceof Operation.SplitScan || isSelecting();
      List<Run> inputs = new ArrayList<>(splitsAllRuns ? List.of() : runs);
      List<Run> splitRuns =
          splitsAllRuns ? runs : rotateRuns(input.precedingRuns(), tasks.size(), taskInputs.size());
      TaskSplits splits =
          TaskSplits.appendSplits(
              splitRuns, splitRuns.isEmpty() ? 0 : operation.threadCount(), inputs);
      MsfTask task =
          new MsfTask(
              scope,
              pass.extension(),
              operation,
              splits,
              groups,
              groups.getEnclosingPartition(inputs.getFirst().partition()),
              input.start(),
              input.end(),
              stageIndex > 0 || statistics.schema().weighted(),
              weightRange,
              excludedKey,
              shuffled ? OutputKind.SHUFFLE_RECORDS : OutputKind.ROUND_RECORDS,
              shuffled ? pass.stages().get(1).groups().groupCount() : 1,
              pageRows,
              lastStage,
              summarized,
              lastStage && isPartial() && input.end().equals(end));
      tasks.add(
          new TaskPlan(
              RecordCodec.encode(ForestJobTask.class, task),
              inputs,
              operation.getMemoryBytes(groups) + scope.getExtraBytes(),
              operation.getBufferedRecords() + pageRows,
              operation.threadCount()));
    }
    return tasks;
  }
}
