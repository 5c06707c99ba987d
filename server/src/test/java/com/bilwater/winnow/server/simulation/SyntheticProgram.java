package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.codec.RecordCodec;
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
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Plans the rounds of a {@link JobShape}. The tasks depend on row numbers, never on placement. */
class SyntheticProgram implements JobProgram {
  private final JobShape shape;
  private final List<Run> input;
  long maxBufferedRecords;
  long taskMemoryBytes;
  int threadCount;
  private List<Run> output = List.of();
  private List<Run> roundInput = List.of();
  private List<Run> roundBroadcast = List.of();
  private int roundIndex;
  private boolean reducing;

  SyntheticProgram(
      JobShape shape,
      List<Run> input,
      long maxBufferedRecords,
      long taskMemoryBytes,
      int threadCount) {
    this.threadCount = threadCount;
    this.taskMemoryBytes = taskMemoryBytes;
    this.shape = shape;
    this.input = input;
    this.maxBufferedRecords = maxBufferedRecords;
  }

  @Override
  public Step planFirstStep() {
    return planRound(input, List.of());
  }

  /** Plans the latest round again, with the current resources. */
  Step repeatRound() {
    InvariantChecker.checkInvariant(roundIndex > 0, "A program is planned again before round 1");
    return planRound(roundInput, roundBroadcast);
  }

  private Step planRound(List<Run> runs, List<Run> broadcast) {
    roundInput = runs;
    roundBroadcast = broadcast;
    List<Run> orderedRuns =
        runs.stream()
            .map(
                run ->
                    new Run(
                        run.stage(), run.task(), run.kind(), run.offset(), run.recordCount(), 0, 0))
            .toList();
    List<TaskPlan> tasks =
        planTasks(
            Runs.splitEvenly(orderedRuns, shape.mapTaskCount()),
            shape.partitionCount(),
            shape.samplePercent());
    List<Run> retained = shape.accumulating() ? output : List.of();
    // This count is right only if the rounds accumulate all records.
    ResultTable prefix =
        createTables(retained)
            .getFirst()
            .withExpectedRowCount(shape.roundCount() * Runs.countRecords(input));
    return new Step.Round("sample", tasks, broadcast, retained, List.of(prefix));
  }

  @Override
  public Optional<ResultTable> findContinuedTable() {
    // Without accumulation, the expectation is wrong for every round but the last.
    return reducing
        ? Optional.of(createTables(shape.accumulating() ? output : List.of()).getFirst())
        : Optional.empty();
  }

  private static List<ResultTable> createTables(List<Run> runs) {
    return List.of(new ResultTable(ResultTable.PRIMARY_NAME, WorkEvaluator.SCHEMA.columns(), runs));
  }

  private List<TaskPlan> planTasks(
      Collection<List<Run>> groups, int partitionCount, int samplePercent) {
    List<TaskPlan> tasks = new ArrayList<>();
    for (List<Run> group : groups) {
      SyntheticTask task =
          new SyntheticTask(
              roundIndex, tasks.size(), partitionCount, samplePercent, shape.summaryBytes());
      tasks.add(
          new TaskPlan(
              RecordCodec.encode(SyntheticTask.class, task),
              group,
              taskMemoryBytes,
              Math.min(maxBufferedRecords, Runs.countRecords(group)),
              threadCount));
    }
    return tasks;
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    reducing = true;
    return planTasks(Runs.groupByPartition(mapOutput.runs()).values(), 0, 100);
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    reducing = false;
    List<Run> runs = reduceOutput.getRuns(OutputKind.ROUND_RECORDS);
    output = shape.accumulating() ? Stream.concat(output.stream(), runs.stream()).toList() : runs;
    if (++roundIndex < shape.roundCount()) {
      return planRound(
          shape.accumulating() ? input : output, reduceOutput.getRuns(OutputKind.ROUND_STATE));
    }
    return new Step.Finish(createTables(output), new ResultMetrics(Map.of(), Map.of(), Map.of()));
  }
}
