package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of the tasks that build and use the dictionary of a job's vertex names.
 *
 * @param collidingNames in sorted order; empty unless the job was restarted for them
 * @param inputTypes the column types of the job's input if its blocks hold string ids as text;
 *     otherwise null
 * @param partitionBits the dictionary has 2^{@code partitionBits} partitions
 * @param readerRecords the prefetch limit of a reader, and the limit of a written page
 * @param maxNameCount an upper bound on the distinct names, those of side inputs included
 */
record DictionaryPlan(
    NameHash hash,
    List<CollidingName> collidingNames,
    @Nullable List<ColumnType> inputTypes,
    int mapTaskCount,
    int partitionBits,
    NameTable.Size tableSize,
    int readerBytes,
    long readerRecords,
    long maxNameCount) {
  private static final long MIN_TASK_RECORDS = 100_000;
  private static final int MAX_MAP_TASK_COUNT = 2048;
  private static final int MAX_PARTITION_COUNT = 256;
  private static final int MAX_SHUFFLE_RUN_COUNT = 65_536;
  private static final int TYPICAL_NAME_BYTES = 32;

  /** Returns the plan for an input with string ids, or refuses the job. */
  static DictionaryPlan createPlan(
      NameHash hash,
      List<CollidingName> collidingNames,
      InputStatistics statistics,
      ClusterLimits limits) {
    long edgeCount = statistics.recordCount();
    long sideNameCount = SideNames.countNames(statistics);
    long bindingCount = getBindings(statistics).count() + sideNameCount;
    long nameCount = statistics.maxVertexCount() + sideNameCount;
    long memoryBytes = Math.min(limits.slotMemoryBytes(), limits.taskMemoryBytes());
    int readerBytes =
        Integer.highestOneBit(
            Math.clamp(
                Math.min(memoryBytes / 16, edgeCount * TYPICAL_NAME_BYTES),
                TaskContext.MIN_READ_BUFFER_BYTES,
                TaskContext.SCAN_BUFFER_BYTES));
    NameTable.Size tableSize = NameTable.Size.chooseSize(nameCount, memoryBytes - readerBytes);
    int mapTaskCount =
        Math.clamp(
            bindingCount / (2 * MIN_TASK_RECORDS),
            1,
            Math.min(limits.slotCount(), MAX_MAP_TASK_COUNT));

    long tableCapacity = tableSize.getCapacity(TYPICAL_NAME_BYTES);
    long runsPerPartition = Math.max(mapTaskCount, bindingCount / tableCapacity);
    // A map task gives half of its memory to the partitions, or all of it.
    long maxRegionCount = tableSize.getRequiredBytes() / (2 * NamePartitioner.MIN_REGION_BYTES);
    int partitionCount =
        Math.clamp(
            Math.min(bindingCount / MIN_TASK_RECORDS, MAX_SHUFFLE_RUN_COUNT / runsPerPartition),
            1,
            (int) Math.min(maxRegionCount, Math.min(limits.slotCount(), MAX_PARTITION_COUNT)));
    DictionaryPlan plan =
        new DictionaryPlan(
            hash,
            collidingNames,
            statistics.bindings() == null ? statistics.schema().getTypes() : null,
            mapTaskCount,
            Integer.numberOfTrailingZeros(Integer.highestOneBit(partitionCount)),
            tableSize,
            readerBytes,
            Math.min(limits.getRecordCap(edgeCount).bufferedRecords() / 4, readerBytes),
            nameCount);
    if (plan.getTaskBytes() > limits.taskMemoryBytes()) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          "Task memory is %d bytes, but string vertex ids need at least %d"
              .formatted(limits.taskMemoryBytes(), plan.getTaskBytes()));
    }
    return plan;
  }

  /** Returns the stored names. In an input that is stored as text, every endpoint is one. */
  static InputStatistics.Bindings getBindings(InputStatistics statistics) {
    return Objects.requireNonNullElse(
        statistics.bindings(),
        new InputStatistics.Bindings(2 * statistics.recordCount(), statistics.byteCount()));
  }

  /** Returns the plan of a task that is expected to hold at most {@code nameCount} names. */
  DictionaryPlan limitNames(long nameCount) {
    return new DictionaryPlan(
        hash,
        collidingNames,
        inputTypes,
        mapTaskCount,
        partitionBits,
        tableSize.limitSlots(nameCount),
        readerBytes,
        readerRecords,
        maxNameCount);
  }

  /** Returns the number of map tasks that shuffle {@code nameCount} names of a side input. */
  int countSideTasks(long nameCount) {
    return Math.clamp(nameCount / (2 * MIN_TASK_RECORDS), 1, mapTaskCount);
  }

  long getTaskBytes() {
    return tableSize.getRequiredBytes() + readerBytes;
  }

  TaskPlan planTask(NameTask task, List<Run> inputs) {
    return new TaskPlan(task.encodeArguments(), inputs, getTaskBytes(), 2 * readerRecords, 1);
  }

  /**
   * Reads a range of a task's inputs into {@code batch}, and passes it to {@code visitor}. Returns
   * false as soon as the visitor does.
   */
  boolean scanBatches(
      TaskContext context,
      int fromInput,
      int toInput,
      RecordBatch batch,
      Predicate<RecordBatch> visitor) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    try (RecordReader reader = context.openInputs(fromInput, toInput, readerBytes, readerRecords)) {
      while (reader.readBatch(batch)) {
        if (!visitor.test(batch)) {
          return false;
        }
      }
      return true;
    } finally {
      context.getMemory().releaseTo(allocatedBytes);
    }
  }
}
