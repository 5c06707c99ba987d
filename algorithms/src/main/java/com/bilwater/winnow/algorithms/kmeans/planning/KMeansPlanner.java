package com.bilwater.winnow.algorithms.kmeans.planning;

import com.bilwater.winnow.algorithms.kmeans.points.CenterRuns;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointReader;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.RowWriter;
import com.bilwater.winnow.algorithms.kmeans.reclustering.Reclustering;
import com.bilwater.winnow.algorithms.kmeans.search.CenterCache;
import com.bilwater.winnow.algorithms.kmeans.search.CenterIndex;
import com.bilwater.winnow.algorithms.kmeans.search.PointTree;
import com.bilwater.winnow.algorithms.kmeans.seeding.DistinctSample;
import com.bilwater.winnow.algorithms.kmeans.sites.Demand;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteCells;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteOutput;
import com.bilwater.winnow.algorithms.kmeans.sites.SitePool;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteRow;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSearch;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSpec;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Lays out a {@link Schedule} on a cluster: task counts, reservations and worst-case bounds.
 *
 * <p>With T map tasks and C candidates, a round shuffles at most min(rows, T x C) points or cells,
 * and T is at most four per worker. No task's memory depends on the row count. A task whose splits
 * would exceed the task memory or the input-fraction cap gets fewer of them.
 */
public final class KMeansPlanner {
  /** Covers the alignment of all allocations of a task. */
  private static final int PADDING_BYTES = 32 * TaskMemory.ALIGNMENT_BYTES;

  /** Bounds the slices of the assignment table, which the result's manifest lists. */
  private static final int MAX_LISTING_TASK_COUNT = 4096;

  private final Schedule schedule;
  private final ClusterLimits limits;
  private final CostModel model;
  private final int dimensionCount;
  private final int centerCount;
  private final int inputColumnCount;

  /** The map tasks of a round; see {@link RoundLayout}. */
  private record MapStage(
      RoundLayout.Tasks tasks, PointReader.Buffers buffers, long optionalBytes, long splitBytes) {}

  public KMeansPlanner(Schedule schedule, ClusterLimits limits) {
    this(schedule, limits, new CostModel(schedule, limits));
  }

  public KMeansPlanner(Schedule schedule, ClusterLimits limits, CostModel model) {
    this.schedule = schedule;
    this.limits = limits;
    this.model = model;
    dimensionCount = schedule.space().dimensionCount();
    centerCount = schedule.parameters().centerCount();
    inputColumnCount = schedule.space().getInputColumnCount();
  }

  /** Returns the rounds, or refuses a job whose tasks exceed the task memory. */
  public List<RoundLayout> planRounds() {
    List<RoundLayout> rounds = new ArrayList<>();
    for (int index = 0; index < schedule.sampleSizes().size(); index++) {
      rounds.add(planSeeding(index));
    }
    boolean reclusters = false;
    if (!rounds.isEmpty()) {
      rounds.add(planAssignment(Phase.WEIGH, 0, false));
      reclusters = rounds.getLast().reduceTasks().taskCount() > 1;
    }
    for (int index = 0; index < schedule.lloydRoundCount(); index++) {
      rounds.add(planAssignment(Phase.LLOYD, index, reclusters));
      reclusters = false;
    }
    for (int index = 0; index < schedule.surveyCount(); index++) {
      rounds.add(planSurvey(Objects.requireNonNull(schedule.sites()), index));
    }
    rounds.add(planAssignment(Phase.MEASURE, 0, reclusters));
    return rounds;
  }

  /**
   * Returns {@code round}, which follows the weighing, with map tasks that recluster if {@code
   * mapsRecluster}. Either way, {@link #planRounds} has checked the memory for reclustering.
   */
  public RoundLayout replanReclustering(RoundLayout round, boolean mapsRecluster) {
    return planAssignment(round.phase(), round.index(), mapsRecluster);
  }

  public Schedule getSchedule() {
    return schedule;
  }

  /** Returns the planner of {@link Schedule#endSeedingEarly}. */
  public KMeansPlanner endSeedingEarly() {
    return new KMeansPlanner(schedule.endSeedingEarly(), limits, model);
  }

