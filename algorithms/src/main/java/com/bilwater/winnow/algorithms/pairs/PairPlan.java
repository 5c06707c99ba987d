package com.bilwater.winnow.algorithms.pairs;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.RunMerger;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of the round that combines pairs. Their sizes hold for any distribution of the rows
 * over pairs. Pairs are partitioned by a seeded hash, at a mean of half the load limit.
 */
record PairPlan(int mapTaskCount, SortTask sort, CombineTask combine, long recordCount) {
  static final String ROUND_NAME = "combine pairs";

  private static final long HASH_PURPOSE = -3;
  private static final long MIN_TASK_ROWS = 200_000;

  /** A larger chunk sorts more slowly, so only the limits on runs call for one. */
  private static final long PREFERRED_CHUNK_ROWS = 1 << 21;

  private static final int MAX_BUFFERED_WEIGHTS = 4096;

  /** Each open run takes heap, and a worker's heap grows with its task memory. */
  private static final long TASK_BYTES_PER_MERGED_RUN = 42 * 1024;

  /** Returns the plan, or refuses the job. */
  static PairPlan createPlan(
      JobSpec spec, PairOptions options, InputStatistics statistics, ClusterLimits limits) {
    long recordCount = statistics.recordCount();
    Sizer sizer =
        new Sizer(
            new PairOrder(Hashing.deriveKey(spec.seed(), HASH_PURPOSE)),
            options,
            WeightRange.parseParameters(spec.parameters())
                .includeRoundedLimits(statistics.schema()),
            statistics,
            limits);
    long bufferedRecords = limits.getRecordCap(recordCount).bufferedRecords();
    Optional<PairPlan> plan = sizer.findPlan(bufferedRecords);
    if (plan.isPresent()) {
      return plan.get();
    }
    String option = "--pair-weight and --direction-weight";
    throw sizer.findPlan(RecordCap.UNLIMITED.bufferedRecords()).isPresent()
        ? new WinnowException(
            ErrorCode.INPUT_FRACTION_EXCEEDED,
            "A task may buffer %d records at input fraction %s, too few to sort %d rows for %s"
                .formatted(bufferedRecords, limits.maxInputFraction(), recordCount, option))
        : new WinnowException(
            ErrorCode.MEMORY_LIMIT_EXCEEDED,
            "Task memory is %d bytes, too few to sort %d rows for %s"
                .formatted(limits.taskMemoryBytes(), recordCount, option));
  }

