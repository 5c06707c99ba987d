package com.bilwater.winnow.algorithms.kmeans.planning;

import com.bilwater.winnow.algorithms.kmeans.search.FloatCenters;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.NetworkModel;

/**
 * Chooses the numbers of tasks and threads from rough times. A stage has at most a few tasks per
 * worker, so a shuffle is bounded whatever the row count and the cores of a worker are.
 */
public class CostModel {
  /** The requests for each of the blocks that the input-fraction cap scatters. */
  private static final double REQUESTS_PER_BLOCK = 2.5;

  private static final double MIN_THREAD_NANOS = 8e6;

  /** The time of a round's map tasks for which one reducer merges their totals. */
  private static final double MAP_NANOS_PER_REDUCER = 2e9;

  /** The time to fetch and merge one value of the totals. */
  private static final double MERGED_VALUE_NANOS = 55;

  /** The time that a second reducer adds, besides its connections. */
  private static final double REDUCER_OVERHEAD_NANOS = 1e8;

  /** Reclustering takes about as long as this many searches per candidate. */
  private static final double RECLUSTER_SEARCH_COUNT = 4;

  /** Reclustering in every map task takes cores from other jobs, so it counts this many times. */
  private static final double REPEATED_RECLUSTER_FACTOR = 4;

  /** One job's wait for a second costs a night as much as 32 CPU-seconds. */
  private static final double RECLUSTER_FACTOR_PER_TASK = 1.0 / 32;

  /** The time of a search in a k-d tree during reclustering. */
  private static final double TREE_SEARCH_NANOS = 1500;

  private static final int MAX_SHUFFLE_RUN_COUNT = 32_768;

  /**
   * With this many tasks per worker, a slow or missing worker prolongs a scan by about a quarter.
   */
  private static final int MAX_WAVE_COUNT = 4;

  /** Leaves room for several reducers within {@link #MAX_SHUFFLE_RUN_COUNT}. */
  private static final int MAX_WAVE_TASK_COUNT = 1024;

  private static final double MIN_WAVE_NANOS = 5e8;

  /** The share of a scan's time that dispatching and merging its further tasks may add. */
  private static final double MAX_WAVE_OVERHEAD_SHARE = 0.03;

  private final Schedule schedule;
  private final ClusterLimits limits;
  private final NetworkModel network;

  public CostModel(Schedule schedule, ClusterLimits limits) {
    this.schedule = schedule;
    this.limits = limits;
    network = limits.getNetworkModel();
  }

  /**
   * Returns the map task count for a round in which each task writes {@code outputCount} records.
   * Rounds with similar estimates share one count, so that a task reads the same blocks in each of
   * them and can reuse its connections.
   */
  public int countMapTasks(int searchedCount, int outputCount) {
    int centerCount = schedule.parameters().centerCount();
    int count = estimateMapTasks(searchedCount, outputCount);
    int sharedCount = estimateMapTasks(centerCount, centerCount);
    return count < 2 * sharedCount && sharedCount < 2 * count ? sharedCount : count;
  }

  private int estimateMapTasks(int searchedCount, int outputCount) {
    // Merging a task's wide totals can take longer than dispatching it.
    return balanceMapTasks(
        searchedCount,
        outputCount,
        schedule.isDense()
            ? estimateMergeNanos(schedule.getFormat(Phase.LLOYD, 1), outputCount)
                / Math.max(1, estimateScanNanos(searchedCount) / MAP_NANOS_PER_REDUCER)
            : 0);
  }

  /** Returns the map task count of a survey, whose only reducer merges the cells of every task. */
  public int countSurveyTasks(int siteCount, int cellCount) {
    return balanceMapTasks(
        siteCount,
        cellCount,
        estimateMergeNanos(schedule.getFormat(Phase.SURVEY, 1), cellCount)
            / limits.getWorkerSlotCount());
  }

  /** Returns the map task count if each task prolongs the reduce stage by {@code mergeNanos}. */
  private int balanceMapTasks(int searchedCount, int outputCount, double mergeNanos) {
    double nanos = estimateScanNanos(searchedCount);
    // The reducers connect to the worker of each task, in some of the rounds.
    double overheadNanos =
        network.estimateDispatchNanos(1) + network.estimateHandshakeNanos(0.5) + mergeNanos;
    // Fewer tasks than workers must read most of their rows from other machines.
    double remoteNanos =
        2
            * network.estimateTransferNanos(
                (double) schedule.rowCount()
                    * schedule.space().getInputColumnCount()
                    * Double.BYTES);
    double balancedCount =
        Math.sqrt((nanos / limits.getWorkerSlotCount() + remoteNanos) / overheadNanos);
    long taskCount = (long) Math.min(balancedCount, countMapThreads(searchedCount, outputCount));
    if (taskCount > 1 && 2 * taskCount > limits.workerCount()) {
      taskCount = limits.workerCount();
    }
    return Math.clamp(Math.min(taskCount, schedule.rowCount()), 1, limits.workerCount());
  }

