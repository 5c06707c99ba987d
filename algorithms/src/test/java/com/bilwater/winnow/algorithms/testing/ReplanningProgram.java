package com.bilwater.winnow.algorithms.testing;

import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;
import java.util.function.BiFunction;

/** Runs a program, and lets a test replace the step that follows each round. */
public final class ReplanningProgram implements JobProgram {
  private final JobProgram program;
  private final BiFunction<Integer, Step, Step> replanner;
  private int roundCount;

  /** {@code replanner} gets the number of finished rounds and the step that was planned next. */
  public ReplanningProgram(JobProgram program, BiFunction<Integer, Step, Step> replanner) {
    this.program = program;
    this.replanner = replanner;
  }

  @Override
  public Step planFirstStep() {
    return program.planFirstStep();
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    return program.planReduceTasks(mapOutput);
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    return replanner.apply(++roundCount, program.planNextStep(mapOutput, reduceOutput));
  }
}
