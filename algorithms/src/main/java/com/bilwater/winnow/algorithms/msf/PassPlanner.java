package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Enumerates the passes over one {@link Scope} that respect the load limit and the task limits.
 *
 * <p>Passes differ in the map task count, in whether map tasks prune, in the group count of the
 * first round (1 gives a plain merge tree), in how fast it falls, and in the load of a task.
 */
final class PassPlanner {
  /** A task may always read this many edges per vertex. */
  static final int LOAD_PER_VERTEX = 4;

  private static final long MIN_MAP_TASK_RECORDS = 64 * 1024;
  private static final long MIN_CAPPED_TASK_RECORDS = 8192;
  private static final long MIN_PARTITION_RECORDS = 4096;
  private static final int MAX_STAGE_COUNT = 65;

  /** A task takes about as much of the driver's memory as this many runs. */
  private static final int RUNS_PER_TASK = 8;

  /** The same for each quantile of a task that selects a prefix. */
  private static final double RUNS_PER_QUANTILE = 1.5;

  /**
   * Each map task of a prefix may select this many times its even share, so that the prefix has its
   * full size although the weight distributions of the shares differ.
   */
  private static final double MAX_SELECTION_FACTOR = 2;

  /** The factor where sorting the surplus would cost more than the scan. */
  private static final double MIN_SELECTION_FACTOR = 1.2;

  /** Sorting and writing an edge takes about as long as scanning this many. */
  private static final double SCANNED_EDGES_PER_SELECTED_EDGE = 8;

  private static final int MAX_SELECTING_WAVES = 8;

  /**
   * Each range needs a join run from every task. Two more ranges would add two thirds to those, and
   * save a twentieth of the merge.
   */
  private static final int MAX_JOINING_RANGE_COUNT = 6;

  /** The same limit for the faster joins of a {@link BitmapJoiner}. */
  private static final int MAX_BITMAP_RANGE_COUNT = 10;

  private static final long MIN_JOINING_RANGE_RECORDS = 1_000_000;

  /** With several tasks per worker, fast workers take over those of slow or lost ones. */
  private static final List<Integer> SCANNING_WAVE_COUNTS = List.of(1, 3, 6);

  private final Scope scope;
  private final ClusterLimits limits;
  private final long recordCount;
  private final RecordCap cap;
  private final VertexGroups singleGroup;
  private final OperationSizer sizer;
  private final long minLoad;
  private final long loadLimit;
  private final long runLimit;
  private final List<Pass> rankedPasses;

  /**
   * Creates a planner.
   *
   * @throws WinnowException if the vertex state does not fit one task
   */
  PassPlanner(
      Scope scope,
      VertexGroups singleGroup,
      long recordCount,
      ClusterLimits limits,
      long loadLimit) {
    this.scope = scope;
    this.limits = limits;
    this.recordCount = Math.max(1, recordCount);
    this.singleGroup = singleGroup;
    this.loadLimit = loadLimit;
    cap = limits.getRecordCap(recordCount);
    sizer =
        new OperationSizer(
            singleGroup.domain(),
            limits.taskMemoryBytes() - scope.getExtraBytes(),
            cap.bufferedRecords(),
            limits);
    minLoad = LOAD_PER_VERTEX * singleGroup.domain().maxVertexCount();
    runLimit = limits.getMaxStageRunCount();
    rankedPasses = rankPasses();
  }

  /**
   * Returns the cheapest pass of at most {@code maxRounds}. If none fits the cluster's storage, it
   * is the one that stores least, which admission then refuses.
   *
   * @throws WinnowException if no pass fits the memory or the round limit
   */
  Pass choosePass(int maxRounds) {
    Pass bestPass = null;
    long bestExcess = Long.MAX_VALUE;
    int minRoundCount = Integer.MAX_VALUE;
    for (Pass pass : rankedPasses) {
      minRoundCount = Math.min(minRoundCount, pass.getRoundCount());
      long excess = Math.max(0, pass.getStoredRecords() - cap.clusterStoredRecords());
      if (pass.getRoundCount() <= maxRounds && excess < bestExcess) {
        bestPass = pass;
        bestExcess = excess;
      }
    }
    if (bestPass != null) {
      return bestPass;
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
            .formatted(minRoundCount, limits.taskMemoryBytes(), maxRounds));
  }

