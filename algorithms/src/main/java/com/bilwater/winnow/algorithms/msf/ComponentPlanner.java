package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Sizes the {@link ComponentTask}s of a job. */
final class ComponentPlanner {
  /** Every task joins all edges, so more tasks than this save too little writing. */
  private static final int MAX_TASK_COUNT = 8;

  /** The last merge runs at the same time, and keeps the other workers. */
  private static final int WORKERS_PER_TASK = 4;

  private static final long MIN_TASK_VERTICES = 32 * 1024;
  private static final long MIN_THREAD_EDGES = 32 * 1024;

  /** The table entries of a larger batch leave the TLB between its lookups and its links. */
  private static final int MAX_BATCH_ROWS = 512;

  /** {@link SortedIds} numbers the ids with 31-bit integers. */
  private static final long MAX_SPARSE_VERTEX_COUNT = 2_140_000_000;

  private static final int MAX_READER_BYTES = 8 << 20;
  private static final long HASH_PURPOSE = -2;

  private final JobSpec spec;
  private final InputStatistics statistics;
  private final ClusterLimits limits;
  private final VertexDomain domain;
  private final long hashKey;
  private final long stateBytes;
  private final int maxThreadCount;
  private final InputScanner scanner;

  /** Creates a planner, or refuses a job whose vertex state does not fit one task. */
  ComponentPlanner(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    this.spec = spec;
    this.statistics = statistics;
    this.limits = limits;
    domain = VertexDomain.create(statistics);
    if (!domain.isDense() && domain.maxVertexCount() > MAX_SPARSE_VERTEX_COUNT) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "Input has up to %d vertices with sparse ids, but the limit of --list-components is %d"
              .formatted(domain.maxVertexCount(), MAX_SPARSE_VERTEX_COUNT));
    }
    hashKey = Hashing.deriveKey(spec.seed(), HASH_PURPOSE);
    stateBytes = ComponentTask.getStateBytes(domain);
    long freeBytes = limits.taskMemoryBytes() - stateBytes;
    if (freeBytes < TaskContext.MIN_READ_BUFFER_BYTES) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          "A task that lists the components of up to %d vertices needs %d bytes, but task_memory is %d bytes"
              .formatted(
                  domain.maxVertexCount(),
                  stateBytes + TaskContext.MIN_READ_BUFFER_BYTES,
                  limits.taskMemoryBytes()));
    }
    long bufferedRecords = limits.getRecordCap(statistics.recordCount()).bufferedRecords();
    // Each reader needs room for two pages, which have at most an eighth of the cap each.
    maxThreadCount =
        Math.clamp(
            Math.min(
                freeBytes / TaskContext.MIN_READ_BUFFER_BYTES,
                bufferedRecords / (4 * EdgeBatch.MAX_CAPACITY)),
            1,
            limits.getWorkerSlotCount());
    int readerBytes =
        Integer.highestOneBit(
            Math.clamp(
                Math.min(freeBytes, statistics.recordCount() * Long.BYTES) / maxThreadCount,
                TaskContext.MIN_READ_BUFFER_BYTES,
                MAX_READER_BYTES));
    long threadRecords = bufferedRecords / 2 / maxThreadCount;
    int batchRows = Math.clamp(threadRecords / 4, 1, MAX_BATCH_ROWS);
    scanner =
        new InputScanner(
            readerBytes, Math.min(readerBytes / 4, threadRecords - batchRows), batchRows);
  }

  ComponentPlanner withLimits(ClusterLimits newLimits) {
    return new ComponentPlanner(spec, statistics, newLimits);
  }

  /** Returns {@code forestPlan} with these tasks in each round, because any may be the last. */
  JobPlan extendPlan(JobPlan forestPlan) {
    long rowCount = domain.maxVertexCount();
    List<RoundBound> rounds =
        forestPlan.rounds().stream()
            .map(
                round ->
                    new RoundBound(
                        round.name(),
                        Math.max(round.taskMemoryBytes(), getTaskBytes(maxThreadCount)),
                        round.taskRecords(),
                        round.shuffleRecords(),
                        round.outputRecords() + rowCount))
            .toList();
    long tableBytes = rowCount * ComponentTask.COLUMNS.size() * Long.BYTES;
    return new JobPlan(
        rounds,
        forestPlan.storedRecords(),
        forestPlan.diskBytes() + 3 * tableBytes,
        forestPlan.resultBytes()
            + rowCount * ComponentTask.COLUMNS.size() * domain.getPackedIdBytes());
  }

  private long getTaskBytes(int threadCount) {
    return stateBytes + TaskSplits.getRequiredBytes(threadCount, scanner.readerBytes());
  }

  /** Returns the tasks that read {@code runs}, whose excluded edges are as in {@code pass}. */
  List<TaskPlan> planTasks(List<Run> runs, PassProgram pass) {
    int taskCount =
        Math.clamp(
            domain.maxVertexCount() / MIN_TASK_VERTICES,
            1,
            Math.clamp(limits.workerCount() / WORKERS_PER_TASK, 2, MAX_TASK_COUNT));
    int threadCount = Math.clamp(Runs.countRecords(runs) / MIN_THREAD_EDGES, 1, maxThreadCount);
    List<TaskPlan> tasks = new ArrayList<>();
    for (int slice = 0; slice < taskCount; slice++) {
      // Otherwise all tasks would read from the same worker at the same time.
      List<Run> rotated = new ArrayList<>(runs);
      Collections.rotate(rotated, slice * runs.size() / taskCount);
      List<Run> inputs = new ArrayList<>();
      ComponentTask task =
          new ComponentTask(
              domain,
              hashKey,
              scanner,
              TaskSplits.appendSplits(rotated, threadCount, inputs),
              runs.getFirst().stage() > 0 || statistics.schema().weighted(),
              pass.getWeightRange(),
              pass.getExcludedKey(),
              slice,
              taskCount);
      tasks.add(
          new TaskPlan(
              RecordCodec.encode(ForestJobTask.class, task),
              inputs,
              getTaskBytes(threadCount),
              threadCount * scanner.getBufferedRecords(),
              threadCount));
    }
    return tasks;
  }
}
