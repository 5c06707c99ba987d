package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.schedule.DigestTask;
import com.bilwater.winnow.server.driver.schedule.Lineage;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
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

  /**
   * A longer extra table is hashed in segments, by one task each. This limit and the even division
   * are part of the definition of its digest.
   */
  private static final long MAX_SEGMENT_ROW_COUNT = 1 << 24;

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
  private final Map<String, Stage> digestStagesByTable = new HashMap<>();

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
        new DigestTask(
            createStage(), lineage, table, storage.placement.getCap(), checkpointId, null);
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

  static Stage createStage() {
    return new Stage("publishing", Stage.Output.NONE);
  }

  /**
   * Returns the stage that hashes the complete {@code table}, and starts it on the first call.
   * While the table's prefix is still being hashed, it returns null.
   */
  @Nullable Stage ensureDigestStage(ResultTable table) {
    Stage stage = digestStagesByTable.get(table.name());
    Prefix prefix = prefixesByTable.get(table.name());
    if (stage != null || (prefix != null && scheduler.promoteOrWithdrawTask(prefix.task()))) {
      return stage;
    }
    stage = createStage();
    for (ResultTable segment : divideTable(table)) {
      boolean resumed =
          stage.tasks.isEmpty()
              && prefix != null
              && prefix.task().isFinished()
              && prefix.isPrefixOf(segment);
      Prefix checkpoint = resumed ? prefix : null;
      var _ =
          new DigestTask(
              stage,
              lineage,
              segment,
              storage.placement.getCap(),
              checkpoint == null ? 0 : checkpoint.checkpointId(),
              checkpoint == null
                  ? null
                  : workers.findByIndex(checkpoint.task().getLocalityGroup()));
    }
    digestStagesByTable.put(table.name(), stage);
    scheduler.submitStage(stage);
    return stage;
  }

  private static List<ResultTable> divideTable(ResultTable table) {
    int segmentCount =
        Math.toIntExact(Math.ceilDiv(Runs.countRecords(table.runs()), MAX_SEGMENT_ROW_COUNT));
    return table.name().equals(ResultTable.PRIMARY_NAME) || segmentCount <= 1
        ? List.of(table)
        : Runs.splitInOrder(table.runs(), segmentCount).stream()
            .map(runs -> new ResultTable(table.name(), table.columns(), runs))
            .toList();
  }
}
