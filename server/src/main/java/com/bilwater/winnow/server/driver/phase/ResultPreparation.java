package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.schedule.DigestTask;
import com.bilwater.winnow.server.driver.schedule.Lineage;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hashes and replicates the tables of a result. The prefixes that the program declares final start
 * during its later rounds, so that only the remainder follows the last one.
 */
final class ResultPreparation {
  /** A shorter prefix is hashed in less time than a further task costs. */
  private static final long MIN_PREFIX_ROW_COUNT = 1 << 18;

  private record Prefix(ResultTable table, long checkpointId, DigestTask task) {
    boolean isPrefixOf(ResultTable other) {
      return table.columns().equals(other.columns())
          && Collections.indexOfSubList(other.runs(), table.runs()) == 0;
    }
  }

  private final DriverContext context;
  private final WorkerTable workers;
  private final JobStorage storage;
  private final TaskScheduler scheduler;
  private final Lineage lineage;
  private final Map<String, Prefix> prefixesByTable = new HashMap<>();
  private final Map<String, DigestTask> digestTasksByTable = new HashMap<>();

  ResultPreparation(
      DriverContext context,
      WorkerTable workers,
      JobStorage storage,
      TaskScheduler scheduler,
      Lineage lineage) {
    this.context = context;
    this.workers = workers;
    this.storage = storage;
    this.scheduler = scheduler;
    this.lineage = lineage;
  }

  /**
   * Starts on {@code table}, unless it is short or an earlier round has declared a prefix of it.
   *
   * @param hasSpareCapacity whether the cap has room for third replicas beside the next round
   */
  void preparePrefix(ResultTable table, boolean hasSpareCapacity) {
    if (Runs.countRecords(table.runs()) < MIN_PREFIX_ROW_COUNT
        || prefixesByTable.containsKey(table.name())) {
      return;
    }
    long checkpointId = context.createId();
    DigestTask task =
        new DigestTask(lineage, table, storage.placement.getCap(), checkpointId, null);
    prefixesByTable.put(table.name(), new Prefix(table, checkpointId, task));
    scheduler.submitBackgroundTask(task);
    if (hasSpareCapacity) {
      requireFullReplication(lineage.getBlocks(table.runs()));
    }
  }

  void requireFullReplication(Set<Block> blocks) {
    blocks.forEach(
        block -> storage.blocks.requireReplicas(block, ReplicaCounts.FULL_REPLICAS, true));
  }

  /**
   * Returns the task that hashes the complete {@code table}, and starts it on the first call. While
   * the table's prefix is still being hashed, it returns null.
   */
  @Nullable DigestTask ensureDigestTask(ResultTable table) {
    DigestTask task = digestTasksByTable.get(table.name());
    Prefix prefix = prefixesByTable.get(table.name());
    if (task != null || (prefix != null && scheduler.promoteOrWithdrawTask(prefix.task()))) {
      return task;
    }
    RecordCap cap = storage.placement.getCap();
    task =
        prefix != null && prefix.task().isFinished() && prefix.isPrefixOf(table)
            ? new DigestTask(
                lineage,
                table,
                cap,
                prefix.checkpointId(),
                workers.findByIndex(prefix.task().getLocalityGroup()))
            : new DigestTask(lineage, table, cap, 0, null);
    digestTasksByTable.put(table.name(), task);
    scheduler.submitStage(task.stage);
    return task;
  }
}
