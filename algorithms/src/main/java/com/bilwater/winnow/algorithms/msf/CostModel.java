package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.RecordCap;

/**
 * Ranks plans by their estimated cost, in nanoseconds, on edges spread evenly over partitions.
 *
 * <p>The cost is the time on an idle cluster plus the time that the work takes from other jobs. No
 * bound and no result depends on it. journal/msf-plans.md has the measurements behind the rates.
 */
final class CostModel {
  private static final double SCAN_NANOS = 22;
  private static final double SECOND_PASS_NANOS = 12;
  private static final double MERGE_NANOS = 15;
  private static final double FOREST_EDGE_NANOS = 70;
  private static final double DENSE_LOOKUP_NANOS = 6;
  private static final double SPARSE_LOOKUP_NANOS = 16;

  /** The lookups of an edge that enters a forest, and of those that are sorted along with it. */
  private static final double FOREST_EDGE_LOOKUPS = 3;

  /** A lookup in a table of this size takes half as long again as one in the cache. */
  private static final double CACHE_BYTES = 8 << 20;

  /** Sending or receiving one edge: between loopback (10) and a 70 MB/s network (110). */
  private static final double TRANSFER_NANOS = 30;

  private static final double PAGE_NANOS = 2e4;

  /** A merge of smaller pages spends its time on requests, one per page. */
  static final int MIN_EFFICIENT_PAGE_ROWS = 512;

  private static final double SMALL_PAGE_NANOS = 2e5;

  /** The round trips of a block that the input-fraction cap sends to another machine. */
  private static final double REMOTE_BLOCK_NANOS = 1e7;

  private static final double RUN_NANOS = 2e5;
  private static final double TASK_NANOS = 5e6;

  /** Above the time of a commit, so that a round is added only for a clear gain. */
  private static final double ROUND_NANOS = 2e8;

  private final ClusterLimits limits;
  private final RecordCap cap;

  CostModel(ClusterLimits limits, RecordCap cap) {
    this.limits = limits;
    this.cap = cap;
  }

  double estimateCost(MsfPlan plan) {
    Stage map = plan.stages().getFirst();
    double records = (double) map.outputRecords();
    double runCount = (double) map.runCount();
    double taskCount = (double) map.taskCount();
    double remoteRecords = plan.recordCount() * Math.max(0, 1 - taskCount / limits.workerCount());
    double cost =
        estimateStage(
            map.operation(),
            map.groups(),
            taskCount,
            (double) map.taskRecords(),
            (remoteRecords + records) * TRANSFER_NANOS + estimateRemoteWrites(records, taskCount));
    for (int index = 1; index < plan.stages().size() && runCount > 1; index++) {
      Stage stage = plan.stages().get(index);
      VertexGroups groups =
          stage.canFinishEarly((long) records, (long) runCount)
              ? stage.groups().withGroupCount(1)
              : stage.groups();
      // A partition within one group has half the edges of the others, and counts as half.
      double partitionCount = Math.max(1, groups.groupCount() * groups.groupCount() / 2);
      double splitCount =
          Math.max(
              records / stage.taskRecords() / partitionCount,
              runCount / stage.operation().getMaxRunCount() / groups.getPartitionCount());
      taskCount = partitionCount * Math.ceil(splitCount);
      double outputRecords =
          Math.min(records, taskCount * groups.getPartitionDomain().maxVertexCount());
      int pageRows = plan.getOutputPageRows(index - 1);
      double transferNanos =
          (records + 2 * outputRecords) * TRANSFER_NANOS
              + runCount * RUN_NANOS
              + estimateRemoteWrites(outputRecords, taskCount)
              + records
                  / pageRows
                  * (pageRows < MIN_EFFICIENT_PAGE_ROWS ? SMALL_PAGE_NANOS : PAGE_NANOS);
      cost +=
          estimateStage(stage.operation(), groups, taskCount, records / taskCount, transferNanos);
      records = outputRecords;
      runCount = taskCount;
    }
    return cost + plan.getRoundCount() * ROUND_NANOS;
  }

  private double estimateRemoteWrites(double outputRecords, double taskCount) {
    return Math.max(0, outputRecords - taskCount * cap.storedRecords())
        / cap.blockRecords()
        * REMOTE_BLOCK_NANOS;
  }

  private double estimateStage(
      Operation operation,
      VertexGroups groups,
      double taskCount,
      double taskRecords,
      double transferNanos) {
    double taskNanos =
        estimateComputation(operation, groups, taskRecords)
            + transferNanos / taskCount
            + TASK_NANOS;
    double memorySlots =
        limits.workerCount()
            * (double) Math.floorDiv(limits.taskMemoryBytes(), operation.getMemoryBytes(groups));
    double recordSlots =
        limits.machineCount()
            * (double) Math.floorDiv(cap.bufferedRecords(), operation.getBufferedRecords());
    double slotCount = Math.min(limits.slotCount(), recordSlots);
    if (operation.getMemoryBytes(groups) > limits.slotMemoryBytes()) {
      slotCount = Math.min(slotCount, memorySlots);
    }
    return taskNanos * (Math.ceil(taskCount / slotCount) + taskCount / slotCount);
  }

  private static double estimateComputation(
      Operation operation, VertexGroups groups, double taskRecords) {
    if (!(operation instanceof Operation.Scan scan)) {
      return taskRecords * MERGE_NANOS + estimateForest(groups.getPartitionDomain(), taskRecords);
    }
    if (!scan.pruned()) {
      return taskRecords * SCAN_NANOS;
    }
    VertexDomain domain = scan.getChunkDomain(groups);
    double carriedRecords = scan.carriesForest(groups) ? (double) domain.maxVertexCount() : 0;
    double chunkCount =
        Math.max(
            1, Math.ceil((taskRecords - carriedRecords) / (scan.chunkCapacity() - carriedRecords)));
    double chunkRecords = carriedRecords + (taskRecords - carriedRecords) / chunkCount;
    double forestCount = scan.carriesForest(groups) ? 1 : chunkCount;
    double partitionedRecords =
        scan.partitioned() ? Math.min(taskRecords, forestCount * domain.maxVertexCount()) : 0;
    if (scan.lightEdgeCount() > 0) {
      return (taskRecords + partitionedRecords) * SCAN_NANOS
          + taskRecords * SECOND_PASS_NANOS
          + estimateForest(domain, taskRecords);
    }
    return chunkCount * (chunkRecords * SCAN_NANOS + estimateForest(domain, chunkRecords))
        + partitionedRecords * SCAN_NANOS;
  }

  private static double estimateForest(VertexDomain domain, double records) {
    double tableBytes = (double) VertexTable.getRequiredBytes(domain);
    double lookupNanos =
        (domain.isDense() ? DENSE_LOOKUP_NANOS : SPARSE_LOOKUP_NANOS)
            * (1 + tableBytes / (tableBytes + CACHE_BYTES));
    return records * lookupNanos
        + Math.min(records, (double) domain.maxVertexCount())
            * (FOREST_EDGE_NANOS + FOREST_EDGE_LOOKUPS * lookupNanos);
  }
}
