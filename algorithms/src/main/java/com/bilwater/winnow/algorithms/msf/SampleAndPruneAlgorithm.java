package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.InputStatistics;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An experiment: the forest of a sample filters the input (Karger, Klein, Tarjan 1995).
 *
 * <p>{@link MsfAlgorithm} solves the sample and the survivors. It is for timing weighted inputs in
 * random row order only: it has no admission bounds, and its filter is on the heap.
 */
final class SampleAndPruneAlgorithm implements Algorithm {
  /** Precedes the arguments of a pruning task; no encoded {@link MsfTask} starts with it. */
  private static final byte PRUNE_MARKER = 0;

  private final MsfAlgorithm solver = new MsfAlgorithm();
  private final int sampleDivisor;

  SampleAndPruneAlgorithm(int sampleDivisor) {
    this.sampleDivisor = sampleDivisor;
  }

  @Override
  public String getType() {
    return solver.getType();
  }

  @Override
  public int getVersion() {
    return solver.getVersion();
  }

  @Override
  public InputShape getInputShape() {
    return solver.getInputShape();
  }

  @Override
  public void validateSpec(JobSpec spec) {
    solver.validateSpec(spec);
  }

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    throw new UnsupportedOperationException("Sample-and-prune has no admission bounds");
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    return new JobProgram() {
      private JobProgram phase =
          createPhase(
              input.stream()
                  .map(run -> run.slice(0, Math.ceilDiv(run.recordCount(), sampleDivisor)))
                  .toList());
      private boolean sampling = true;
      private boolean pruning;

      private JobProgram createPhase(List<Run> runs) {
        InputStatistics subset =
            new InputStatistics(
                statistics.schema(),
                Runs.countRecords(runs),
                0,
                statistics.minId(),
                statistics.maxId(),
                statistics.maxVertexCount(),
                statistics.minValues(),
                statistics.maxValues());
        return solver.createProgram(spec, subset, limits.withInputFraction(1), runs, List.of());
      }

      @Override
      public Step planFirstStep() {
        return phase.planFirstStep();
      }

      @Override
      public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
        return pruning ? List.of() : phase.planReduceTasks(mapOutput);
      }

      @Override
      public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
        if (pruning) {
          pruning = false;
          phase = createPhase(mapOutput.runs());
          return phase.planFirstStep();
        }
        Step step = phase.planNextStep(mapOutput, reduceOutput);
        if (!sampling || !(step instanceof Step.Finish finish)) {
          return step;
        }
        sampling = false;
        pruning = true;
        byte[] domain = RecordCodec.encode(VertexDomain.class, VertexDomain.create(statistics));
        byte[] arguments = new byte[1 + domain.length];
        System.arraycopy(domain, 0, arguments, 1, domain.length);
        List<TaskPlan> tasks = new ArrayList<>();
        for (List<Run> share : Runs.splitEvenly(input, limits.slotCount())) {
          share.addFirst(finish.tables().getFirst().runs().getFirst());
          tasks.add(new TaskPlan(arguments, share, limits.taskMemoryBytes(), 0, 1));
        }
        return new Step.Round("prune", tasks, List.of(), List.of());
      }
    };
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    if (arguments[0] != PRUNE_MARKER) {
      return solver.runTask(arguments, context);
    }
    VertexDomain domain =
        RecordCodec.decode(VertexDomain.class, Arrays.copyOfRange(arguments, 1, arguments.length));
    PathMaximumFilter filter = new PathMaximumFilter(context.getMemory(), domain);
    EdgeReader reader = new EdgeReader(true, EdgeBatch.MAX_CAPACITY);
    try (RecordReader forest =
        context.openInputs(0, 1, TaskContext.SCAN_BUFFER_BYTES, Long.MAX_VALUE)) {
      while (reader.readEdges(forest)) {
        filter.addForestEdges(reader.getEdges());
      }
    }
    filter.buildIndex();
    EdgeWriter writer = new EdgeWriter(true, EdgeBatch.MAX_CAPACITY);
    RecordWriter run = context.startRun(OutputKind.ROUND_RECORDS, 0);
    try (RecordReader share =
        context.openInputs(
            1, context.getInputs().size(), TaskContext.SCAN_BUFFER_BYTES, Long.MAX_VALUE)) {
      while (reader.readEdges(share)) {
        filter.pruneEdges(reader.getEdges());
        writer.writeEdges(reader.getEdges(), run);
      }
    }
    writer.flushPage(run);
    return new byte[0];
  }
}