  /** Returns all candidates, whatever their round count and storage, the cheapest first. */
  List<Pass> listPasses() {
    return rankedPasses;
  }

  /**
   * Returns {@code pass}, which had other limits, with the fewest new merges after the stage at
   * {@code stageIndex}. That stage has written the sorted {@code runs}.
   */
  Optional<Pass> continuePass(Pass pass, int stageIndex, List<Run> runs, long retainedRecords) {
    Stage finished = pass.stages().get(stageIndex).withOutput(Runs.countRecords(runs), runs.size());
    Optional<Operation.Merge> merge =
        sizer.sizeMergeOfPages(runs.size(), pass.getOutputPageRows(stageIndex));
    List<Pass> passes = new ArrayList<>();
    int groupCount = finished.groups().groupCount();
    for (int divisor = Math.min(2, groupCount);
        merge.isPresent() && divisor <= groupCount;
        divisor *= 2) {
      Stage next =
          finished.createNext(
              merge.get(), singleGroup.withGroupCount(groupCount / divisor), loadLimit);
      addMergeRounds(passes, new ArrayList<>(List.of(finished, next)), loadLimit, divisor);
    }
    // A pass counts one replica of its first stage's output, and this stage has committed two.
    return passes.stream()
        .filter(rest -> fitsStorage(rest, retainedRecords + finished.outputRecords()))
        .min(Comparator.comparingInt(Pass::getRoundCount))
        .map(
            rest ->
                createPass(
                        Stream.concat(
                                pass.stages().stream().limit(stageIndex), rest.stages().stream())
                            .toList())
                    .withRangeCount(pass.rangeCount()));
  }

  boolean fitsStorage(Pass pass, long retainedRecords) {
    return pass.getStoredRecords() + retainedRecords <= cap.clusterStoredRecords();
  }

  private List<Pass> rankPasses() {
    List<Pass> passes = new ArrayList<>();
    long slotBytes =
        Math.max(limits.slotMemoryBytes() - scope.getExtraBytes(), OperationSizer.MIN_SCAN_BYTES);
    for (long scanBytes :
        listDistinct(slotBytes, limits.taskMemoryBytes() - scope.getExtraBytes())) {
      for (long taskCount : listMapTaskCounts()) {
        switch (scope) {
          case Scope.Prefix prefix -> addSelectingPasses(passes, prefix, scanBytes, taskCount);
          // Groups of ids would split the components, so a contraction has only merge trees.
          case Scope.Contraction _ ->
              addScanningPasses(passes, scanBytes, taskCount, singleGroup, true);
          case Scope.WholeGraph _ -> addGroupedPasses(passes, scanBytes, taskCount);
        }
      }
    }
    if (scope instanceof Scope.Contraction contraction) {
      SCANNING_WAVE_COUNTS.forEach(count -> addSplitScanningPasses(passes, contraction, count));
    }
    CostModel costModel = new CostModel(limits, cap, singleGroup.domain());
    return passes.stream()
        .map(costModel::evaluatePass)
        .sorted(Comparator.comparingDouble(Pass::cost))
        .toList();
  }

  private void addSelectingPasses(
      List<Pass> passes, Scope.Prefix prefix, long scanBytes, long waveTaskCount) {
    long prefixRecords = prefix.edgeCount();
    double factor =
        Math.clamp(
            recordCount / SCANNED_EDGES_PER_SELECTED_EDGE / prefixRecords,
            MIN_SELECTION_FACTOR,
            MAX_SELECTION_FACTOR);
    // If the tasks of all slots cannot hold the prefix, several waves of tasks select it.
    int maxWaveCount = waveTaskCount == limits.slotCount() ? MAX_SELECTING_WAVES : 1;
    for (long taskCount = waveTaskCount;
        taskCount <= maxWaveCount * waveTaskCount;
        taskCount += waveTaskCount) {
      long evenShare = Math.ceilDiv(prefixRecords, taskCount);
      Operation.Select select =
          sizer.sizeSelect(
              prefix, Math.ceilDiv(recordCount, taskCount), (long) (factor * evenShare), scanBytes);
      if (select.maxSplitEdgeCount() >= evenShare && taskCount <= recordCount) {
        addSelectingPass(passes, select, taskCount, scanBytes);
        int threadCount = limits.getWorkerSlotCount();
        if (threadCount > 1 && taskCount % ((long) threadCount * limits.workerCount()) == 0) {
          addSelectingPass(
              passes, select.withThreadCount(threadCount), taskCount / threadCount, scanBytes);
        }
        return;
      }
    }
  }

