package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.BlockRange;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A task that reads runs. Its output is deterministic, which each rerun's digest confirms. */
public sealed class RunTask extends Task permits DigestTask {
  /** Creates the work of an attempt on {@code worker}. */
  public interface WorkFactory {
    TaskWork createWork(WorkerState worker, List<TaskWork.LocatedRun> inputs);
  }

  private final @Nullable TaskKey operationKey;
  private final Lineage lineage;
  private final PackedRuns inputs;
  private final List<Run> broadcast;
  private final Resources resources;
  private final WorkFactory workFactory;
  private final long workBytes;

  /**
   * Creates a task.
   *
   * @param operationKey covers {@code broadcast} and what the task does with {@code inputs}; null
   *     if no successor driver can use the output
   */
  public RunTask(
      Stage stage,
      Lineage lineage,
      List<Run> inputs,
      List<Run> broadcast,
      Resources resources,
      @Nullable TaskKey operationKey,
      WorkFactory workFactory) {
    super(stage);
    this.operationKey = operationKey;
    this.lineage = lineage;
    this.inputs = new PackedRuns(inputs);
    this.broadcast = broadcast;
    this.resources = resources;
    this.workFactory = workFactory;
    workBytes = lineage.estimateBytes(inputs);
    readsShuffle = inputs.stream().anyMatch(run -> run.kind().isShuffle());
    cappedInputRecords =
        inputs.stream().filter(run -> run.kind().isCapped()).mapToLong(Run::recordCount).sum();
    inputLocalityGroup =
        inputs.stream()
            .max(Comparator.comparingLong(Run::recordCount))
            .map(Run::localityGroup)
            .orElse(-1);
  }

  @Override
  protected Resources getResources(RecordCap cap) {
    return resources;
  }

  @Override
  protected long getWorkBytes() {
    return workBytes;
  }

  @Override
  protected boolean prepareInputs() {
    boolean broadcastAvailable = lineage.ensureAvailable(broadcast);
    return lineage.ensureAvailable(inputs.unpackRuns()) && broadcastAvailable;
  }

  @Override
  boolean hasMostBlocksElsewhere(WorkerState worker) {
    Set<Block> blocks = getInputBlocks();
    return 2 * blocks.stream().filter(block -> block.getHolders().equals(List.of(worker))).count()
        < blocks.size();
  }

  @Override
  boolean hasReliableInputs() {
    return getInputBlocks().stream().allMatch(Block::hasReliableHolder);
  }

  @Override
  boolean hasReplacedInput() {
    return lineage.isAnyReplaced(inputs.unpackRuns());
  }

  @Override
  List<TaskWork.LocatedRun> locateRecomputedRuns() {
    return lineage.locateRecomputedRuns(inputs.unpackRuns());
  }

  @Override
  TaskWork.@Nullable LocatedRun locateAvailableRun(Run run) {
    return lineage.ensureAvailable(List.of(run))
        ? lineage.locateRuns(List.of(run)).getFirst()
        : null;
  }

  Set<Block> getInputBlocks() {
    Set<Block> blocks = lineage.getBlocks(inputs.unpackRuns());
    blocks.addAll(lineage.getBlocks(broadcast));
    return blocks;
  }

  @Override
  protected Map<WorkerState, Long> getLocalBytes() {
    return BlockRange.sumBytesByHolder(
        inputs.unpackRuns().stream().flatMap(run -> lineage.getRanges(run).stream()));
  }

  @Override
  public List<WorkerState> getRequiredWorkers() {
    return List.of();
  }

  @Override
  protected TaskWork createWork(WorkerState worker) {
    return workFactory.createWork(worker, lineage.locateRuns(inputs.unpackRuns()));
  }

  @Override
  protected @Nullable TaskKey computeWorkKey() {
    return operationKey == null ? null : TaskKeys.deriveWorkKey(operationKey, inputs, resources);
  }

  @Override
  protected TaskOutput acceptOutput(TaskOutput attemptOutput) {
    if (output != null
        && (output.digest() != attemptOutput.digest()
            || !Arrays.equals(output.summary(), attemptOutput.summary()))) {
      throw createMismatch(output.digest(), attemptOutput.digest());
    }
    return attemptOutput;
  }
}
