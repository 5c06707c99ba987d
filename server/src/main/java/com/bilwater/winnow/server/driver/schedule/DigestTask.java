package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes a result table, its first runs, or one of its segments. */
public final class DigestTask extends RunTask {
  /** Lets the task format several row ranges at once. */
  private static final long MAX_BUFFERED_RECORDS = 1 << 22;

  /** The hash state that {@code holder} has kept under {@code id}. */
  public record Checkpoint(long id, WorkerState holder) {}

  record Operation(List<Column> columns, boolean hasHeader) {}

  private final @Nullable Checkpoint start;

  /**
   * Creates the task and adds it to {@code stage}.
   *
   * @param hasHeader whether the task hashes the CSV header before the rows
   * @param start the state after the table's first runs
   * @param savedCheckpointId see {@link TaskWork.DigestTable}
   */
  public DigestTask(
      Stage stage,
      Lineage lineage,
      ResultTable table,
      boolean hasHeader,
      RecordCap cap,
      @Nullable Checkpoint start,
      long savedCheckpointId) {
    super(
        stage,
        lineage,
        table.runs(),
        List.of(),
        Resources.createStreaming(
            cap, Math.clamp(Runs.countRecords(table.runs()), 1, MAX_BUFFERED_RECORDS)),
        // A checkpoint is known only to the driver that named it.
        savedCheckpointId != 0
            ? null
            : TaskKey.ROOT.deriveKey(Operation.class, new Operation(table.columns(), hasHeader)),
        createWorkFactory(
            table.columns(), hasHeader, start == null ? 0 : start.id(), savedCheckpointId));
    this.start = start;
    stage.tasks.add(this);
  }

  public static Stage createStage() {
    return new Stage("publishing", Stage.Output.NONE);
  }

  private static WorkFactory createWorkFactory(
      List<Column> columns, boolean hasHeader, long resumedId, long savedId) {
    return (_, runs) -> new TaskWork.DigestTable(columns, runs, hasHeader, resumedId, savedId);
  }

  /** Any worker can hash the whole table, so the holder is required only while it works well. */
  @Override
  public List<WorkerState> getRequiredWorkers() {
    return start != null
            && start.holder().isHealthy()
            && start.holder().isUsable()
            && getFailedWorkers().isEmpty()
        ? List.of(start.holder())
        : List.of();
  }
}
