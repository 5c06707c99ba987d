package com.bilwater.winnow.simulation.cluster;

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
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Shuffles and sorts the source ids of its edges in each of its rounds. Unlike the product's
 * algorithms, it gives a small input as many tasks as there are cores. Its map tasks depend on the
 * locality groups and on the limits, and its result on neither.
 */
final class RepartitionAlgorithm implements Algorithm {
  static final String TYPE = "repartition";

  private static final int ROUND_COUNT = 3;
  private static final int PARTITION_COUNT = 4;
  private static final int MEMORY_BYTES = 1 << 20;
  private static final List<ColumnType> EDGE_TYPES =
      List.of(ColumnType.INT64, ColumnType.INT64, ColumnType.FLOAT64);
  private static final List<ColumnType> ID_TYPES = List.of(ColumnType.INT64);

  @Override
  public String getType() {
    return TYPE;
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
    long count = statistics.recordCount();
    return new JobPlan(
        Collections.nCopies(ROUND_COUNT, new RoundBound(TYPE, MEMORY_BYTES, count, count, count)),
        7 * count,
        7 * count * Long.BYTES,
        count * Long.BYTES);
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    return new JobProgram() {
      private int roundIndex;

      @Override
      public Step planFirstStep() {
        return planRound(input);
      }

      private Step planRound(List<Run> runs) {
        return new Step.Round(
            TYPE, planTasks(Runs.splitEvenly(runs, limits.workerCount())), List.of(), List.of());
      }

      private List<TaskPlan> planTasks(Collection<List<Run>> groups) {
        byte[] arguments = {(byte) roundIndex};
        return groups.stream()
            .map(runs -> new TaskPlan(arguments, runs, MEMORY_BYTES, Runs.countRecords(runs), 1))
            .toList();
      }

      @Override
      public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
        return planTasks(Runs.groupByPartition(mapOutput.runs()).values());
      }

      @Override
      public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
        if (++roundIndex < ROUND_COUNT) {
          return planRound(reduceOutput.runs());
        }
        List<Column> columns = List.of(new Column("id", ColumnType.INT64));
        return new Step.Finish(
            List.of(new ResultTable(ResultTable.PRIMARY_NAME, columns, reduceOutput.runs())),
            new ResultMetrics(Map.of(), Map.of(), Map.of()));
      }
    };
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    long[] ids = readSortedIds(context);
    if (context.getInputs().getFirst().kind().isShuffle()) {
      writeIds(context.startRun(OutputKind.ROUND_RECORDS, 0), ids);
      return new byte[0];
    }
    for (int index = 0; index < PARTITION_COUNT; index++) {
      int partition = index;
      writeIds(
          context.startRun(OutputKind.SHUFFLE_RECORDS, partition),
          LongStream.of(ids)
              .filter(id -> (id >> arguments[0]) % PARTITION_COUNT == partition)
              .toArray());
    }
    return new byte[0];
  }

  private static long[] readSortedIds(TaskContext context) {
    List<Run> inputs = context.getInputs();
    RecordBatch batch = new RecordBatch(inputs.getFirst().stage() == 0 ? EDGE_TYPES : ID_TYPES);
    LongStream.Builder ids = LongStream.builder();
    try (RecordReader reader =
        context.openInputs(0, inputs.size(), TaskContext.MIN_READ_BUFFER_BYTES, Long.MAX_VALUE)) {
      while (reader.readBatch(batch)) {
        LongStream.of(batch.getLongs(0)).limit(batch.getRowCount()).forEach(ids);
      }
    }
    return ids.build().sorted().toArray();
  }

  private static void writeIds(RecordWriter writer, long[] ids) {
    RecordBatch batch = new RecordBatch(ID_TYPES);
    for (int start = 0; start < ids.length; start += batch.getCapacity()) {
      batch.setRowCount(Math.min(batch.getCapacity(), ids.length - start));
      System.arraycopy(ids, start, batch.getLongs(0), 0, batch.getRowCount());
      writer.writeBatch(batch);
    }
  }
}
