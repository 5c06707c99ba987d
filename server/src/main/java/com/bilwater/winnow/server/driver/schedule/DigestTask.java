package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes a result table, its first runs, or one of its segments. */
public final class DigestTask extends RunTask {
  /** Lets the task format several row ranges at once. */
  private static final long MAX_BUFFERED_RECORDS = 1 << 22;

  private final @Nullable WorkerState checkpointHolder;

  /**
   * Creates the task and adds it to {@code stage}, whose first task hashes the header too.
   *
   * @param checkpointId see {@link TaskWork.DigestTable}
   * @param checkpointHolder the worker that has hashed the table's first runs under that id
   */
  public DigestTask(
      Stage stage,
      Lineage lineage,
      ResultTable table,
      RecordCap cap,
      long checkpointId,
      @Nullable WorkerState checkpointHolder) {
    super(
        stage,
        lineage,
        table.runs(),
        List.of(),
        Resources.createStreaming(
            cap, Math.clamp(Runs.countRecords(table.runs()), 1, MAX_BUFFERED_RECORDS)),
        createWorkFactory(table.columns(), stage.tasks.isEmpty(), checkpointId));
    this.checkpointHolder = checkpointHolder;
    stage.tasks.add(this);
  }

  private static WorkFactory createWorkFactory(
      List<Column> columns, boolean hasHeader, long checkpointId) {
    return (_, runs) -> new TaskWork.DigestTable(columns, runs, hasHeader, checkpointId);
  }

  /** Any worker can hash the whole table, so the holder is required only while it works well. */
  @Override
  public List<WorkerState> getRequiredWorkers() {
    return checkpointHolder != null
            && checkpointHolder.isHealthy()
            && checkpointHolder.isUsable()
            && getFailedWorkers().isEmpty()
        ? List.of(checkpointHolder)
        : List.of();
  }
}