  /** Returns bounds that hold for each round, wherever the seeding ends. */
  private List<RoundBound> planBounds() {
    List<RoundBound> bounds = new ArrayList<>();
    planRounds().forEach(round -> bounds.add(round.bound()));
    if (schedule.mayEndSeedingEarly()) {
      List<RoundBound> alternatives = endSeedingEarly().planBounds();
      for (int index = 0; index < alternatives.size(); index++) {
        bounds.set(index, combineBounds(bounds.get(index), alternatives.get(index)));
      }
    }
    // The last round replaces any survey after the first that is not needed.
    for (int index = bounds.size() - schedule.surveyCount(); index < bounds.size(); index++) {
      bounds.set(index, bounds.get(index).includeBound(bounds.getLast()));
    }
    return bounds;
  }

  private static RoundBound combineBounds(RoundBound first, RoundBound second) {
    String name =
        first.name().equals(second.name()) ? first.name() : first.name() + " or " + second.name();
    return new RoundBound(name, 0, 0, 0, 0).includeBound(first).includeBound(second);
  }

  /** Returns the bounds of a job whose string ids have {@code rowIdBytes} in all. */
  public JobPlan planJob(long rowIdBytes) {
    List<RoundBound> bounds = planBounds();
    long maxPointCount = Math.max(schedule.maxCandidateCount(), centerCount);
    long stateRecords = 0;
    for (RoundBound bound : bounds) {
      // Two replicas of the broadcast, and up to three of the output.
      long outputRecords = Math.min(bound.outputRecords(), maxPointCount);
      stateRecords = Math.max(stateRecords, bound.shuffleRecords() + 5 * outputRecords);
    }
    long inputRecords = 2 * schedule.rowCount();
    long listedRecords = schedule.parameters().listAssignments() ? 3 * schedule.rowCount() : 0;
    long valueCount =
        inputRecords * inputColumnCount
            + listedRecords * (1 + KMeansParameters.ASSIGNMENT_VALUES.size())
            + stateRecords * (schedule.getFormat(Phase.WEIGH, 1).getColumnCount() + 1);
    long centerValueCount =
        (long) centerCount * (schedule.getFormat(Phase.WEIGH, 1).getColumnCount() + 1);
    long siteBytes = schedule.sites() == null ? 0 : SiteOutput.boundStoredBytes(schedule.sites());
    // The input has two copies of each id, and the table has three.
    return new JobPlan(
        bounds,
        inputRecords + listedRecords,
        valueCount * Long.BYTES + 5 * (rowIdBytes + siteBytes),
        centerValueCount * Long.BYTES
            + (listedRecords == 0 ? 0 : boundAssignmentBytes())
            + rowIdBytes
            + siteBytes);
  }

  /**
   * Returns the size of the assignment table's bit-packed pages, without the text of string ids.
   * Row numbers are consecutive in each page, so their differences take no bits.
   */
  private long boundAssignmentBytes() {
    long rowCount = schedule.rowCount();
    ColumnType idType = schedule.space().idType();
    int idBytes = idType == ColumnType.STRING ? Short.BYTES : Long.BYTES;
    int rowBytes =
        (idType == null ? 0 : idBytes) + TaskContext.getPackedBytes(centerCount) + Double.BYTES;
    int columnCount = 1 + KMeansParameters.ASSIGNMENT_VALUES.size();
    long pageCount = rowCount / planAssignment(Phase.MEASURE, 0, false).scanBuffers().batchRows();
    // The bound on page headers is loose, so it may not exceed the table's share of diskBytes.
    return Math.min(
        rowCount * rowBytes + pageCount * TaskContext.getMaxPageBytes(0, columnCount),
        rowCount * columnCount * Long.BYTES);
  }