  /** Adds the passes with and without join runs whose map tasks fit a worker. */
  private void addSelectingPass(
      List<Pass> passes, Operation.Select select, long taskCount, long scanBytes) {
    for (Operation.Select variant : listJoinRunVariants(select, taskCount)) {
      if (variant.threadCount() == 1
          || (variant.getMemoryBytes(singleGroup) <= limits.taskMemoryBytes()
              && variant.getBufferedRecords() + sizer.getMaxPageRows() <= cap.bufferedRecords()
              && recordCount / taskCount <= 2 * loadLimit)) {
        addReduceStages(
            passes,
            Stage.createSelect(variant, singleGroup, recordCount, taskCount),
            singleGroup,
            scanBytes);
      }
    }
  }

  /**
   * Returns {@code select}, and the same with the join runs of each range count that is not
   * excessive.
   */
  private List<Operation.Select> listJoinRunVariants(Operation.Select select, long taskCount) {
    List<Operation.Select> variants = new ArrayList<>(List.of(select));
    long maxRangeCount =
        Math.clamp(select.prefixEdgeCount() / MIN_JOINING_RANGE_RECORDS, 2, MAX_BITMAP_RANGE_COUNT);
    for (int rangeCount = 2; taskCount > 1 && rangeCount <= maxRangeCount; rangeCount += 2) {
      RangeModel ranges =
          new RangeModel(
              (double) select.prefixEdgeCount(),
              singleGroup.domain(),
              (double) taskCount,
              true,
              select.prefixEdgeCount() >= Pass.DEFAULT_MIN_PARALLEL_RECORDS
                  && Math.min(limits.getWorkerSlotCount(), limits.slotCount() / rangeCount) > 1);
      if (rangeCount > MAX_JOINING_RANGE_COUNT && !ranges.joinsInBitmap()) {
        break;
      }
      Operation.Select variant =
          select.withJoinRuns(
              Arrays.stream(ranges.estimateStarts(rangeCount))
                  .mapToObj(end -> end / taskCount)
                  .toList(),
              JoinOrder.getMinTiledSize(singleGroup.domain(), taskCount));
      if (rangeCount == 2 || taskCount * variant.countJoinRunEdges() <= recordCount) {
        variants.add(variant);
      }
    }
    return variants;
  }

