package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.result.TableSegments;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Computes a job's expected result without the driver, blocks or workers. */
final class SequentialExecution {
  private record StreamId(int stage, int task, OutputKind kind) {}

  private final Map<StreamId, RecordRange> streams = new HashMap<>();
  private int stageIndex;

  private SequentialExecution() {}

  /** Returns the checksum of each segment of the result. */
  static List<Long> computeResultChecksums(JobShape shape, RecordRange input) {
    SequentialExecution execution = new SequentialExecution();
    List<Run> inputRuns =
        execution.addStream(0, new TaskResult.OutputStream(OutputKind.ROUND_RECORDS, input, 1));
    JobProgram program = new SyntheticProgram(shape, inputRuns, 0, 1, 1);
    Step step = program.planFirstStep();
    while (step instanceof Step.Round round) {
      StageOutput mapOutput = execution.runStage(round.mapTasks(), round.broadcast());
      step =
          program.planNextStep(
              mapOutput, execution.runStage(program.planReduceTasks(mapOutput), round.broadcast()));
    }
    List<Run> runs = ((Step.Finish) step).tables().getFirst().runs();
    return Runs.splitInOrder(runs, TableSegments.countSegments(Runs.countRecords(runs))).stream()
        .map(execution::readRuns)
        .toList();
  }

  private StageOutput runStage(List<TaskPlan> tasks, List<Run> broadcast) {
    stageIndex++;
    List<Run> runs = new ArrayList<>();
    for (int index = 0; index < tasks.size(); index++) {
      TaskPlan task = tasks.get(index);
      TaskResult result =
          SyntheticTask.decodeTask(task.arguments())
              .computeResult(
                  readRuns(task.inputs()) + readRuns(broadcast), Runs.countRecords(task.inputs()));
      for (TaskResult.OutputStream stream : result.streams()) {
        runs.addAll(addStream(index, stream));
      }
    }
    return new StageOutput(runs, List.of());
  }

  private List<Run> addStream(int taskIndex, TaskResult.OutputStream stream) {
    streams.put(new StreamId(stageIndex, taskIndex, stream.kind()), stream.records());
    List<Run> runs = new ArrayList<>();
    long offset = 0;
    for (long recordCount : stream.getRunRecordCounts()) {
      runs.add(new Run(stageIndex, taskIndex, stream.kind(), offset, recordCount, runs.size(), 0));
      offset += recordCount;
    }
    return runs;
  }

  private long readRuns(List<Run> runs) {
    return runs.stream()
        .mapToLong(
            run ->
                streams
                    .get(new StreamId(run.stage(), run.task(), run.kind()))
                    .sliceRange(run.offset(), run.recordCount())
                    .getChecksum())
        .sum();
  }
}