  /**
   * Returns into how many tasks to cut each of {@code taskCount} that assign rows to {@code
   * cellCount} cells. Other workers can then take those that a slow worker has not started.
   */
  public int countWaves(Phase phase, int index, int cellCount, int taskCount, int splitCount) {
    if (taskCount < Math.max(2, limits.workerCount())) {
      return 1;
    }
    double taskNanos =
        estimateScanNanos(cellCount)
            / schedule.getMaxRowStride(phase, index)
            / ((double) taskCount * splitCount);
    double overheadNanos =
        network.estimateDispatchNanos(taskCount)
            + estimateMergeNanos(schedule.getFormat(phase, 1), (long) taskCount * cellCount)
                / countReducers(phase, cellCount, taskCount);
    return Math.clamp(
        (long)
            Math.min(
                taskNanos / MIN_WAVE_NANOS,
                1 + MAX_WAVE_OVERHEAD_SHARE * taskNanos / overheadNanos),
        1,
        Math.clamp(MAX_WAVE_TASK_COUNT / taskCount, 1, MAX_WAVE_COUNT));
  }

  /** Returns how many threads of each of {@code taskCount} map tasks have enough work. */
  public int countMapSplits(int searchedCount, int outputCount, int taskCount) {
    return limitThreads(countMapThreads(searchedCount, outputCount) / taskCount);
  }

  private double countMapThreads(int searchedCount, int outputCount) {
    return Math.min(
        estimateScanNanos(searchedCount) / MIN_THREAD_NANOS,
        (double) schedule.rowCount() / (2.0 * outputCount));
  }

  /**
   * Returns the reducer count for {@code cellCount} totals from each of {@code taskCount} tasks.
   */
  public int countReducers(Phase phase, int cellCount, int taskCount) {
    // Every reducer connects to every worker, so each needs at least that much merging to do.
    double reducerNanos = REDUCER_OVERHEAD_NANOS + network.estimateHandshakeNanos(taskCount);
    double mergeNanos =
        estimateMergeNanos(
            schedule.getFormat(phase, 1), schedule.getMaxShuffledCount(cellCount, taskCount));
    // After several reducers, every map task of the next round repeats the reclustering, which
    // those of a survey cannot.
    if (phase == Phase.WEIGH
        && (schedule.sites() != null || isOneWeighingReducerCheaper(cellCount, taskCount))) {
      return 1;
    }
    int maxCount =
        Math.min(Math.min(cellCount, limits.workerCount()), MAX_SHUFFLE_RUN_COUNT / taskCount);
    return Math.clamp(
        (long) (mergeNanos / limits.getWorkerSlotCount() / reducerNanos), 1, Math.max(1, maxCount));
  }

  private boolean isOneWeighingReducerCheaper(int cellCount, int taskCount) {
    // A sampled row adds at most one cell to its task's totals.
    long shuffledCount =
        Math.min(
            schedule.getMaxShuffledCount(cellCount, taskCount),
            schedule.rowCount() / schedule.getMaxRowStride(Phase.WEIGH, 0));
    return estimateMergeNanos(schedule.getFormat(Phase.WEIGH, 1), shuffledCount)
        < (REPEATED_RECLUSTER_FACTOR + taskCount * RECLUSTER_FACTOR_PER_TASK)
            * estimateReclusterNanos();
  }

  /** Returns how many threads have enough work in a reducer of {@code partitionSize} cells. */
  public int countReduceSplits(CellTotals.Format format, int partitionSize, int taskCount) {
    double nanos =
        estimateMergeNanos(format, schedule.getMaxShuffledCount(partitionSize, taskCount));
    return limitThreads(Math.min(taskCount, nanos / MIN_THREAD_NANOS));
  }

  public int countReclusterThreads() {
    return limitThreads(estimateReclusterNanos() / MIN_THREAD_NANOS);
  }

  private int limitThreads(double threadCount) {
    return Math.clamp(Math.round(threadCount), 1, limits.getWorkerSlotCount());
  }

  private double estimateReclusterNanos() {
    int candidateCount = schedule.maxCandidateCount();
    return RECLUSTER_SEARCH_COUNT
        * candidateCount
        * (schedule.isDense() ? estimateRowNanos(candidateCount) : TREE_SEARCH_NANOS);
  }

  private static double estimateMergeNanos(CellTotals.Format format, long cellCount) {
    return MERGED_VALUE_NANOS
        * (double) cellCount
        * format.getCellRecordCount()
        * format.getColumnCount();
  }

  private double estimateScanNanos(int searchedCount) {
    double rowCount = (double) schedule.rowCount();
    double blockCount = rowCount / (double) limits.getRecordCap(schedule.rowCount()).blockRecords();
    return rowCount * estimateRowNanos(searchedCount)
        + blockCount * REQUESTS_PER_BLOCK * NetworkModel.REQUEST_NANOS;
  }

  /** Returns the time to decode one row, search {@code searchedCount} centers and add it. */
  private double estimateRowNanos(int searchedCount) {
    int dimensionCount = schedule.space().dimensionCount();
    double maxComparedCount =
        schedule.isDense() ? FloatCenters.getMaxCenterCount(dimensionCount) : 400;
    return dimensionCount * (8 + 0.05 * Math.min(searchedCount, maxComparedCount));
  }
}
