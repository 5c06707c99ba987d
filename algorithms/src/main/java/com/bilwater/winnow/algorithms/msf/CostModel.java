package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.RecordCap;

/**
 * Ranks passes by their estimated cost, in nanoseconds, on edges spread evenly over partitions.
 *
 * <p>The cost is the time on an idle cluster plus the time that the work takes from other jobs. No
 * bound and no result depends on it. journal/msf-contraction.md has the measurements behind the
 * rates.
 */
final class CostModel {
  private static final double SCAN_NANOS = 45;
  private static final double READ_NANOS = 12;
  private static final double MERGE_NANOS = 15;
  private static final double FOREST_EDGE_NANOS = 70;
  private static final double RANKED_LOOKUP_NANOS = 4;

  /** How much slower lookups are if each core's own bitmap competes for a worker's cache. */
  private static final double COPIED_BITMAP_FACTOR = 1.5;

  private static final double DENSE_LOOKUP_NANOS = 10;
  private static final double SPARSE_LOOKUP_NANOS = 28;

  /** The lookups of an edge that enters a forest, and of those that are sorted along with it. */
  private static final double FOREST_EDGE_LOOKUPS = 3;

  /** A lookup in a table of this size takes half as long again as one in the cache. */
  private static final double CACHE_BYTES = 8 << 20;

  /** The encoded size of an edge with narrow ids. */
  private static final double EDGE_BYTES = 8;

  private static final double WIDE_ID_TRANSFER_FACTOR = 2;

  private static final double PAGE_NANOS = 2e4;

  /** A merge of smaller pages spends its time on requests, one per page. */
  static final int MIN_EFFICIENT_PAGE_ROWS = 512;

  /** The edges that a {@link ContractionFilter} keeps. */
  private static final double SORTED_EDGES_PER_LABEL = 8;

  /** The light edges between components, relative to those of one vertex per label. */
  private static final double KEPT_LIGHT_EDGES_PER_LABEL = 2.5;

  /** The extra time of the slowest of many machines, relative to the time of the median one. */
  private static final double MAX_STRAGGLER_DELAY = 3;

  /** A shorter task ends about as soon on a slow machine as it would after a move. */
  private static final double MIN_MOVED_TASK_NANOS = 1.5e8;

  private static final double SPLIT_SCAN_NANOS = 5e7;
  private static final double TASK_NANOS = 5e6;

  /** Above the cost of a task, so that a merge is split only for a clear gain. */
  private static final double RANGE_NANOS = 1.5e7;

  /** The most time that a repeated read takes from other jobs, relative to its duration. */
  private static final double SERVING_FRACTION = 0.1;

  /** The speed that each further thread adds to a merge, relative to the first. */
  private static final double MERGE_THREAD_EFFICIENCY = 0.7;

  /** A machine receives about this many times what one connection carries. */
  private static final double LINKS_PER_MACHINE = 3.2;

  private static final double JOIN_RUN_EDGE_NANOS = 10;

  /** The slowest of equal ranges is later by this, times the logarithm of their count. */
  private static final double SLOWEST_RANGE_DELAY = 0.1;

  private static final int MAX_RANGE_COUNT = 32;
  private static final long MIN_RANGE_RECORDS = 8192;

  /** Added to the time of a round, so that one is added only for a clear gain. */
  private static final double ROUND_MARGIN_NANOS = 3e7;

  private final ClusterLimits limits;
  private final RecordCap cap;
  private final double edgeTransferNanos;
  private final NetworkModel network;
  private final double maxMergeSpeedup;

  CostModel(ClusterLimits limits, RecordCap cap, VertexDomain domain) {
    network = limits.getNetworkModel();
    maxMergeSpeedup = LINKS_PER_MACHINE / network.getDistantShare();
    edgeTransferNanos =
        network.estimateTransferNanos(EDGE_BYTES)
            * (domain.hasNarrowIds() ? 1 : WIDE_ID_TRANSFER_FACTOR);
    this.limits = limits;
    this.cap = cap;
  }

