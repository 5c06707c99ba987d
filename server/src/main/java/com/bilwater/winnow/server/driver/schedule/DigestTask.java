package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes a result table or its first runs. It is the only task of its stage. */
public final class DigestTask extends RunTask {
  /** Lets the task format several row ranges at once. */
  private static final long MAX_BUFFERED_RECORDS = 1 << 22;

  private final @Nullable WorkerState checkpointHolder;

  /**
   * Creates the task and its stage.
   *
   * @param checkpointId see {@link TaskWork.DigestTable}
   * @param checkpointHolder the worker that has hashed the table's first runs under that id
   */
  public DigestTask(
      Lineage lineage,
      ResultTable table,
      RecordCap cap,
      long checkpointId,
      @Nullable WorkerState checkpointHolder) {
    super(
        new Stage("publishing", Stage.Output.NONE),
        lineage,
        table.runs(),
        List.of(),
        Resources.createStreaming(
            cap, Math.clamp(Runs.countRecords(table.runs()), 1, MAX_BUFFERED_RECORDS)),
        (_, runs) -> new TaskWork.DigestTable(table.columns(), runs, checkpointId));
    this.checkpointHolder = checkpointHolder;
    stage.tasks.add(this);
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
