package com.bilwater.winnow.server.driver.export;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.BlockRange;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies one operation to an object, on any worker. */
public final class ObjectTask extends Task {
  /** Another worker may have newer credentials. */
  private static final int MAX_REJECTION_COUNT = 8;

  private static final long MAX_BUFFERED_RECORDS = 1 << 18;

  /** A part that takes longer than this, plus its size at a low rate, is duplicated. */
  private static final long MIN_PART_TIMEOUT_MILLIS = 5000;

  private static final long MIN_PART_BYTES_PER_MILLI = 4000;

  /** Creates the operation of an attempt, given the task's rows and their present holders. */
  interface OperationFactory {
    ObjectOperation createOperation(List<BlockSlice> rows);
  }

  private final DriverContext context;
  private final String location;
  private final List<BlockRange> rows;
  private final OperationFactory factory;
  private final Set<String> rejectedWorkerIds = new HashSet<>();

  /** Creates a task and adds it to {@code stage}. */
  ObjectTask(
      Stage stage,
      DriverContext context,
      String location,
      List<BlockRange> rows,
      OperationFactory factory) {
    super(stage);
    this.context = context;
    this.location = location;
    this.rows = rows;
    this.factory = factory;
    stage.tasks.add(this);
  }

  /** Returns a stage whose only task applies {@code operation}, which reads no rows. */
  public static Stage createStage(
      String name, DriverContext context, String location, ObjectOperation operation) {
    return new ObjectTask(
            new Stage(name, Stage.Output.NONE), context, location, List.of(), _ -> operation)
        .stage;
  }

  @Override
  protected Resources getResources(RecordCap cap) {
    return new Resources(
        0, rows.isEmpty() ? 0 : Math.min(MAX_BUFFERED_RECORDS, cap.bufferedRecords()), 1);
  }

  @Override
  protected long getWorkBytes() {
    return rows.stream().mapToLong(BlockRange::estimateBytes).sum();
  }

  @Override
  protected long getStoreTimeoutMillis() {
    return rows.isEmpty()
        ? super.getStoreTimeoutMillis()
        : MIN_PART_TIMEOUT_MILLIS + getWorkBytes() / MIN_PART_BYTES_PER_MILLI;
  }

  @Override
  protected boolean prepareInputs() {
    for (BlockRange range : rows) {
      if (!range.block().isAvailable()) {
        context.reportWait(
            ErrorCode.RESULT_LOST, "a replica of result block " + range.block().getId());
        return false;
      }
    }
    return true;
  }

  @Override
  protected Map<WorkerState, Long> getLocalBytes() {
    return BlockRange.sumBytesByHolder(rows.stream());
  }

  @Override
  public List<WorkerState> getRequiredWorkers() {
    return List.of();
  }

  @Override
  protected boolean tryOtherWorker(WorkerState worker, ErrorCode code) {
    if (code != ErrorCode.OUTPUT_NOT_ALLOWED) {
      return false;
    }
    rejectedWorkerIds.add(worker.getInfo().id());
    return rejectedWorkerIds.size() < MAX_REJECTION_COUNT && hasUntriedWorker();
  }

  /** A worker that S3 rejects has no other tasks, so it is often the only one with a free core. */
  @Override
  protected boolean isExcluded(WorkerState worker) {
    return rejectedWorkerIds.contains(worker.getInfo().id()) && hasUntriedWorker();
  }

  private boolean hasUntriedWorker() {
    return context.environment.getClusterView().workers().values().stream()
        .anyMatch(
            worker ->
                WorkerEligibility.isInService(worker) && !rejectedWorkerIds.contains(worker.id()));
  }

  @Override
  protected TaskWork createWork(WorkerState worker) {
    return new TaskWork.WriteObject(
        location,
        factory.createOperation(
            rows.stream().map(range -> range.toSlice(range.block().getAddresses())).toList()));
  }

  @Override
  protected TaskOutput acceptOutput(TaskOutput attemptOutput) {
    return attemptOutput;
  }
}