  /** Returns {@code pass} with its cheapest range count, and its cost. */
  Pass evaluatePass(Pass pass) {
    int rangeCount = 1;
    Stage map = pass.stages().getFirst();
    int joinRunCount =
        map.operation() instanceof Operation.Select select ? select.joinRunSizes().size() : 0;
    double records = estimateMapOutput(pass);
    double runCount = (double) map.runCount();
    double cost = estimateMapStage(pass, records);
    if (pass.scope() instanceof Scope.Prefix prefix) {
      records = Math.min(records, (double) prefix.edgeCount());
    }
    for (int index = 1; index < pass.stages().size() && (index == 1 || runCount > 1); index++) {
      Stage stage = pass.stages().get(index);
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
      double taskCount = partitionCount * Math.ceil(splitCount);
      double outputRecords =
          Math.min(records, taskCount * groups.getPartitionDomain().maxVertexCount());
      int pageRows = pass.getOutputPageRows(index - 1);
      boolean smallPages = pageRows < MIN_EFFICIENT_PAGE_ROWS;
      double requestNanos =
          (runCount + (smallPages ? records / pageRows : 0)) * NetworkModel.REQUEST_NANOS
              + estimateHandshakes(runCount + countRemoteBlocks(records, runCount), taskCount);
      double readNanos = records * edgeTransferNanos + requestNanos;
      double transferNanos =
          readNanos
              + 2 * outputRecords * edgeTransferNanos
              + estimateRemoteWrites(outputRecords, taskCount)
              + (smallPages ? 0 : records / pageRows * PAGE_NANOS);
      double taskNanos =
          estimateTask(pass.scope(), stage.operation(), groups, records / taskCount)
              + transferNanos / taskCount;
      double stageCost =
          estimateStage(pass, stage.operation(), groups, taskCount, taskNanos, records / taskCount);
      long maxRangeCount =
          taskCount == 1 && stage.operation() instanceof Operation.Merge
              ? Math.min(MAX_RANGE_COUNT, pass.recordCount() / MIN_RANGE_RECORDS)
              : 1;
      double servingNanos =
          SERVING_FRACTION * requestNanos
              + Math.min(SERVING_FRACTION, 0.5 / limits.machineCount())
                  * (readNanos - requestNanos);
      int joiningRangeCount = index == 1 ? joinRunCount + 1 : 1;
      for (int count = 2; count <= maxRangeCount; count = getNextCount(count, joiningRangeCount)) {
        boolean readsJoinRuns = count == joiningRangeCount;
        boolean parallel = pass.hasParallelRanges(index, limits.slotCount(), count, (long) records);
        RangeModel ranges =
            new RangeModel(records, groups.domain(), runCount, readsJoinRuns, parallel);
        // The highest range still reads every edge, which a single thread does from few machines.
        double minNanos =
            parallel ? 0 : readNanos * (readsJoinRuns ? RangeModel.JOIN_RUN_FRACTION : 1);
        double rangeNanos =
            Math.max(minNanos, taskNanos * ranges.estimateTimeFraction(count))
                * (1
                    + SLOWEST_RANGE_DELAY
                        * getSpeedVariation()
                        * network.getDistantShare()
                        * StrictMath.log(count));
        double splitCost =
            estimateStage(pass, stage.operation(), groups, count, rangeNanos, records)
                + (count - 1) * (RANGE_NANOS + servingNanos);
        if (splitCost < stageCost) {
          stageCost = splitCost;
          rangeCount = count;
        }
      }
      cost += stageCost;
      records = outputRecords;
      runCount = taskCount;
    }
    return pass.withRangeCount(rangeCount)
        .withCost(
            cost + pass.getRoundCount() * (network.estimateRoundNanos() + ROUND_MARGIN_NANOS));
  }

  /** The compared range counts are the powers of two, and the one that the join runs are for. */
  private static int getNextCount(int count, int joiningRangeCount) {
    int power = 2 * Integer.highestOneBit(count);
    return count < joiningRangeCount ? Math.min(power, joiningRangeCount) : power;
  }

