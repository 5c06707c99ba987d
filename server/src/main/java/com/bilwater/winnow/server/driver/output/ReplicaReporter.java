package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import java.util.IntSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Counts the blocks that the log references, that cannot be recomputed, and that lack a replica or
 * a second zone.
 */
public final class ReplicaReporter {
  /** Limits the share of the driver's time that the counts take. */
  private static final int SCANNED_BLOCKS_PER_MILLI = 100;

  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final Replicator replicator;
  private DriverProgress.@Nullable ReplicaReport report;
  private long nextScanMillis;

  ReplicaReporter(
      DriverContext context, WorkerTable workers, BlockTable blocks, Replicator replicator) {
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
    this.replicator = replicator;
  }

  public DriverProgress.ReplicaReport getReport() {
    if (report == null || context.getTimeMillis() >= nextScanMillis) {
      nextScanMillis =
          context.getTimeMillis() + blocks.getBlocks().size() / SCANNED_BLOCKS_PER_MILLI;
      int machineCount = Math.max(ReplicaCounts.MIN_DURABLE_REPLICAS, countMemberMachines());
      IntSummaryStatistics replicaCounts =
          blocks.getBlocks().stream()
              .filter(block -> isUnderReplicated(block, machineCount))
              .mapToInt(Block::countConfirmedMachines)
              .summaryStatistics();
      report =
          new DriverProgress.ReplicaReport(
              workers.getFingerprint(),
              (int) replicaCounts.getCount(),
              Math.min(ReplicaCounts.FULL_REPLICAS, replicaCounts.getMin()));
    }
    return report;
  }

  /** Includes the machines that are down, as the leader does for the results of finished jobs. */
  private int countMemberMachines() {
    return (int)
        workers.getRing().stream()
            .filter(workers::isMember)
            .map(worker -> worker.getInfo().machineId())
            .distinct()
            .limit(ReplicaCounts.FULL_REPLICAS)
            .count();
  }

  private boolean isUnderReplicated(Block block, int machineCount) {
    int replicaCount = Math.max(block.minReplicaCount, replicator.getInputReplicaCount());
    return block.minReplicaCount > 0
        && !block.retired
        && (block.countConfirmedMachines() < Math.min(replicaCount, machineCount)
            || (workers.getTopology().hasSeveralZones()
                && ReplicaPlanner.isConfinedToZone(
                    workers.getTopology(), block.listConfirmedHolders())));
  }
}