  private RoundLayout planSeeding(int index) {
    int previousCount = schedule.getMaxCandidateCount(index);
    int sampleSize = schedule.getMaxSampleSize(index);
    int taskCount = model.countMapTasks(previousCount, sampleSize);
    long taskRows = Math.ceilDiv(schedule.rowCount(), taskCount);
    MapStage map =
        planMapStage(
            taskCount,
            model.countMapSplits(previousCount, sampleSize, taskCount),
            previousCount,
            DistinctSample.getRequiredBytes(dimensionCount, Math.min(taskRows, sampleSize)),
            0);
    int bufferBytes = getShuffleBufferBytes(dimensionCount + 1, sampleSize, taskCount);
    int capacity = Math.min(schedule.maxCandidateCount(), previousCount + sampleSize);
    long reduceBytes =
        checkBytes(
            getPointBytes(capacity)
                + Math.max(
                    PointTree.getRequiredBytes(capacity),
                    DistinctSample.getRequiredBytes(dimensionCount, sampleSize) + bufferBytes));
    long shuffleRecords = schedule.getMaxShuffledCount(sampleSize, taskCount);
    RoundBound bound =
        new RoundBound(
            "seed " + (index + 1),
            Math.max(map.tasks().memoryBytes(), reduceBytes),
            shuffleRecords,
            shuffleRecords,
            capacity);
    return new RoundLayout(
        Phase.SEED,
        index,
        false,
        map.tasks(),
        map.buffers(),
        map.optionalBytes(),
        map.splitBytes(),
        new RoundLayout.Tasks(1, 1, 1, reduceBytes),
        bufferBytes,
        bound);
  }

  private RoundLayout planSurvey(SiteSpec sites, int index) {
    CellTotals.Format format = schedule.getFormat(Phase.SURVEY, 1);
    int siteCount = sites.getSiteCount();
    int cellCount = sites.getCellCount();
    int taskCount = model.countSurveyTasks(siteCount, cellCount);
    long poolBytes = SitePool.getRequiredBytes(sites) + PADDING_BYTES;
    MapStage map =
        planMapStage(
            taskCount,
            model.countMapSplits(siteCount, cellCount, taskCount),
            siteCount,
            poolBytes + SiteCells.getRequiredBytes(sites),
            format.getRequiredBytes(cellCount));
    int cellRecords = format.getCellRecordCount();
    int bufferBytes =
        getShuffleBufferBytes(format.getColumnCount(), cellCount * cellRecords, taskCount);
    long pointCount = schedule.getMaxShuffledCount(cellCount, 1);
    long sharedBytes = poolBytes + Demand.getRequiredBytes(dimensionCount, pointCount);
    long splitBytes = TaskMemory.alignSize(format.getMergeBytes(cellCount, bufferBytes));
    int splitCount =
        fitSplits(model.countReduceSplits(format, cellCount, taskCount), sharedBytes, splitBytes);
    long searchBytes =
        Math.max(
            SiteSearch.getRequiredBytes(siteCount, pointCount), SiteOutput.getRequiredBytes(sites));
    long reduceBytes = checkBytes(sharedBytes + Math.max(splitCount * splitBytes, searchBytes));
    long shuffleRecords = schedule.getMaxShuffledCount(cellCount, taskCount) * cellRecords;
    RoundBound bound =
        new RoundBound(
            "survey " + (index + 1),
            Math.max(map.tasks().memoryBytes(), reduceBytes),
            shuffleRecords,
            shuffleRecords,
            SiteOutput.countMaxRecords(sites));
    return new RoundLayout(
        Phase.SURVEY,
        index,
        false,
        map.tasks(),
        map.buffers(),
        map.optionalBytes(),
        map.splitBytes(),
        new RoundLayout.Tasks(1, splitCount, splitCount, reduceBytes),
        bufferBytes,
        bound);
  }

