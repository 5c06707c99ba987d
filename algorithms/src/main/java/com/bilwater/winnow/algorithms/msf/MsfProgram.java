package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.WeightKeys;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.InputStatistics;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Executes an {@link MsfPlan}. It splits each partition by its exact record and run counts, and
 * ends the job as soon as the remaining edges fit one task.
 */
final class MsfProgram implements JobProgram {
  private final MsfPlan plan;
  private final InputStatistics statistics;
  private final List<Run> input;
  private final WeightRange weightRange;
  private final long excludedKey;
  private int stageIndex;
  private boolean lastStage;

  MsfProgram(MsfPlan plan, JobSpec spec, InputStatistics statistics, List<Run> input) {
    this.plan = plan;
    this.statistics = statistics;
    this.input = input;
    weightRange = WeightRange.parseParameters(spec.parameters());
    // The next integer keeps the key range narrow for sorting, and pages of decimals compressible.
    double maxWeight = statistics.schema().weighted() ? statistics.maxValues().getLast() : 1;
    excludedKey = WeightKeys.encodeWeight(Math.ceil(Math.nextUp(maxWeight)) + 0.0);
  }

  @Override
  public Step planFirstStep() {
    if (input.isEmpty()) {
      return createResult(List.of(), new MsfTask.Summary(0, 0));
    }
    Stage map = plan.stages().getFirst();
    lastStage = map.isLast();
    return createRound(
        createTasks(map.groups(), Runs.splitEvenly(input, Math.toIntExact(map.taskCount()))));
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    return stageIndex == 0 && !lastStage ? planNextStage(mapOutput.runs()) : List.of();
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    StageOutput output = stageIndex == 1 ? reduceOutput : mapOutput;
    return lastStage
        ? createResult(
            output.runs(), RecordCodec.decode(MsfTask.Summary.class, output.summaries().getFirst()))
        : createRound(planNextStage(output.runs()));
  }

  private Step createRound(List<TaskPlan> tasks) {
    return new Step.Round(MsfPlan.getRoundName(stageIndex), tasks, List.of(), List.of());
  }

  private List<TaskPlan> planNextStage(List<Run> runs) {
    Stage stage = plan.stages().get(++stageIndex);
    lastStage = stage.canFinishEarly(Runs.countRecords(runs), runs.size());
    VertexGroups groups = lastStage ? stage.groups().withGroupCount(1) : stage.groups();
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
    return createTasks(groups, taskInputs);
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

  private List<TaskPlan> createTasks(VertexGroups groups, List<List<Run>> taskInputs) {
    boolean shuffled = stageIndex == 0 && !lastStage;
    int pageRows = lastStage ? plan.maxPageRows() : plan.getOutputPageRows(stageIndex);
    List<TaskPlan> tasks = new ArrayList<>();
    for (List<Run> inputs : taskInputs) {
      if (stageIndex > 0) {
        // Otherwise all tasks would read from the same worker at the same time.
        Collections.rotate(inputs, (int) ((long) tasks.size() * inputs.size() / taskInputs.size()));
      }
      Operation operation = plan.stages().get(stageIndex).operation().shrinkToInputs(inputs);
      MsfTask task =
          new MsfTask(
              operation,
              groups,
              groups.getEnclosingPartition(inputs.getFirst().partition()),
              stageIndex > 0 || statistics.schema().weighted(),
              weightRange,
              excludedKey,
              shuffled ? OutputKind.SHUFFLE_RECORDS : OutputKind.ROUND_RECORDS,
              shuffled ? plan.stages().get(1).groups().groupCount() : 1,
              pageRows,
              lastStage);
      tasks.add(
          new TaskPlan(
              RecordCodec.encode(MsfTask.class, task),
              inputs,
              operation.getMemoryBytes(groups),
              operation.getBufferedRecords() + pageRows,
              1));
    }
    return tasks;
  }

  private Step createResult(List<Run> forest, MsfTask.Summary summary) {
    long vertexCount = Math.max(summary.vertexCount(), statistics.schema().declaredVertexCount());
    return new Step.Finish(
        List.of(new ResultTable(ResultTable.PRIMARY_NAME, EdgeWriter.getColumns(true), forest)),
        new ResultMetrics(
            Map.of(
                "vertex_count",
                vertexCount,
                "component_count",
                vertexCount - Runs.countRecords(forest)),
            Map.of("total_weight", summary.totalWeight()),
            Map.of()));
  }
}
