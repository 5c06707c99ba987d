package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.names.LoadWriter;
import com.bilwater.winnow.core.names.VertexIdEncoder;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SketchOptions;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Precedes a program with a round that computes the input's statistics as loading does. Release
 * 1.0.0 stored string ids as text, and estimated another vertex count from it.
 */
final class RecountProgram implements JobProgram {
  private static final String ROUND_NAME = "count vertices";
  private static final int MAX_TASK_COUNT = 64;

  /** A collector's state is shuffled as one record per byte. */
  private static final int MAX_STATE_BYTES = 16 << 10;

  private static final List<ColumnType> STATE_TYPES = List.of(ColumnType.INT64);

  private final DictionaryPlan plan;
  private final InputSchema schema;
  private final long seed;
  private final List<Run> input;
  private final Function<InputStatistics, JobProgram> programFactory;
  private @Nullable JobProgram program;

  RecountProgram(
      DictionaryPlan plan,
      InputSchema schema,
      long seed,
      List<Run> input,
      Function<InputStatistics, JobProgram> programFactory) {
    this.plan = plan;
    this.schema = schema;
    this.seed = seed;
    this.input = input;
    this.programFactory = programFactory;
  }

  /** Returns {@code jobPlan} with this program's round before the others. */
  static JobPlan prependRound(DictionaryPlan plan, JobPlan jobPlan) {
    long shuffleRecords = (long) MAX_TASK_COUNT * MAX_STATE_BYTES;
    RoundBound round =
        new RoundBound(ROUND_NAME, plan.getTaskBytes(), shuffleRecords, shuffleRecords, 0);
    return new JobPlan(
        Stream.concat(Stream.of(round), jobPlan.rounds().stream()).toList(),
        jobPlan.storedRecords(),
        jobPlan.diskBytes(),
        jobPlan.resultBytes());
  }

  @Override
  public Step planFirstStep() {
    List<TaskPlan> tasks =
        Runs.splitEvenly(input, Math.min(plan.mapTaskCount(), MAX_TASK_COUNT)).stream()
            .map(split -> plan.planTask(new SketchTask(plan, schema, seed), split))
            .toList();
    return new Step.Round(ROUND_NAME, tasks, List.of(), List.of());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    return program == null
        ? List.of(plan.planTask(new MergeTask(plan, schema, seed), mapOutput.runs()))
        : program.planReduceTasks(mapOutput);
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    if (program != null) {
      return program.planNextStep(mapOutput, reduceOutput);
    }
    program =
        programFactory.apply(
            RecordCodec.decode(InputStatistics.class, reduceOutput.summaries().getFirst()));
    return program.planFirstStep();
  }

  private static InputStatisticsCollector createCollector(InputSchema schema, long seed) {
    return new InputStatisticsCollector(schema, new SketchOptions(seed, true));
  }

  /** Shuffles the statistics of a split. */
  record SketchTask(DictionaryPlan plan, InputSchema schema, long seed) implements NameTask {
    @Override
    public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
      InputStatisticsCollector collector = createCollector(schema, seed);
      LoadWriter writer =
          new LoadWriter(
              collector,
              plan.hash(),
              context.getMemory(),
              VertexIdEncoder.MIN_CACHE_BYTES,
              OutputKind.ROUND_RECORDS,
              _ -> _ -> {});
      plan.scanBatches(
          context,
          0,
          context.getInputs().size(),
          new RecordBatch(schema.getTypes()),
          batch -> {
            writer.writeBatch(batch);
            return true;
          });
      writer.finishLoad();
      byte[] state = collector.encodeState();
      RecordBatch records = new RecordBatch(STATE_TYPES, state.length);
      for (int index = 0; index < state.length; index++) {
        records.getLongs(0)[index] = state[index];
      }
      records.setRowCount(state.length);
      context.startRun(OutputKind.SHUFFLE_STATE, 0).writeBatch(records);
      return new byte[0];
    }
  }

  /** Returns the statistics of all splits. */
  record MergeTask(DictionaryPlan plan, InputSchema schema, long seed) implements NameTask {
    @Override
    public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
      InputStatisticsCollector collector = createCollector(schema, seed);
      RecordBatch records = new RecordBatch(STATE_TYPES);
      for (int runIndex = 0; runIndex < context.getInputs().size(); runIndex++) {
        ByteArrayOutputStream state = new ByteArrayOutputStream();
        plan.scanBatches(
            context,
            runIndex,
            runIndex + 1,
            records,
            batch -> {
              for (int row = 0; row < batch.getRowCount(); row++) {
                state.write((int) batch.getLongs(0)[row]);
              }
              return true;
            });
        collector.mergeState(state.toByteArray());
      }
      return RecordCodec.encode(InputStatistics.class, collector.getStatistics(0));
    }
  }
}