  private RoundLayout planAssignment(Phase phase, int index, boolean mapsRecluster) {
    CellTotals.Format format = schedule.getFormat(phase, 1);
    int cellCount = phase == Phase.WEIGH ? schedule.maxCandidateCount() : centerCount;
    int taskCount = model.countMapTasks(cellCount, cellCount);
    int mapSplitCount = model.countMapSplits(cellCount, cellCount, taskCount);
    if (schedule.listsAssignments(phase)) {
      // A task writes one run at a time, so each thread becomes a task.
      taskCount *= Math.clamp(MAX_LISTING_TASK_COUNT / taskCount, 1, mapSplitCount);
      mapSplitCount = 1;
    } else if (!mapsRecluster) {
      taskCount *= model.countWaves(phase, index, cellCount, taskCount, mapSplitCount);
    }
    MapStage map =
        planMapStage(taskCount, mapSplitCount, cellCount, 0, format.getRequiredBytes(cellCount));
    RoundLayout.Tasks mapTasks = mapsRecluster ? addReclustering(map.tasks()) : map.tasks();

    int reducerCount = model.countReducers(phase, cellCount, taskCount);
    int partitionSize = Math.ceilDiv(cellCount, reducerCount);
    int cellRecords = format.getCellRecordCount();
    int bufferBytes =
        getShuffleBufferBytes(format.getColumnCount(), partitionSize * cellRecords, taskCount);
    boolean reducerReclusters = phase == Phase.WEIGH && reducerCount == 1;
    long sharedBytes =
        getPointBytes(cellCount)
            + (reducerReclusters ? PointSet.getRequiredBytes(dimensionCount, centerCount) : 0)
            + (phase == Phase.MEASURE && schedule.sites() != null ? SiteRow.getBufferBytes() : 0);
    long splitBytes = TaskMemory.alignSize(format.getMergeBytes(partitionSize, bufferBytes));
    int splitCount =
        fitSplits(
            model.countReduceSplits(format, partitionSize, taskCount), sharedBytes, splitBytes);
    RoundLayout.Tasks mergeTasks =
        new RoundLayout.Tasks(
            reducerCount, splitCount, splitCount, sharedBytes + splitCount * splitBytes);
    RoundLayout.Tasks reduceTasks = reducerReclusters ? addReclustering(mergeTasks) : mergeTasks;

    long centerRecords = mapsRecluster ? centerCount : 0;
    RoundBound bound =
        new RoundBound(
            getRoundName(phase, index, mapsRecluster, reducerReclusters),
            Math.max(mapTasks.memoryBytes(), reduceTasks.memoryBytes()),
            schedule.getMaxShuffledCount(partitionSize, taskCount) * cellRecords + centerRecords,
            schedule.getMaxShuffledCount(cellCount, taskCount) * cellRecords + centerRecords,
            (reducerReclusters ? centerCount : cellCount)
                + (schedule.listsAssignments(phase) ? schedule.rowCount() : 0));
    return new RoundLayout(
        phase,
        index,
        mapsRecluster,
        mapTasks,
        map.buffers(),
        map.optionalBytes(),
        map.splitBytes(),
        reduceTasks,
        bufferBytes,
        bound);
  }

  private static String getRoundName(
      Phase phase, int index, boolean mapsRecluster, boolean reducerReclusters) {
    String name =
        switch (phase) {
          case WEIGH -> reducerReclusters ? "weigh and recluster" : "weigh";
          case LLOYD -> "lloyd " + (index + 1);
          default -> "measure";
        };
    return mapsRecluster ? "recluster and " + name : name;
  }

  /** Returns {@code tasks} with the threads and the memory that they need to recluster as well. */
  private RoundLayout.Tasks addReclustering(RoundLayout.Tasks tasks) {
    int candidateCount = schedule.maxCandidateCount();
    long requiredBytes =
        checkBytes(
            getPointBytes(candidateCount)
                + Reclustering.getRequiredBytes(dimensionCount, candidateCount, centerCount));
    return new RoundLayout.Tasks(
        tasks.taskCount(),
        tasks.splitCount(),
        Math.max(tasks.threadCount(), model.countReclusterThreads()),
        Math.max(tasks.memoryBytes(), requiredBytes));
  }

