package com.bilwater.winnow.algorithms.attributes;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the wrapped program with the vertex table in each round that scans the input. The first
 * round broadcasts its rows, and one further map task encodes them for the later rounds.
 */
final class AttributeProgram implements JobProgram {
  private final JobProgram program;
  private final @Nullable TableLayout layout;
  private final int inputStage;

  /** The rows of the vertex table in the first round, and then its encoding. */
  private List<Run> table;

  private boolean encoded;

  // The wrapped algorithm's part of the current round.
  private int mapTaskCount;
  private int broadcastRunCount;

  /** Wraps {@code program}, which excludes no edge if {@code layout} is null. */
  AttributeProgram(
      JobProgram program, @Nullable TableLayout layout, List<Run> input, List<Run> rows) {
    this.program = program;
    this.layout = layout;
    inputStage = input.isEmpty() ? 0 : input.getFirst().stage();
    table = rows;
    encoded = layout == null;
  }

  @Override
  public Step planFirstStep() {
    return wrapStep(program.planFirstStep());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    return program.planReduceTasks(selectWrappedTasks(mapOutput)).stream()
        .map(this::wrapTask)
        .toList();
  }

  private StageOutput selectWrappedTasks(StageOutput mapOutput) {
    return encoded ? mapOutput : mapOutput.selectTasks(0, mapTaskCount);
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    if (!encoded && mapOutput.summaries().get(mapTaskCount).length > 0) {
      throw new WinnowException(
          ErrorCode.INPUT_AMBIGUOUS,
          new String(mapOutput.summaries().get(mapTaskCount), StandardCharsets.UTF_8));
    }
    Step step = program.planNextStep(selectWrappedTasks(mapOutput), reduceOutput);
    if (!encoded) {
      table = mapOutput.selectTasks(mapTaskCount, mapTaskCount + 1).runs();
      encoded = true;
    }
    return wrapStep(step);
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    return program
        .replanRounds(layout == null ? limits : layout.reserveMemory(limits))
        .map(this::wrapStep);
  }

  @Override
  public Optional<ResultTable> findContinuedTable() {
    return program.findContinuedTable();
  }

  private Step wrapStep(Step step) {
    if (!(step instanceof Step.Round round)) {
      return step;
    }
    mapTaskCount = round.mapTasks().size();
    broadcastRunCount = round.broadcast().size();
    List<TaskPlan> tasks = new ArrayList<>(round.mapTasks().stream().map(this::wrapTask).toList());
    if (layout != null && !encoded) {
      tasks.add(
          new TaskPlan(
              new AttributeTask.Encode(broadcastRunCount, layout).encodeArguments(),
              List.of(),
              layout.getTaskBytes(0, true),
              0,
              1));
    }
    return new Step.Round(
        round.name(),
        tasks,
        Stream.concat(round.broadcast().stream(), table.stream()).toList(),
        encoded
            ? Stream.concat(round.retained().stream(), table.stream()).toList()
            : round.retained(),
        round.resultPrefixes());
  }

  private TaskPlan wrapTask(TaskPlan task) {
    AttributeTask wrapped = new AttributeTask.Wrapped(task.arguments(), broadcastRunCount);
    long memoryBytes = task.memoryBytes();
    if (layout != null
        && task.inputs().stream().anyMatch(run -> ExcludingContext.isInput(run, inputStage))) {
      wrapped =
          new AttributeTask.Scan(task.arguments(), broadcastRunCount, layout, !encoded, inputStage);
      memoryBytes = layout.getTaskBytes(memoryBytes, !encoded);
    }
    return new TaskPlan(
        wrapped.encodeArguments(),
        task.inputs(),
        memoryBytes,
        task.bufferedRecords(),
        task.maxThreadCount());
  }
}