  private static double estimateMapOutput(Pass pass) {
    Stage map = pass.stages().getFirst();
    if (map.operation() instanceof Operation.Select select) {
      // Join runs replace repeated reads of the sorted run, for which the ranges are charged.
      return (double) (map.outputRecords() - map.taskCount() * select.countJoinRunEdges());
    }
    if (pass.extension() != null && pass.scope() instanceof Scope.Contraction contraction) {
      double labelFraction =
          (double) contraction.getMaxLabel() / (double) contraction.domain().maxVertexCount();
      double readRecords = pass.extension().inputFraction() * (double) pass.recordCount();
      return Math.clamp(
          KEPT_LIGHT_EDGES_PER_LABEL * labelFraction * readRecords,
          1,
          (double) map.outputRecords());
    }
    return (double) map.outputRecords();
  }

  private double estimateMapStage(Pass pass, double outputRecords) {
    Stage map = pass.stages().getFirst();
    double taskCount = (double) map.taskCount();
    double readFraction = pass.extension() == null ? 1 : pass.extension().inputFraction();
    double taskRecords = readFraction * (double) map.taskRecords();
    double remoteRecords =
        readFraction * pass.recordCount() * Math.max(0, 1 - taskCount / limits.workerCount());
    double transferNanos =
        (2 * remoteRecords + outputRecords) * edgeTransferNanos
            + estimateHandshakes(Math.max(0, limits.workerCount() - taskCount), taskCount)
            + estimateRemoteWrites(outputRecords, taskCount);
    double taskNanos =
        estimateTask(pass.scope(), map.operation(), map.groups(), taskRecords)
            + transferNanos / taskCount;
    return estimateBroadcast(pass.scope(), taskCount)
        + estimateStage(pass, map.operation(), map.groups(), taskCount, taskNanos, taskRecords)
        + (pass.scope() instanceof Scope.Contraction
            ? estimateStragglerDelay(taskNanos / map.operation().threadCount())
            : 0);
  }

  /**
   * Returns how long a stage waits for its slowest machine, if each task takes {@code taskNanos}.
   */
  private double estimateStragglerDelay(double taskNanos) {
    return getSpeedVariation()
        * Math.min(MAX_STRAGGLER_DELAY, StrictMath.log(limits.machineCount()))
        * Math.max(0, taskNanos - MIN_MOVED_TASK_NANOS);
  }

  /**
   * Returns 0 for workers of one core, which share machines, and so gain nothing from more tasks.
   */
  private double getSpeedVariation() {
    return limits.getWorkerSlotCount() > 1 ? 1 : 0;
  }

  private double estimateRemoteWrites(double outputRecords, double taskCount) {
    return countRemoteBlocks(outputRecords, taskCount) * NetworkModel.REMOTE_WRITE_NANOS;
  }

  private double countRemoteBlocks(double outputRecords, double taskCount) {
    return Math.max(0, outputRecords - taskCount * cap.storedRecords()) / cap.blockRecords();
  }

  private double estimateHandshakes(double runCount, double taskCount) {
    double machineCount = limits.machineCount();
    double connectionCount = Math.min(runCount, Math.min(taskCount, machineCount) * machineCount);
    return network.estimateHandshakeNanos(connectionCount);
  }

  /** Each level of the broadcast tree forwards the labels once it has all of them. */
  private double estimateBroadcast(Scope scope, double taskCount) {
    if (!(scope instanceof Scope.Contraction contraction)) {
      return 0;
    }
    VertexDomain domain = contraction.domain();
    double levelCount = 1 + StrictMath.log(Math.min(taskCount, limits.workerCount()));
    return levelCount
        * countStoredLabels(contraction)
        * edgeTransferNanos
        * (domain.isDense() ? 0.1 : 0.25);
  }

