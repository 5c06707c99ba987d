package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.RunMerger;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The task count and buffer sizes of a matching job. They fit even if every input record reaches
 * the shuffle, so memory and buffered records are worst-case bounds for any seed and skew.
 *
 * @param stateBytes the vertex state of the task that merges
 * @param threadCount the splits of a map task, and the most threads of a merge
 * @param runCapacity the edges that one split adds to a sorted run
 * @param pageRows the edges of one page of a sorted run
 * @param mergeBytes the memory that merging may use
 * @param mergeRecords the records that merging may buffer
 */
record TaskSizes(
    MatchingGraph graph,
    long stateBytes,
    int mapTaskCount,
    int threadCount,
    ScanBuffer scanBuffer,
    long runCapacity,
    int pageRows,
    int resultPageRows,
    long mergeBytes,
    long mergeRecords) {
  private static final long MIN_TASK_EDGES = 200_000;

  /** Fewer edges per thread are sorted or merged sooner than the threads start. */
  private static final long MIN_THREAD_EDGES = 32_768;

  private static final long PREFERRED_RUN_CAPACITY = 1 << 20;
  private static final int PREFERRED_RUN_COUNT = 256;
  private static final int MIN_RUN_LIMIT = 1024;

  /** Each open run takes heap, and a worker's heap grows with its task memory. */
  private static final long TASK_BYTES_PER_RUN = 42 * 1024;

  private static final int MAX_RUN_LIMIT = 16_384;
  private static final int MAX_PREFETCH_EDGES = 32_768;
  private static final int MIN_EFFICIENT_PAGE_ROWS = 256;

  /**
   * Returns sizes for one map task per worker, with as many threads as fit, or refuses the job.
   *
   * @param shufflesAllEdges whether one round is expected to shuffle the whole input
   */
  static TaskSizes chooseSizes(
      MatchingGraph graph,
      long stateBytes,
      long recordCount,
      ClusterLimits limits,
      boolean shufflesAllEdges) {
    long bufferedRecords = limits.getRecordCap(recordCount).bufferedRecords();
    long memoryBytes = limits.taskMemoryBytes();
    int minTaskCount = countMapTasks(graph, recordCount, limits.workerCount(), bufferedRecords);
    int taskCount =
        Math.max(
            minTaskCount,
            shufflesAllEdges
                ? countTasksForLocalOutput(recordCount, limits)
                : countTasksForFewWindows(recordCount, limits));
    int maxThreadCount =
        Math.clamp(recordCount / taskCount / MIN_TASK_EDGES, 1, limits.getWorkerSlotCount());
    // Within the memory of its own cores, a task leaves the other cores to other jobs.
    long shareBytes =
        limits.slotMemoryBytes() < memoryBytes / maxThreadCount
            ? maxThreadCount * limits.slotMemoryBytes()
            : memoryBytes;
    return fitSizes(
            graph, stateBytes, recordCount, taskCount, maxThreadCount, shareBytes, bufferedRecords)
        .or(
            () ->
                IntStream.iterate(maxThreadCount, count -> count > 0, count -> count / 2)
                    .mapToObj(
                        count ->
                            fitSizes(
                                graph,
                                stateBytes,
                                recordCount,
                                minTaskCount,
                                count,
                                memoryBytes,
                                bufferedRecords))
                    .flatMap(Optional::stream)
                    .findFirst())
        .orElseThrow(() -> createRefusal(graph, stateBytes, recordCount, minTaskCount, limits));
  }

  private static WinnowException createRefusal(
      MatchingGraph graph, long stateBytes, long recordCount, int taskCount, ClusterLimits limits) {
    long memoryBytes = limits.taskMemoryBytes();
    if (fitSizes(
            graph,
            stateBytes,
            recordCount,
            taskCount,
            1,
            memoryBytes,
            RecordCap.UNLIMITED.bufferedRecords())
        .isPresent()) {
      return new WinnowException(
          ErrorCode.INPUT_FRACTION_EXCEEDED,
          "A task may buffer %d records at input fraction %s, too few to merge sorted runs of %d edges"
              .formatted(
                  limits.getRecordCap(recordCount).bufferedRecords(),
                  limits.maxInputFraction(),
                  recordCount));
    }
    return new WinnowException(
        ErrorCode.MEMORY_LIMIT_EXCEEDED,
        "Task memory is %d bytes, but the state of %d vertices takes %d bytes, and the rest cannot sort and merge %d edges"
            .formatted(
                memoryBytes,
                graph.domain().maxVertexCount(),
                Math.max(stateBytes, FilterTask.getMaxFixedBytes(graph, new ScanBuffer(0, 0), 1)),
                recordCount));
  }

  private static int countMapTasks(
      MatchingGraph graph, long recordCount, int workerCount, long bufferedRecords) {
    // Every task loads the matched set, which is costly for sparse ids.
    long minTaskEdges =
        Math.max(MIN_TASK_EDGES, graph.hasDenseIds() ? 0 : graph.domain().maxVertexCount() / 2);
    // Input beyond the input-fraction cap comes from other machines, a few pages at a time.
    return Math.clamp(recordCount / Math.min(minTaskEdges, 4 * bufferedRecords), 1, workerCount);
  }

  /** Returns how many tasks read their input from distant machines in about two round trips. */
  private static int countTasksForFewWindows(long recordCount, ClusterLimits limits) {
    long bufferedRecords = limits.getRecordCap(recordCount).bufferedRecords();
    return limits.machineCount() <= NetworkModel.CONNECTED_PEER_COUNT
        ? 1
        : Math.clamp(recordCount / (2 * bufferedRecords), 1, limits.workerCount());
  }

  /** Returns how many tasks can each store their share of the input on their own machine. */
  private static int countTasksForLocalOutput(long recordCount, ClusterLimits limits) {
    long storedRecords = limits.getRecordCap(recordCount).storedRecords();
    return recordCount <= 2 * storedRecords
        ? 1
        : Math.clamp(recordCount / (storedRecords * 3 / 4), 1, limits.machineCount());
  }

  private static Optional<TaskSizes> fitSizes(
      MatchingGraph graph,
      long stateBytes,
      long recordCount,
      int maxTaskCount,
      int threadCount,
      long memoryBytes,
      long bufferedRecords) {
    int runLimit = Math.clamp(memoryBytes / TASK_BYTES_PER_RUN, MIN_RUN_LIMIT, MAX_RUN_LIMIT);
    int mapTaskCount = Math.min(maxTaskCount, runLimit / 2);
    long splitEdges = Math.max(1, Math.ceilDiv(recordCount, (long) mapTaskCount * threadCount));
    int scanBytes =
        Integer.highestOneBit(
            Math.clamp(
                Math.min(memoryBytes / 16 / threadCount, 32 * splitEdges),
                TaskContext.MIN_READ_BUFFER_BYTES,
                TaskContext.SCAN_BUFFER_BYTES));
    ScanBuffer scanBuffer =
        new ScanBuffer(scanBytes, Math.min(bufferedRecords / 8 / threadCount, scanBytes));
    int resultPageRows = (int) Math.min(bufferedRecords / 16, EdgeBatch.MAX_CAPACITY);

    long fittingEdges =
        Math.min(
                (memoryBytes - FilterTask.getMaxFixedBytes(graph, scanBuffer, threadCount))
                    / EdgeBuffer.getEdgeBytes(graph.getBufferDomain()),
                bufferedRecords
                    - FilterTask.getFixedRecords(scanBuffer, threadCount)
                    - resultPageRows)
            / threadCount;
    long runCapacity =
        Math.min(
            Math.min(splitEdges, fittingEdges),
            Math.max(PREFERRED_RUN_CAPACITY, recordCount / PREFERRED_RUN_COUNT / threadCount));
    if (stateBytes + scanBytes > memoryBytes
        || runCapacity < (threadCount == 1 ? 1 : MIN_THREAD_EDGES)) {
      return Optional.empty();
    }
    long taskRunCount = Math.ceilDiv(splitEdges, runCapacity);
    int fittingTaskCount = (int) (runLimit / taskRunCount);
    if (fittingTaskCount < mapTaskCount) {
      // Each task's last run is incomplete, so slightly fewer tasks may write fewer runs.
      return fittingTaskCount == 0
          ? Optional.empty()
          : fitSizes(
              graph,
              stateBytes,
              recordCount,
              fittingTaskCount,
              threadCount,
              memoryBytes,
              bufferedRecords);
    }
    int runCount = mapTaskCount * (int) taskRunCount;
    long mergeBytes = memoryBytes - stateBytes;
    long mergeRecords = bufferedRecords - resultPageRows;
    TaskSizes sizes =
        new TaskSizes(
                graph,
                stateBytes,
                mapTaskCount,
                threadCount,
                scanBuffer,
                runCapacity,
                0,
                resultPageRows,
                mergeBytes,
                mergeRecords)
            .fitPages(runCount);
    return sizes.pageRows == 0 ? Optional.empty() : Optional.of(sizes);
  }

  /** Returns these sizes with the largest pages for merges of {@code runCount} runs, or with 0. */
  private TaskSizes fitPages(int runCount) {
    int rows = findPageRows(runCount, 2);
    if (rows < MIN_EFFICIENT_PAGE_ROWS) {
      rows = findPageRows(runCount, 1);
    }
    int usefulPages = getMaxPrefetchPages(threadCount * runCapacity, Math.max(1, rows));
    long usefulBytes =
        new WindowMerge(graph, new RunMerger(runCount, rows, usefulPages), threadCount)
            .getRequiredBytes();
    return new TaskSizes(
        graph,
        stateBytes,
        mapTaskCount,
        threadCount,
        scanBuffer,
        runCapacity,
        rows,
        resultPageRows,
        Math.min(mergeBytes, usefulBytes),
        mergeRecords);
  }

  TaskSizes withGraph(MatchingGraph otherGraph) {
    return new TaskSizes(
        otherGraph,
        stateBytes,
        mapTaskCount,
        threadCount,
        scanBuffer,
        runCapacity,
        pageRows,
        resultPageRows,
        mergeBytes,
        mergeRecords);
  }

  private int findPageRows(int runCount, int prefetchPages) {
    return (int)
        BinarySearch.findLargest(
            Math.min(resultPageRows, runCapacity),
            rows ->
                fitsLimits(
                    new WindowMerge(graph, new RunMerger(runCount, (int) rows, prefetchPages), 1)));
  }

  /** Returns these sizes with the larger pages that a {@link TwoLevelMergeProgram} can merge. */
  TaskSizes fitTwoLevelPages(long recordCount) {
    int runCount = (int) countRuns((double) recordCount);
    return fitPages(Math.min(runCount, TwoLevelMergeProgram.getGroupSize(runCount)));
  }

  private double countRuns(double edgeCount) {
    return mapTaskCount * Math.ceil(edgeCount / getSplitCount() / runCapacity);
  }

  private static int getMaxPrefetchPages(long runEdges, int pageRows) {
    return Math.ceilDiv(Math.clamp(runEdges, 1, MAX_PREFETCH_EDGES), pageRows);
  }

  private boolean fitsLimits(WindowMerge merge) {
    return merge.getRequiredBytes() <= mergeBytes && merge.getBufferedRecords() <= mergeRecords;
  }

  int getSplitCount() {
    return mapTaskCount * threadCount;
  }

  /** Divides {@code input} among the map tasks. Without any input there is one task. */
  List<TaskPlan> planMapTasks(
      List<Run> input, BiFunction<TaskSplits, List<Run>, TaskPlan> planTask) {
    List<TaskPlan> tasks = new ArrayList<>();
    for (List<Run> share : Runs.splitEvenly(input, input.isEmpty() ? 1 : mapTaskCount)) {
      List<Run> runs = new ArrayList<>();
      TaskSplits splits = TaskSplits.appendSplits(share, input.isEmpty() ? 1 : threadCount, runs);
      tasks.add(planTask.apply(splits, runs));
    }
    return tasks;
  }

  List<TaskPlan> planFilterTasks(
      List<Run> input,
      EdgeWindow window,
      long matchedCount,
      int vertexPartitionCount,
      @Nullable EdgeRecount recount) {
    return planMapTasks(
        input,
        (splits, runs) ->
            new FilterTask(
                    graph,
                    window,
                    matchedCount,
                    vertexPartitionCount,
                    scanBuffer,
                    runCapacity,
                    pageRows,
                    splits,
                    recount)
                .createPlan(runs));
  }

  boolean hasSmallPages() {
    return pageRows < MIN_EFFICIENT_PAGE_ROWS;
  }

  /** Returns about how many requests a merge of {@code edgeCount} edges makes. */
  double estimateFetchCount(double edgeCount) {
    long mergeEdges =
        Math.min(mergeRecords, mergeBytes / EdgeBuffer.getEdgeBytes(graph.getBufferDomain()));
    return edgeCount
        / Math.clamp(mergeEdges / (3 * countRuns(edgeCount) + 1), pageRows, MAX_PREFETCH_EDGES);
  }

  static long countLongestRun(List<Run> runs) {
    return runs.stream().mapToLong(Run::recordCount).max().orElse(1);
  }

  WindowMerge createMerge(List<Run> runs) {
    return createMerge(runs, countLongestRun(runs));
  }

  /**
   * Returns the merge with the most useful threads, and then the deepest prefetching, that fits.
   *
   * @param runEdges the edges of the longest run as it was written, which bound its pages
   */
  WindowMerge createMerge(List<Run> runs, long runEdges) {
    int rows = (int) Math.min(pageRows, runEdges);
    int maxPages = getMaxPrefetchPages(runEdges, rows);
    BiFunction<Long, Long, WindowMerge> createCandidate =
        (threads, pages) ->
            new WindowMerge(
                graph, new RunMerger(runs.size(), rows, pages.intValue()), threads.intValue());
    long usefulThreads =
        runs.size() > EdgeBatch.MAX_CAPACITY ? 1 : Runs.countRecords(runs) / MIN_THREAD_EDGES;
    long threads =
        Math.max(
            1,
            BinarySearch.findLargest(
                Math.min(threadCount, usefulThreads),
                count -> fitsLimits(createCandidate.apply(count, Math.min(2L, maxPages)))));
    return createCandidate.apply(
        threads,
        BinarySearch.findLargest(
            maxPages, pages -> fitsLimits(createCandidate.apply(threads, pages))));
  }

  long getMaxTaskBytes() {
    return Math.max(
        FilterTask.getMaxFixedBytes(graph, scanBuffer, threadCount)
            + threadCount * runCapacity * EdgeBuffer.getEdgeBytes(graph.getBufferDomain()),
        stateBytes + Math.max(scanBuffer.byteCount(), mergeBytes));
  }
}
