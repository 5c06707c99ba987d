package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.input.WidthPolicy;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether workers that have joined or returned since a job was planned are worth a new
 * plan. That costs a new driver and the running round, and the new workers read their input
 * remotely in every round. See journal/work-stealing.md.
 */
final class GrowthPolicy {
  private static final double MIN_GROWTH_FACTOR = 1.25;

  /** Twice the time of a log entry, a driver's start and its inventory, as a margin. */
  private static final long REPLAN_MILLIS = 600;

  /**
   * The map stage of a finished round, which predicts those of the remaining rounds.
   *
   * @param taskMillis the run time of its slowest task, without waits for other jobs
   */
  record Scan(int taskCount, long taskMillis, long inputBytes) {}

  private final DriverContext context;
  private final WorkerTable workers;
  private final ClusterLimits limits;
  private final long sourceBytes;
  private final int initialSlotCount;
  private @Nullable Scan latestScan;
  private long scanMillis;

  GrowthPolicy(DriverContext context, WorkerTable workers, ClusterLimits limits, long sourceBytes) {
    this.context = context;
    this.workers = workers;
    this.limits = limits;
    this.sourceBytes = sourceBytes;
    initialSlotCount = workers.getClusterLimits().slotCount();
  }

  void recordScan(Scan scan) {
    latestScan = scan;
    scanMillis = scan.taskMillis() * Math.ceilDiv(scan.taskCount(), limits.slotCount());
  }

  /**
   * Returns the width of a plan that would finish sooner, if there is one.
   *
   * @param remainingRoundCount includes the running round
   * @param discardedMillis how long that round has run
   */
  OptionalInt findSlotCount(int remainingRoundCount, long discardedMillis) {
    if (latestScan == null
        || latestScan.taskCount() < limits.workerCount()
        || scanMillis * remainingRoundCount <= REPLAN_MILLIS + discardedMillis
        || !workers.isFullPass()) {
      return OptionalInt.empty();
    }
    // A job that was narrowed for other jobs keeps its plan, and its driver, when they end.
    int clusterSlotCount = workers.getClusterLimits().slotCount();
    if (clusterSlotCount < MIN_GROWTH_FACTOR * initialSlotCount
        && workers.getUpMachineCount() < MIN_GROWTH_FACTOR * limits.machineCount()) {
      return OptionalInt.empty();
    }
    int activeJobCount = context.environment.getClusterView().activeJobCount();
    int slotCount =
        Math.min(
            Math.min(clusterSlotCount, WidthPolicy.getMaxSlotCount(workers.getRing().size())),
            WidthPolicy.chooseSlotCount(sourceBytes, activeJobCount, clusterSlotCount));
    double keptShare = (double) limits.slotCount() / slotCount;
    // The present workers send what they no longer scan.
    long sentBytes = (long) (latestScan.inputBytes() * (1 - keptShare) / limits.workerCount());
    double roundMillis =
        Math.max(
            scanMillis * keptShare,
            (double) workers.estimateTransferMillis(workers.getRing().getFirst(), sentBytes));
    return slotCount >= MIN_GROWTH_FACTOR * limits.slotCount()
            && (scanMillis - roundMillis) * remainingRoundCount > REPLAN_MILLIS + discardedMillis
        ? OptionalInt.of(slotCount)
        : OptionalInt.empty();
  }
}