  /** Plans map tasks that hold one shared sample, or totals in each split. */
  private MapStage planMapStage(
      int taskCount, int usefulSplitCount, int searchedCount, long sampleBytes, long totalsBytes) {
    long bufferedRecords = limits.getRecordCap(schedule.rowCount()).bufferedRecords();
    // The reader of each split needs two pages, and a quarter of the cap is for prefetching.
    long maxSplitCount = bufferedRecords / 4 / (2L * RecordBatch.getMaxCapacity(inputColumnCount));
    int preferredCount = Math.clamp(maxSplitCount, 1, usefulSplitCount);
    PointReader.Buffers buffers = planScan(taskCount, preferredCount);
    long sharedBytes =
        getPointBytes(searchedCount) + CenterIndex.getRequiredBytes(searchedCount) + sampleBytes;
    long splitBytes =
        TaskMemory.alignSize(buffers.bufferBytes()) + TaskMemory.alignSize(totalsBytes);
    int splitCount = fitSplits(preferredCount, sharedBytes, splitBytes);
    long requiredBytes = sharedBytes + splitCount * splitBytes;
    // The index takes no memory that the other cores of the worker need.
    long availableBytes = Math.min(limits.taskMemoryBytes(), splitCount * limits.slotMemoryBytes());
    long optionalBytes =
        Math.clamp(
            availableBytes - requiredBytes,
            0,
            CenterIndex.getOptionalBytes(
                dimensionCount, searchedCount, schedule.rowCount() / taskCount, splitCount));
    return new MapStage(
        new RoundLayout.Tasks(taskCount, splitCount, splitCount, requiredBytes + optionalBytes),
        buffers,
        optionalBytes,
        splitBytes);
  }

  private PointReader.Buffers planScan(int taskCount, int splitCount) {
    long splitRows = Math.ceilDiv(schedule.rowCount(), (long) taskCount * splitCount);
    long quarterRecords =
        limits.getRecordCap(schedule.rowCount()).bufferedRecords() / 4 / splitCount;
    // Batches take a quarter. A task that need not share its machine has the rest, for fewer
    // requests.
    long quarterCount = 2 * taskCount <= limits.machineCount() ? 3 : 1;
    long prefetchRecords =
        Math.min(quarterRecords * quarterCount, TaskContext.SCAN_BUFFER_BYTES / inputColumnCount);
    int bufferBytes =
        getBufferBytes(inputColumnCount, schedule.rowCount(), Math.min(splitRows, prefetchRecords));
    if (schedule.space().idType() == ColumnType.STRING) {
      // A page with string ids may have the largest size.
      bufferBytes = Math.max(bufferBytes, 2 * TaskContext.MIN_READ_BUFFER_BYTES);
    }
    int maxBatchCount = CenterCache.supportsDimensions(dimensionCount) ? 3 : 2;
    return new PointReader.Buffers(
        bufferBytes,
        prefetchRecords,
        Math.clamp(quarterRecords / maxBatchCount, 1, PointBatch.getMaxRowCount(dimensionCount)));
  }

  private int getShuffleBufferBytes(int columnCount, int runRows, int runCount) {
    return getBufferBytes(columnCount, runRows, (runRows + 16L) * runCount);
  }

  /** Returns a buffer of two pages, or more for {@code totalRows} if the task memory is ample. */
  private int getBufferBytes(int columnCount, long runRows, long totalRows) {
    long preferredBytes =
        Math.min(
            totalRows * columnCount * Long.BYTES,
            Math.min(TaskContext.SCAN_BUFFER_BYTES, limits.taskMemoryBytes() / 16));
    return (int) Math.max(RowWriter.getReadBufferBytes(columnCount, runRows), preferredBytes);
  }

  /** Returns the memory of a task that holds nothing but {@code count} candidates or centers. */
  private long getPointBytes(int count) {
    return CenterRuns.getRequiredBytes(dimensionCount, count) + PADDING_BYTES;
  }

  /** Returns how many of {@code splitCount} splits fit the task memory; at least one must. */
  private int fitSplits(int splitCount, long sharedBytes, long splitBytes) {
    checkBytes(sharedBytes + splitBytes);
    return (int) Math.min(splitCount, (limits.taskMemoryBytes() - sharedBytes) / splitBytes);
  }

  /** Returns {@code requiredBytes}, or refuses the job if they exceed the task memory. */
  private long checkBytes(long requiredBytes) {
    if (requiredBytes > limits.taskMemoryBytes()) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          "A task for k = %d%s in %d dimensions requires at least %d bytes but the task memory is %d bytes"
              .formatted(
                  centerCount,
                  schedule.sites() == null
                      ? ""
                      : " of %d sites".formatted(schedule.sites().getSiteCount()),
                  schedule.space().getColumnCount(),
                  requiredBytes,
                  limits.taskMemoryBytes()));
    }
    return requiredBytes;
  }
}
