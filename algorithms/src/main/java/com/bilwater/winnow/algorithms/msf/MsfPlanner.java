package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputStatistics;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RecordCap;
import java.util.ArrayList;
import java.util.List;

/**
 * Enumerates the plans that respect the load limit and the task limits, and picks the cheapest that
 * also fits the round limit and the cluster's storage.
 *
 * <p>Plans differ in the map task count, in whether map tasks prune, in the group count of the
 * first round (1 gives a plain merge tree), in how fast it falls, and in the load of a task.
 */
final class MsfPlanner {
  /** A task may always read this many edges per vertex. */
  private static final int LOAD_PER_VERTEX = 4;

  private static final long MIN_MAP_TASK_RECORDS = 64 * 1024;
  private static final long MIN_PARTITION_RECORDS = 4096;
  private static final int MAX_STAGE_COUNT = 65;

  /** The runs of one stage that the driver holds on the smallest workers. */
  private static final long BASE_RUN_LIMIT = 90_000;

  private static final long MAX_RUN_LIMIT = 1_000_000;
  private static final long MEMORY_BYTES_PER_RUN = 16 * 1024;

  /** A task takes about as much of the driver's memory as this many runs. */
  private static final int RUNS_PER_TASK = 8;

  private final JobSpec spec;
  private final ClusterLimits limits;
  private final long recordCount;
  private final RecordCap cap;
  private final VertexGroups singleGroup;
  private final OperationSizer sizer;
  private final long minLoad;
  private final long loadLimit;
  private final long runLimit;

