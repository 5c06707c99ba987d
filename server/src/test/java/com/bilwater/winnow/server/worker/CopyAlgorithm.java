package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * A job type whose one task copies an edge list to the result. The parameter {@code repetitions}
 * adds a table with that many copies.
 */
final class CopyAlgorithm implements Algorithm {
  private static final List<Column> COLUMNS =
      List.of(new Column("source", ColumnType.INT64), new Column("target", ColumnType.INT64));

  @Override
  public String getType() {
    return "copy";
  }

  @Override
  public int getVersion() {
    return 1;
  }

  @Override
  public InputShape getInputShape() {
    return InputShape.EDGES;
  }

  @Override
  public void validateSpec(JobSpec spec) {}

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    long recordCount = statistics.recordCount();
    RoundBound round = new RoundBound("copy", TaskContext.SCAN_BUFFER_BYTES, 0, 0, recordCount);
    return new JobPlan(List.of(round), 5 * recordCount, 80 * recordCount, 16 * recordCount);
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    return new JobProgram() {
      @Override
      public Step planFirstStep() {
        TaskPlan task = new TaskPlan(new byte[0], input, TaskContext.SCAN_BUFFER_BYTES, 1 << 20, 1);
        return new Step.Round("copy", List.of(task), List.of(), List.of());
      }

      @Override
      public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
        return List.of();
      }

      @Override
      public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
        List<ResultTable> tables =
            new ArrayList<>(
                List.of(new ResultTable(ResultTable.PRIMARY_NAME, COLUMNS, mapOutput.runs())));
        if (spec.parameters().containsKey("repetitions")) {
          List<List<Run>> copies =
              Collections.nCopies(
                  Integer.parseInt(spec.parameters().get("repetitions")), mapOutput.runs());
          tables.add(
              new ResultTable("repeated", COLUMNS, copies.stream().flatMap(List::stream).toList()));
        }
        return new Step.Finish(tables, new ResultMetrics(Map.of(), Map.of(), Map.of()));
      }
    };
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    RecordWriter writer = context.startRun(OutputKind.ROUND_RECORDS, 0);
    RecordBatch batch = new RecordBatch(Column.getTypes(COLUMNS));
    try (RecordReader reader =
        context.openInputs(0, context.getInputs().size(), TaskContext.SCAN_BUFFER_BYTES, 1 << 20)) {
      while (reader.readBatch(batch)) {
        writer.writeBatch(batch);
      }
    }
    return new byte[0];
  }
}