  private void addGroupedPasses(List<Pass> passes, long scanBytes, long taskCount) {
    addScanningPasses(passes, scanBytes, taskCount, singleGroup, true);
    for (int groupCount = 4;
        groupCount <= VertexGroups.MAX_GROUP_COUNT
            && MIN_PARTITION_RECORDS * groupCount * groupCount / 2 <= recordCount;
        groupCount *= 2) {
      addScanningPasses(passes, scanBytes, taskCount, singleGroup.withGroupCount(groupCount), true);
      addScanningPasses(
          passes, scanBytes, taskCount, singleGroup.withGroupCount(groupCount), false);
    }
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
                recordCount
                    / Math.clamp(
                        cap.storedRecords(), MIN_CAPPED_TASK_RECORDS, MIN_MAP_TASK_RECORDS));
        count > minCount;
        count = halveTaskCount(count)) {
      taskCounts.add(count);
    }
    return taskCounts;
  }

  /** Keeps a multiple of the worker count, so that each task can read a single worker's blocks. */
  private long halveTaskCount(long taskCount) {
    long workerCount = limits.workerCount();
    return taskCount > workerCount
        ? workerCount * Math.max(1, taskCount / workerCount / 2)
        : taskCount / 2;
  }

  /** Adds the passes whose map tasks each have a worker to themselves. */
  private void addSplitScanningPasses(
      List<Pass> passes, Scope.Contraction contraction, int minWaveCount) {
    long taskCount =
        Math.max(
                minWaveCount,
                Math.ceilDiv(Math.ceilDiv(recordCount, 2 * loadLimit), limits.workerCount()))
            * limits.workerCount();
    long memoryBytes = limits.taskMemoryBytes() - contraction.getExtraBytes();
    if (recordCount / taskCount >= MIN_CAPPED_TASK_RECORDS * limits.getWorkerSlotCount()) {
      sizer
          .sizeSplitScan(
              singleGroup, contraction, Math.ceilDiv(recordCount, taskCount), memoryBytes)
          .map(scan -> Stage.createSplitMap(scan, singleGroup, recordCount, taskCount))
          .ifPresent(map -> addReduceStages(passes, map, singleGroup, memoryBytes));
    }
  }

  private void addScanningPasses(
      List<Pass> passes, long scanBytes, long taskCount, VertexGroups groups, boolean pruned) {
    Operation.Scan scan =
        sizer.sizeScan(
            singleGroup,
            Math.ceilDiv(recordCount, taskCount),
            scanBytes,
            pruned,
            groups.groupCount() > 1);
    addReduceStages(
        passes, Stage.createMap(scan, groups, recordCount, taskCount), groups, scanBytes);
  }

  private void addReduceStages(List<Pass> passes, Stage map, VertexGroups groups, long scanBytes) {
    if (map.isLast()) {
      passes.add(createPass(List.of(map)));
      return;
    }
    if (!fitsDriver(map)) {
      return;
    }
    for (long load : listDistinct(Math.max(minLoad, MIN_MAP_TASK_RECORDS), loadLimit)) {
      Stage reduce =
          map.operation() instanceof Operation.Scan scan && !scan.pruned()
              ? planScan(map, groups, load, scanBytes)
              : planMerge(map, groups, load);
      if (groups.groupCount() == 1
          && reduce.operation() instanceof Operation.Merge merge
          && (merge.merger().pageRows() < CostModel.MIN_EFFICIENT_PAGE_ROWS
              || map.runCount() > NetworkModel.CONNECTED_PEER_COUNT)) {
        // Two levels of merging have far larger pages, and fewer peers per task, than one.
        long fanIn = (long) Math.ceil(Math.sqrt((double) map.runCount()));
        Stage narrow = map.createNext(sizer.sizeMerge(fanIn, map.getReadRecords()), groups, load);
        if (fitsDriver(narrow)) {
          addMergeRounds(passes, new ArrayList<>(List.of(map, narrow)), load, 1);
        }
      }
      if (fitsDriver(reduce)) {
        for (int divisor = Math.min(2, groups.groupCount());
            divisor <= groups.groupCount();
            divisor *= 2) {
          addMergeRounds(passes, new ArrayList<>(List.of(map, reduce)), load, divisor);
        }
      }
    }
  }

  /** Completes {@code stages} with merges that each divide the group count by {@code divisor}. */
  private void addMergeRounds(List<Pass> passes, List<Stage> stages, long load, int divisor) {
    while (!stages.getLast().isLast() && stages.size() < MAX_STAGE_COUNT) {
      Stage previous = stages.getLast();
      int groupCount =
          previous.getReadRecords() <= load
              ? 1
              : Math.max(1, previous.groups().groupCount() / divisor);
      stages.add(planMerge(previous, singleGroup.withGroupCount(groupCount), load));
    }
    if (stages.getLast().isLast()) {
      passes.add(createPass(stages));
    }
  }

  private Pass createPass(List<Stage> stages) {
    return new Pass(
        scope,
        null,
        recordCount,
        stages,
        sizer.getMaxPageRows(),
        1,
        Pass.DEFAULT_MIN_PARALLEL_RECORDS,
        0);
  }

  private Stage planMerge(Stage previous, VertexGroups groups, long load) {
    return previous.createNext(
        sizer.sizeMerge(previous.partitionRunCount(), previous.getReadRecords()), groups, load);
  }

  /** Plans reduce tasks for unsorted partitions. Each must write a single forest. */
  private Stage planScan(Stage previous, VertexGroups groups, long load, long scanBytes) {
    Operation.Scan scan =
        sizer.sizeScan(groups, Math.min(load, recordCount), scanBytes, true, false);
    return previous.createNext(
        scan, groups, scan.carriesForest(groups) ? load : scan.chunkCapacity());
  }

  private boolean fitsDriver(Stage stage) {
    double runsPerTask =
        stage.operation() instanceof Operation.Select select
            ? RUNS_PER_QUANTILE * QuantileCollector.getMaxCount(select.getMaxEdgeCount())
            : RUNS_PER_TASK;
    return stage.runCount() <= runLimit && (double) stage.taskCount() * runsPerTask <= runLimit;
  }
}
