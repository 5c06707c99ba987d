package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;

/**
 * Runs a graph program whose ids are all IPv4 addresses. Only the column types of its result
 * change, because the page decoder formats addresses.
 */
record AddressProgram(JobProgram program) implements JobProgram {
  @Override
  public Step planFirstStep() {
    return convertStep(program.planFirstStep());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    return program.planReduceTasks(mapOutput);
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    return convertStep(program.planNextStep(mapOutput, reduceOutput));
  }

  private static Step convertStep(Step step) {
    return step instanceof Step.Finish finish
        ? new Step.Finish(
            finish.tables().stream()
                .map(table -> ResolveNamesTask.createNamedTable(table, table.runs()))
                .toList(),
            finish.metrics())
        : step;
  }
}
