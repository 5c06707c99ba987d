package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A multi-round algorithm with shuffles, broadcasts and retained output, and exact plan bounds. */
final class SyntheticAlgorithm implements Algorithm {
  static final String TYPE = "synthetic";
  static final AlgorithmRegistry REGISTRY =
      new AlgorithmRegistry(List.of(new SyntheticAlgorithm(1)));

  private final int version;
  private final long minTaskMemoryBytes;

  boolean usesAllTaskMemory;

  /** Whether each task has as many splits as the average worker has slots. */
  boolean usesAllSlots;

  /** Whether the program keeps its rounds when the limits change, as that of k-means does. */
  boolean replannable;

  /** The records that a plan under the given limits needs beyond those of its shape. */
  ToLongFunction<ClusterLimits> extraStoredRecords = _ -> 0;

  /** Decides whether the next result contradicts the input's statistics. */
  BooleanSupplier rejectsResult = () -> false;

  SyntheticAlgorithm(int version) {
    this(version, false);
  }

  SyntheticAlgorithm(int version, boolean usesAllTaskMemory) {
    this(version, usesAllTaskMemory, 0);
  }

  SyntheticAlgorithm(int version, boolean usesAllTaskMemory, long minTaskMemoryBytes) {
    this.minTaskMemoryBytes = minTaskMemoryBytes;
    this.usesAllTaskMemory = usesAllTaskMemory;
    this.version = version;
  }

  @Override
  public String getType() {
    return TYPE;
  }

  @Override
  public int getVersion() {
    return version;
  }

  @Override
  public InputShape getInputShape() {
    return InputShape.POINTS;
  }

  @Override
  public List<SideColumn> listSideColumns(JobSpec spec, String name) {
    return List.of(SideColumn.createCoordinates());
  }

  @Override
  public void validateSpec(JobSpec spec) {}

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    if (limits.taskMemoryBytes() < minTaskMemoryBytes) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED, "A task needs " + minTaskMemoryBytes + " bytes");
    }
    JobPlan plan = planJob(JobShape.parseShape(spec), statistics.recordCount());
    // The record size is derived from byteCount, as in NamedVertexAlgorithm.
    long recordBytes =
        Math.min(
            SimulatedAttempt.STORED_RECORD_BYTES,
            statistics.byteCount() / Math.max(1, statistics.recordCount()));
    return new JobPlan(
        plan.rounds(),
        plan.storedRecords() + extraStoredRecords.applyAsLong(limits),
        plan.storedRecords() * recordBytes,
        plan.resultBytes() / SimulatedAttempt.STORED_RECORD_BYTES * recordBytes);
  }

  /** Returns the input size at which the plan of {@code shape} needs {@code diskBytes}. */
  static long getRowCount(JobShape shape, long diskBytes) {
    return 1000 * diskBytes / planJob(shape, 1000).diskBytes();
  }

  static JobPlan planJob(JobShape shape, long inputCount) {
    List<RoundBound> rounds = new ArrayList<>();
    long liveCount = 0;
    long peakCount = 0;
    for (int index = 0; index < shape.roundCount(); index++) {
      long outputCount =
          (shape.accumulating() || index == 0 ? inputCount : liveCount)
              * shape.samplePercent()
              / 100;
      rounds.add(new RoundBound("sample", 1, outputCount, outputCount, outputCount));
      peakCount = Math.max(peakCount, 2 * liveCount + 3 * outputCount);
      liveCount = outputCount + (shape.accumulating() ? liveCount : 0);
    }
    long storedRecords = 2 * inputCount + Math.max(peakCount, 3 * liveCount);
    return new JobPlan(
        rounds,
        storedRecords,
        storedRecords * SimulatedAttempt.STORED_RECORD_BYTES,
        liveCount * SimulatedAttempt.STORED_RECORD_BYTES);
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    JobShape shape = JobShape.parseShape(spec);
    Function<ClusterLimits, SyntheticProgram> factory =
        planLimits ->
            new SyntheticProgram(
                shape,
                input,
                Math.min(
                    statistics.recordCount(),
                    planLimits.getRecordCap(statistics.recordCount()).bufferedRecords()),
                usesAllTaskMemory ? planLimits.taskMemoryBytes() : 1,
                usesAllSlots ? planLimits.getWorkerSlotCount() : shape.threadCount());
    return replannable
        ? new ReplannableSyntheticProgram(shape, input, factory, limits)
        : factory.apply(limits);
  }

  @Override
  public Optional<String> findResultDefect(
      JobSpec spec, InputStatistics statistics, Step.Finish result) {
    return rejectsResult.getAsBoolean() ? Optional.of("injected defect") : Optional.empty();
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    throw new UnsupportedOperationException("Simulated workers call SyntheticTask.computeResult");
  }
}
