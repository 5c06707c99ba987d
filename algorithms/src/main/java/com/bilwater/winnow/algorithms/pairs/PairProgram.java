package com.bilwater.winnow.algorithms.pairs;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the round of a {@link PairPlan}, if any, and then the wrapped program on its output. */
final class PairProgram implements JobProgram {
  private final @Nullable PairPlan plan;
  private final ClusterLimits limits;
  private final List<Run> input;
  private final BiFunction<ClusterLimits, List<Run>, JobProgram> programFactory;
  private List<Run> pairs = List.of();

  /** Null during the round of {@link #plan}. */
  private @Nullable JobProgram program;

  private boolean graphRoundFinished;

  PairProgram(
      @Nullable PairPlan plan,
      ClusterLimits limits,
      List<Run> input,
      BiFunction<ClusterLimits, List<Run>, JobProgram> programFactory) {
    this.plan = plan;
    this.limits = limits;
    this.input = input;
    this.programFactory = programFactory;
  }

  @Override
  public Step planFirstStep() {
    return plan == null
        ? startProgram(limits)
        : new Step.Round(PairPlan.ROUND_NAME, plan.planMapTasks(input), List.of(), List.of());
  }

  private ClusterLimits getGraphLimits(ClusterLimits jobLimits) {
    return plan == null ? jobLimits : plan.reserveStorage(jobLimits);
  }

  private Step startProgram(ClusterLimits programLimits) {
    program = programFactory.apply(getGraphLimits(programLimits), plan == null ? input : pairs);
    return wrapStep(program.planFirstStep());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    return program == null
        ? Objects.requireNonNull(plan).planReduceTasks(mapOutput.runs())
        : wrapTasks(program.planReduceTasks(mapOutput));
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    if (program == null) {
      pairs = reduceOutput.runs();
      return startProgram(limits);
    }
    graphRoundFinished = true;
    return wrapStep(program.planNextStep(mapOutput, reduceOutput));
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits newLimits) {
    if (program == null) {
      return Optional.empty();
    }
    return graphRoundFinished
        ? program.replanRounds(getGraphLimits(newLimits)).map(this::wrapStep)
        : Optional.of(startProgram(newLimits));
  }

  @Override
  public Optional<ResultTable> findContinuedTable() {
    return program == null ? Optional.empty() : program.findContinuedTable();
  }

  private Step wrapStep(Step step) {
    return step instanceof Step.Round round
        ? new Step.Round(
            round.name(),
            wrapTasks(round.mapTasks()),
            round.broadcast(),
            Stream.concat(round.retained().stream(), pairs.stream()).toList(),
            round.resultPrefixes())
        : step;
  }

  private static List<TaskPlan> wrapTasks(List<TaskPlan> tasks) {
    return tasks.stream()
        .map(
            task ->
                new TaskPlan(
                    new PairTask.Wrapped(task.arguments()).encodeArguments(),
                    task.inputs(),
                    task.memoryBytes(),
                    task.bufferedRecords(),
                    task.maxThreadCount()))
        .toList();
  }
}
