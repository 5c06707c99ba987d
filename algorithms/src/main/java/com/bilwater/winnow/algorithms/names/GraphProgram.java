package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the wrapped algorithm's program as {@link GraphTask}s, and keeps the dictionary stored. */
final class GraphProgram implements JobProgram {
  /** What converts the vertex names of side inputs. */
  record Ids(NameHash hash, List<SideNames> sideNames) {}

  private final JobProgram program;
  private final @Nullable DictionaryPlan plan;
  private final Map<Integer, Run> bindingsByLoadTask;
  private final List<Run> retained;
  private final Ids ids;

  /** Wraps {@code program}. If the stored ids need no conversion, {@code plan} is null. */
  GraphProgram(
      JobProgram program,
      @Nullable DictionaryPlan plan,
      List<Run> bindings,
      List<Run> retained,
      Ids ids) {
    this.ids = ids;
    this.program = program;
    this.plan = plan;
    this.retained = retained;
    bindingsByLoadTask = bindings.stream().collect(Collectors.toMap(Run::task, run -> run));
  }

  static List<Run> concatenateRuns(List<Run> first, List<Run> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  @Override
  public Step planFirstStep() {
    return wrapStep(program.planFirstStep());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    return wrapTasks(program.planReduceTasks(MissingNameTask.requireComplete(mapOutput)));
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    return wrapStep(program.planNextStep(mapOutput, MissingNameTask.requireComplete(reduceOutput)));
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    return program.replanRounds(limits).map(this::wrapStep);
  }

  @Override
  public Optional<ResultTable> findContinuedTable() {
    return program.findContinuedTable();
  }

  private Step wrapStep(Step step) {
    if (!(step instanceof Step.Round round)) {
      return step;
    }
    return new Step.Round(
        round.name(),
        wrapTasks(round.mapTasks()),
        round.broadcast(),
        concatenateRuns(round.retained(), retained),
        // With a dictionary, the last round rewrites every row.
        retained.isEmpty() ? round.resultPrefixes() : List.of());
  }

  private List<TaskPlan> wrapTasks(List<TaskPlan> tasks) {
    return tasks.stream()
        .map(
            task ->
                new TaskPlan(
                    new GraphTask(
                            task.arguments(),
                            plan,
                            task.inputs().size(),
                            ids.hash(),
                            ids.sideNames())
                        .encodeArguments(),
                    appendBindings(task.inputs()),
                    task.memoryBytes() + (plan == null ? 0 : GraphTask.EXTRA_MEMORY_BYTES),
                    task.bufferedRecords(),
                    task.maxThreadCount()))
        .toList();
  }

  private List<Run> appendBindings(List<Run> inputs) {
    if (bindingsByLoadTask.isEmpty()) {
      return inputs;
    }
    return concatenateRuns(
        inputs,
        inputs.stream()
            .filter(run -> run.stage() == 0)
            .map(Run::task)
            .distinct()
            .map(bindingsByLoadTask::get)
            .filter(Objects::nonNull)
            .toList());
  }
}
