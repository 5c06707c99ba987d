package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;
import java.util.Optional;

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

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    return program.replanRounds(limits).map(AddressProgram::convertStep);
  }

  @Override
  public Optional<ResultTable> findContinuedTable() {
    return program.findContinuedTable().map(AddressProgram::convertTable);
  }

  private static ResultTable convertTable(ResultTable table) {
    return ResolveNamesTask.createNamedTable(table, table.runs());
  }

  private static Step convertStep(Step step) {
    return switch (step) {
      case Step.Round round ->
          new Step.Round(
              round.name(),
              round.mapTasks(),
              round.broadcast(),
              round.retained(),
              convertTables(round.resultPrefixes()));
      case Step.Restart restart -> restart;
      case Step.Finish finish -> new Step.Finish(convertTables(finish.tables()), finish.metrics());
    };
  }

  private static List<ResultTable> convertTables(List<ResultTable> tables) {
    return tables.stream().map(AddressProgram::convertTable).toList();
  }
}