  private record Sizer(
      PairOrder order,
      PairOptions options,
      WeightRange weightRange,
      InputStatistics statistics,
      ClusterLimits limits) {
    /** Prefers many tasks within the memory of one core. */
    Optional<PairPlan> findPlan(long bufferedRecords) {
      int maxTaskCount =
          Math.clamp(statistics.recordCount() / MIN_TASK_ROWS, 1, limits.slotCount());
      long slotBytes = Math.min(limits.slotMemoryBytes(), limits.taskMemoryBytes());
      for (int taskCount = maxTaskCount; taskCount > 0; taskCount /= 2) {
        for (long memoryBytes : List.of(slotBytes, limits.taskMemoryBytes())) {
          for (long maxChunkRows : List.of(PREFERRED_CHUNK_ROWS, (long) Integer.MAX_VALUE)) {
            PairPlan plan = fitPlan(taskCount, memoryBytes, maxChunkRows, bufferedRecords);
            if (plan != null) {
              return Optional.of(plan);
            }
          }
        }
      }
      return Optional.empty();
    }

    private @Nullable PairPlan fitPlan(
        int taskCount, long memoryBytes, long maxChunkRows, long bufferedRecords) {
      long recordCount = statistics.recordCount();
      long taskRows = Math.ceilDiv(recordCount, taskCount);
      int readerBytes =
          Integer.highestOneBit(
              Math.clamp(
                  memoryBytes / 16,
                  TaskContext.MIN_READ_BUFFER_BYTES,
                  TaskContext.SCAN_BUFFER_BYTES));
      long readerRecords = Math.min(bufferedRecords / 8, readerBytes);
      int batchRows = Math.clamp(bufferedRecords / 16, 1, EdgeBatch.MAX_CAPACITY);
      long chunkRows =
          Math.min(
              Math.min(taskRows, maxChunkRows),
              Math.min(
                  (memoryBytes - readerBytes - TaskMemory.ALIGNMENT_BYTES) / SortTask.ROW_BYTES,
                  bufferedRecords - readerRecords - 2L * batchRows));
      if (chunkRows < 1) {
        return null;
      }
      long chunkCount = taskCount * Math.ceilDiv(taskRows, chunkRows);
      long loadLimit =
          Math.max(
              limits.taskMemoryBytes() / SortTask.ROW_BYTES,
              4 * VertexDomain.create(statistics).maxVertexCount());
      long minPartitionCount =
          recordCount <= loadLimit ? 1 : Math.ceilDiv(2 * recordCount, loadLimit);
      long maxPartitionCount = limits.getMaxStageRunCount() / chunkCount;
      if (chunkCount > Math.clamp(memoryBytes / TASK_BYTES_PER_MERGED_RUN, 1024, 16_384)
          || minPartitionCount > maxPartitionCount) {
        return null;
      }
      int partitionCount = (int) Math.clamp(taskCount, minPartitionCount, maxPartitionCount);
      int weightCount =
          options.pairStatistic() == Statistic.MEDIAN
              ? Math.clamp(bufferedRecords / 16, 2, MAX_BUFFERED_WEIGHTS)
              : 0;
      for (int pageRows = Math.clamp(chunkRows / partitionCount, 1, batchRows);
          pageRows > 0;
          pageRows /= 2) {
        CombineTask combine =
            new CombineTask(
                order,
                options,
                weightRange,
                new RunMerger((int) chunkCount, pageRows, 2),
                weightCount,
                batchRows);
        if (combine.getMemoryBytes() <= memoryBytes
            && combine.getBufferedRecords() <= bufferedRecords) {
          SortTask sort =
              new SortTask(
                  order,
                  readerBytes,
                  readerRecords,
                  batchRows,
                  chunkRows,
                  pageRows,
                  partitionCount);
          return new PairPlan(taskCount, sort, combine, recordCount);
        }
      }
      return null;
    }
  }

  List<TaskPlan> planMapTasks(List<Run> input) {
    return Runs.splitEvenly(input, mapTaskCount).stream().map(sort::createPlan).toList();
  }

  List<TaskPlan> planReduceTasks(List<Run> shuffle) {
    List<TaskPlan> tasks = new ArrayList<>();
    for (List<Run> runs : Runs.groupByPartition(shuffle).values()) {
      RunMerger merger =
          new RunMerger(runs.size(), combine.merger().pageRows(), combine.merger().prefetchPages());
      tasks.add(
          new CombineTask(
                  combine.order(),
                  combine.options(),
                  combine.weightRange(),
                  merger,
                  combine.bufferedWeightCount(),
                  combine.pageRows())
              .createPlan(runs));
    }
    return tasks;
  }

  /** Returns the limits of the later rounds, whose input is the pairs. The rows stay stored too. */
  ClusterLimits reserveStorage(ClusterLimits limits) {
    return limits.withExtraInputCopies(limits.extraInputCopyCount() + 2);
  }

  /** Returns {@code graphPlan} after this round. */
  JobPlan prependRound(JobPlan graphPlan) {
    RoundBound round =
        new RoundBound(
            ROUND_NAME,
            Math.max(sort.getMemoryBytes(), combine.getMemoryBytes()),
            recordCount,
            recordCount,
            recordCount);
    long runCount = (long) combine.merger().runCount() * sort.partitionCount();
    long pageCount =
        recordCount / sort.pageRows()
            + runCount
            + 2 * (recordCount / combine.pageRows() + sort.partitionCount());
    return new JobPlan(
        Stream.concat(Stream.of(round), graphPlan.rounds().stream()).toList(),
        Math.max(5 * recordCount, graphPlan.storedRecords() + 2 * recordCount),
        graphPlan.diskBytes()
            + 3 * recordCount * SortTask.ROW_BYTES
            + pageCount * TaskContext.getMaxPageBytes(0, 3),
        graphPlan.resultBytes());
  }
}