  private double estimateStage(
      Pass pass,
      Operation maxOperation,
      VertexGroups groups,
      double taskCount,
      double taskNanos,
      double taskRecords) {
    Scope scope = pass.scope();
    Operation operation =
        pass.limitThreads(maxOperation, limits.slotCount(), taskCount, (long) taskRecords);
    double speedup =
        operation instanceof Operation.Merge
            ? Math.min(maxMergeSpeedup, 1 + (operation.threadCount() - 1) * MERGE_THREAD_EFFICIENCY)
            : operation.threadCount();
    long memoryBytes = operation.getMemoryBytes(groups) + scope.getExtraBytes();
    double memorySlots =
        limits.workerCount() * (double) Math.floorDiv(limits.taskMemoryBytes(), memoryBytes);
    double recordSlots =
        limits.machineCount()
            * (double) Math.floorDiv(cap.bufferedRecords(), operation.getBufferedRecords());
    double slotCount = Math.min((double) limits.slotCount() / operation.threadCount(), recordSlots);
    if (memoryBytes > limits.slotMemoryBytes()) {
      slotCount = Math.min(slotCount, memorySlots);
    }
    double waveCount = taskCount / slotCount;
    return (estimateLabelTable(scope)
                + taskNanos / speedup
                + estimateCombination(scope, operation)
                + TASK_NANOS)
            * (Math.ceil(waveCount) + waveCount)
        + network.estimateDispatchNanos(taskCount);
  }

  private double estimateTask(
      Scope scope, Operation operation, VertexGroups groups, double taskRecords) {
    return scope instanceof Scope.Contraction contraction
        ? estimateContracted(contraction, operation, taskRecords)
        : estimateComputation(operation, groups, taskRecords);
  }

  /** Returns the time to build and merge the forests of a task's splits. */
  private static double estimateCombination(Scope scope, Operation operation) {
    if (!(operation instanceof Operation.SplitScan
        && scope instanceof Scope.Contraction contraction)) {
      return 0;
    }
    // The less a prefix contracts, the more of the labels are in the forest of every split.
    double labelCount = (double) contraction.getMaxLabel();
    double forestCount =
        1 + operation.threadCount() * labelCount / (double) contraction.domain().maxVertexCount();
    return SPLIT_SCAN_NANOS + forestCount * labelCount * FOREST_EDGE_NANOS;
  }

  private static double estimateLabelTable(Scope scope) {
    return scope instanceof Scope.Contraction contraction
        ? countStoredLabels(contraction) * estimateLabelLookup(contraction)
        : 0;
  }

  private static double countStoredLabels(Scope.Contraction contraction) {
    return (double) contraction.domain().maxVertexCount()
        - (RankedVertexTable.suitsContraction(contraction) ? contraction.largestSize() : 0);
  }

  private static double estimateLabelLookup(Scope.Contraction contraction) {
    if (RankedVertexTable.suitsContraction(contraction)) {
      return 2 * RANKED_LOOKUP_NANOS;
    }
    return 2 * (contraction.domain().isDense() ? DENSE_LOOKUP_NANOS : SPARSE_LOOKUP_NANOS);
  }

  private double estimateContracted(
      Scope.Contraction contraction, Operation operation, double taskRecords) {

    double largestFraction =
        (double) contraction.largestSize() / (double) contraction.domain().maxVertexCount();
    double sortedRecords =
        operation instanceof Operation.Merge
            ? taskRecords
            : Math.min(
                taskRecords * (1 - largestFraction * largestFraction),
                SORTED_EDGES_PER_LABEL * operation.threadCount() * contraction.getMaxLabel());
    boolean copiesBitmap =
        operation instanceof Operation.Scan
            && RankedVertexTable.suitsContraction(contraction)
            && limits.getWorkerSlotCount() > 1
            && (double) limits.getWorkerSlotCount()
                    * (double) RankedVertexTable.getRequiredBytes(contraction)
                > CACHE_BYTES;
    return taskRecords
            * (READ_NANOS
                + estimateLabelLookup(contraction) * (copiesBitmap ? COPIED_BITMAP_FACTOR : 1))
        + sortedRecords * (operation instanceof Operation.Merge ? MERGE_NANOS : SCAN_NANOS)
        + estimateForest(contraction.getLabelDomain(), sortedRecords);
  }

  private static double estimateComputation(
      Operation operation, VertexGroups groups, double taskRecords) {
    if (operation instanceof Operation.Select select) {
      return taskRecords * READ_NANOS
          + select.getMaxEdgeCount()
              * (FOREST_EDGE_NANOS
                  + (select.writesJoinRun() ? SCAN_NANOS : 0)
                  + (select.threadCount() > 1 ? FOREST_EDGE_NANOS : 0))
          + (double) select.countJoinRunEdges() * JOIN_RUN_EDGE_NANOS;
    }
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
