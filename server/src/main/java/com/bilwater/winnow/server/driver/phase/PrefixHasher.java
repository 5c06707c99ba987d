package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.server.driver.schedule.DigestTask;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the growing prefix of one table, or of one of its segments, in the background. One task
 * runs at a time, and continues from the checkpoint of the previous one.
 */
final class PrefixHasher {
  /** Fewer further rows are hashed in less time than a further task costs. */
  static final long MIN_ROW_COUNT = 1 << 18;

  private record Prefix(ResultTable table, long checkpointId, DigestTask task) {
    boolean isPrefixOf(ResultTable other) {
      List<Run> runs = table.runs();
      return table.columns().equals(other.columns())
          && runs.size() <= other.runs().size()
          && runs.equals(other.runs().subList(0, runs.size()));
    }
  }

  private final JobServices job;
  private final boolean hasHeader;
  private @Nullable Prefix hashed;
  private @Nullable Prefix running;

  PrefixHasher(JobServices job, boolean hasHeader) {
    this.job = job;
    this.hasHeader = hasHeader;
  }

  /** Starts on the rows of {@code prefix} that are not hashed yet, unless a task is running. */
  void hashPrefix(ResultTable prefix) {
    updateRunningTask(prefix);
    long hashedRowCount =
        hashed != null && hashed.isPrefixOf(prefix) ? Runs.countRecords(hashed.table().runs()) : 0;
    if (running == null && Runs.countRecords(prefix.runs()) - hashedRowCount >= MIN_ROW_COUNT) {
      long checkpointId = job.context.createId();
      DigestTask task = createTask(DigestTask.createStage(), prefix, checkpointId);
      running = new Prefix(prefix, checkpointId, task);
      job.scheduler.submitBackgroundTask(task);
    }
  }

  /** Adds the task that hashes the remainder of the complete {@code table} to {@code stage}. */
  void addFinalTask(Stage stage, ResultTable table) {
    var _ = createTask(stage, table, 0);
  }

  private DigestTask createTask(Stage stage, ResultTable table, long savedCheckpointId) {
    return new DigestTask(
        stage,
        job.lineage,
        table,
        hasHeader,
        job.storage.placement.getCap(),
        findCheckpoint(table),
        savedCheckpointId);
  }

  /**
   * Returns whether a task that has started on a prefix of the complete {@code table} is active.
   */
  boolean awaitsRunningTask(ResultTable table) {
    updateRunningTask(table);
    return running != null && job.scheduler.promoteOrWithdrawTask(running.task());
  }

  /** Returns the latest checkpoint, if it is that of a prefix of {@code table}. */
  private DigestTask.@Nullable Checkpoint findCheckpoint(ResultTable table) {
    return hashed == null || !hashed.isPrefixOf(table)
        ? null
        : new DigestTask.Checkpoint(
            hashed.checkpointId(),
            Objects.requireNonNull(job.workers.findByIndex(hashed.task().getLocalityGroup())));
  }

  /** A task that reads other runs than those of {@code table} would have them recomputed. */
  private void updateRunningTask(ResultTable table) {
    if (running != null && running.task().isFinished()) {
      hashed = running;
      running = null;
    } else if (running != null && !running.isPrefixOf(table)) {
      withdrawRunningTask();
    }
  }

  void withdrawRunningTask() {
    if (running != null) {
      job.scheduler.withdrawTask(running.task());
      running = null;
    }
  }
}