  MsfPlanner(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    VertexDomain domain = VertexDomain.create(statistics);
    if (!domain.isDense() && domain.maxVertexCount() > VertexTable.MAX_SPARSE_VERTEX_COUNT) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "Input has up to %d vertices, but the limit is %d with sparse ids and %d with consecutive ids"
              .formatted(
                  domain.maxVertexCount(), VertexTable.MAX_SPARSE_VERTEX_COUNT, Integer.MAX_VALUE));
    }
    this.spec = spec;
    this.limits = limits;
    recordCount = Math.max(1, statistics.recordCount());
    cap = limits.getRecordCap(statistics.recordCount());
    singleGroup = new VertexGroups(domain, Hashing.deriveKey(spec.seed(), recordCount), 1);
    sizer = new OperationSizer(domain, limits.taskMemoryBytes(), cap.bufferedRecords());
    minLoad = LOAD_PER_VERTEX * domain.maxVertexCount();
    loadLimit = Math.max(minLoad, limits.taskMemoryBytes() / EdgeBuffer.getEdgeBytes(domain));
    runLimit =
        Math.clamp(limits.taskMemoryBytes() / MEMORY_BYTES_PER_RUN, BASE_RUN_LIMIT, MAX_RUN_LIMIT);
  }

  /**
   * Returns the best plan. If none fits the cluster's storage, it is the one that stores least,
   * which admission then refuses.
   *
   * @throws WinnowException if no plan fits the memory or the round limit
   */
  MsfPlan choosePlan() {
    CostModel costModel = new CostModel(limits, cap);
    MsfPlan bestPlan = null;
    long bestExcess = Long.MAX_VALUE;
    double bestCost = Double.POSITIVE_INFINITY;
    int minRoundCount = Integer.MAX_VALUE;
    for (MsfPlan plan : listPlans()) {
      minRoundCount = Math.min(minRoundCount, plan.getRoundCount());
      long excess = Math.max(0, plan.getStoredRecords() - cap.clusterStoredRecords());
      if (plan.getRoundCount() <= spec.maxRounds() && excess <= bestExcess) {
        double cost = costModel.estimateCost(plan);
        if (excess < bestExcess || cost < bestCost) {
          bestPlan = plan;
          bestExcess = excess;
          bestCost = cost;
        }
      }
    }
    if (bestPlan != null) {
      return bestPlan;
    }
    if (minRoundCount == Integer.MAX_VALUE) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          "With task_memory of %d bytes, %d edges need more than the limit of %d runs or %d tasks in one stage"
              .formatted(
                  limits.taskMemoryBytes(), recordCount, runLimit, runLimit / RUNS_PER_TASK));
    }
    throw new WinnowException(
        ErrorCode.ROUND_LIMIT_EXCEEDED,
        "Job requires %d rounds with task_memory of %d bytes, but max_rounds is %d"
            .formatted(minRoundCount, limits.taskMemoryBytes(), spec.maxRounds()));
  }

  /** Returns all candidate plans, whatever their round count and storage. */
  List<MsfPlan> listPlans() {
    List<MsfPlan> plans = new ArrayList<>();
    long slotBytes = Math.max(limits.slotMemoryBytes(), OperationSizer.MIN_SCAN_BYTES);
    for (long scanBytes : listDistinct(slotBytes, limits.taskMemoryBytes())) {
      for (long taskCount : listMapTaskCounts()) {
        addPlans(plans, scanBytes, taskCount, singleGroup, true);
        for (int groupCount = 4;
            groupCount <= VertexGroups.MAX_GROUP_COUNT
                && MIN_PARTITION_RECORDS * groupCount * groupCount / 2 <= recordCount;
            groupCount *= 2) {
          addPlans(plans, scanBytes, taskCount, singleGroup.withGroupCount(groupCount), true);
          addPlans(plans, scanBytes, taskCount, singleGroup.withGroupCount(groupCount), false);
        }
      }
    }
    return plans;
  }

  private static List<Long> listDistinct(long smaller, long larger) {
    return smaller < larger ? List.of(smaller, larger) : List.of(larger);
  }

  /** Lists task counts from one per slot down to the fewest that read twice the load limit. */
  private List<Long> listMapTaskCounts() {
    long minCount = Math.ceilDiv(recordCount, 2 * loadLimit);
    long fullWaveCount = Math.ceilDiv(minCount, limits.slotCount()) * limits.slotCount();
    List<Long> taskCounts = new ArrayList<>(List.of(minCount));
    for (long count =
            Math.min(
                fullWaveCount,
                recordCount / Math.min(MIN_MAP_TASK_RECORDS, 4 * cap.storedRecords()));
        count > minCount;
        count /= 2) {
      taskCounts.add(count);
    }
    return taskCounts;
  }

  private void addPlans(
      List<MsfPlan> plans, long scanBytes, long taskCount, VertexGroups groups, boolean pruned) {
    Operation.Scan scan =
        sizer.sizeScan(
            singleGroup,
            Math.ceilDiv(recordCount, taskCount),
            scanBytes,
            pruned,
            groups.groupCount() > 1);
    // With fewer tasks, a second pass would read most of the input from other workers.
    if (2 * taskCount > limits.workerCount()) {
      scan = scan.withSecondPass(singleGroup, recordCount / taskCount);
    }
    Stage map = Stage.createMap(scan, groups, recordCount, taskCount);
    if (map.isLast()) {
      plans.add(new MsfPlan(recordCount, List.of(map), sizer.getMaxPageRows()));
      return;
    }
    if (!fitsDriver(map)) {
      return;
    }
    for (long load : listDistinct(Math.max(minLoad, MIN_MAP_TASK_RECORDS), loadLimit)) {
      Stage reduce = pruned ? planMerge(map, groups, load) : planScan(map, groups, load, scanBytes);
      if (groups.groupCount() == 1
          && reduce.operation() instanceof Operation.Merge merge
          && merge.merger().pageRows() < CostModel.MIN_EFFICIENT_PAGE_ROWS) {
        // Two levels of merging have far larger pages than one.
        long fanIn = (long) Math.ceil(Math.sqrt((double) map.runCount()));
        Stage narrow = map.createNext(sizer.sizeMerge(fanIn, map.outputRecords()), groups, load);
        if (fitsDriver(narrow)) {
          addMergeRounds(plans, new ArrayList<>(List.of(map, narrow)), load, 1);
        }
      }
      if (fitsDriver(reduce)) {
        for (int divisor = Math.min(2, groups.groupCount());
            divisor <= groups.groupCount();
            divisor *= 2) {
          addMergeRounds(plans, new ArrayList<>(List.of(map, reduce)), load, divisor);
        }
      }
    }
  }

  /** Completes {@code stages} with merges that each divide the group count by {@code divisor}. */
  private void addMergeRounds(List<MsfPlan> plans, List<Stage> stages, long load, int divisor) {
    while (!stages.getLast().isLast() && stages.size() < MAX_STAGE_COUNT) {
      Stage previous = stages.getLast();
      int groupCount =
          previous.outputRecords() <= load
              ? 1
              : Math.max(1, previous.groups().groupCount() / divisor);
      stages.add(planMerge(previous, singleGroup.withGroupCount(groupCount), load));
    }
    if (stages.getLast().isLast()) {
      plans.add(new MsfPlan(recordCount, stages, sizer.getMaxPageRows()));
    }
  }

  private Stage planMerge(Stage previous, VertexGroups groups, long load) {
    return previous.createNext(
        sizer.sizeMerge(previous.partitionRunCount(), previous.outputRecords()), groups, load);
  }

  /** Plans reduce tasks for unsorted partitions. Each must write a single forest. */
  private Stage planScan(Stage previous, VertexGroups groups, long load, long scanBytes) {
    Operation.Scan scan =
        sizer.sizeScan(groups, Math.min(load, recordCount), scanBytes, true, false);
    return previous.createNext(
        scan, groups, scan.carriesForest(groups) ? load : scan.chunkCapacity());
  }

  private boolean fitsDriver(Stage stage) {
    return stage.runCount() <= runLimit && stage.taskCount() * RUNS_PER_TASK <= runLimit;
  }
}
