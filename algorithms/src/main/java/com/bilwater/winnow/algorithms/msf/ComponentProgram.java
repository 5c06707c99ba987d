package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Adds the table of components to a forest, without a further round. The edges that the last stage
 * reads have the input's vertices and components, so {@link ComponentTask}s read them too, as
 * further tasks of that stage.
 */
final class ComponentProgram implements JobProgram {
  private final MsfProgram forest;
  private ComponentPlanner planner;

  // The tasks that this program has appended to the stages of the current round.
  private int mapTaskCount;
  private int reduceTaskCount;

  ComponentProgram(MsfProgram forest, ComponentPlanner planner) {
    this.forest = forest;
    this.planner = planner;
  }

  @Override
  public Step planFirstStep() {
    return extendStep(forest.planFirstStep(), List.of());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    List<TaskPlan> tasks =
        new ArrayList<>(forest.planReduceTasks(removeLastTasks(mapOutput, mapTaskCount)));
    reduceTaskCount = mapTaskCount > 0 ? 0 : appendTasks(tasks);
    return tasks;
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    StageOutput forestMapOutput = removeLastTasks(mapOutput, mapTaskCount);
    StageOutput forestReduceOutput = removeLastTasks(reduceOutput, reduceTaskCount);
    StageOutput output = mapTaskCount > 0 ? mapOutput : reduceOutput;
    int taskCount = output.summaries().size();
    return extendStep(
        forest.planNextStep(forestMapOutput, forestReduceOutput),
        output.selectTasks(taskCount - mapTaskCount - reduceTaskCount, taskCount).runs());
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    planner = planner.withLimits(limits);
    return forest.replanRounds(limits).map(step -> extendStep(step, List.of()));
  }

  @Override
  public Optional<ResultTable> findContinuedTable() {
    return forest.findContinuedTable();
  }

  private static StageOutput removeLastTasks(StageOutput output, int taskCount) {
    return output.selectTasks(0, output.summaries().size() - taskCount);
  }

  /** Appends the component tasks if {@code tasks} are the job's last, and returns their count. */
  private int appendTasks(List<TaskPlan> tasks) {
    List<Run> runs = forest.getSpanningRuns();
    List<TaskPlan> added = runs.isEmpty() ? List.of() : planner.planTasks(runs, forest.getPass());
    tasks.addAll(added);
    return added.size();
  }

  private Step extendStep(Step step, List<Run> componentRuns) {
    return switch (step) {
      case Step.Round round -> {
        List<TaskPlan> tasks = new ArrayList<>(round.mapTasks());
        mapTaskCount = appendTasks(tasks);
        yield round.withMapTasks(tasks);
      }
      case Step.Restart restart -> restart;
      case Step.Finish finish -> addTable(finish, componentRuns);
    };
  }

  private static Step addTable(Step.Finish finish, List<Run> runs) {
    List<ResultTable> tables = new ArrayList<>(finish.tables());
    tables.add(new ResultTable(MsfAlgorithm.COMPONENTS_TABLE, ComponentTask.COLUMNS, runs));
    return new Step.Finish(tables, finish.metrics());
  }
}
