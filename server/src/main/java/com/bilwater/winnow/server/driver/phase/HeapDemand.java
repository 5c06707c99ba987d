package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.server.driver.input.WidthPolicy;

/**
 * What is known of a job that its driver's heap grows with. The sizes are measured in
 * journal/heap-account.md.
 *
 * @param columnBytes the {@code ColumnHeap} estimate of all inputs
 * @param manifestBytes the size of the input manifest, if the driver has to read it
 * @param runCount the runs of the largest stage
 */
record HeapDemand(
    long columnBytes,
    long manifestBytes,
    long fileCount,
    long loadTaskCount,
    long slotCount,
    long runCount) {
  private static final long FILE_BYTES = 400;
  private static final long LOAD_TASK_BYTES = 1150;

  /** Workers also keep the blocks and statuses of a task, and each of them hosts drivers alike. */
  private static final long LOAD_TASK_WORKER_BYTES = 1450;

  /** The rest of a run is needed only while its stage is planned, by one driver at a time. */
  private static final long RETAINED_RUN_BYTES = 20;

  private static final long PLANNED_RUN_BYTES = 170;
  private static final long MIN_INPUT_BYTES_PER_RUN = 1024;

  /** The input manifest has the columns twice, and is copied while it is encoded. */
  private static final double COLUMN_FACTOR = 5 / 3.0;

  private static final double MIN_MANIFEST_FACTOR = 2.5;
  private static final long MANIFEST_FACTOR = 6;

  /** Returns this demand with rounds that read {@code inputBytes} under {@code limits}. */
  HeapDemand withRounds(ClusterLimits limits, long inputBytes) {
    long stageRunCount =
        Math.min(
            Math.min(limits.getMaxStageRunCount(), inputBytes / MIN_INPUT_BYTES_PER_RUN),
            limits.slotCount() * Math.max(limits.slotCount(), loadTaskCount));
    return new HeapDemand(
        columnBytes, manifestBytes, fileCount, loadTaskCount, limits.slotCount(), stageRunCount);
  }

  /** Returns what the driver reserves, in a cluster of {@code workerCount}. */
  long getReservedBytes(int workerCount) {
    return (long) (COLUMN_FACTOR * columnBytes)
        + FILE_BYTES * fileCount
        + (LOAD_TASK_BYTES + LOAD_TASK_WORKER_BYTES) * loadTaskCount
        + RETAINED_RUN_BYTES * runCount
        + WidthPolicy.estimateDriverBytes(slotCount, workerCount);
  }

  /** Returns the capacity below which a host would certainly run out of heap. */
  long getMinCapacityBytes() {
    return Math.max(LOAD_TASK_BYTES * loadTaskCount, (long) (MIN_MANIFEST_FACTOR * manifestBytes));
  }

  /** Returns the capacity of a host whose own limits would have allowed such a job. */
  long getPreferredCapacityBytes(int workerCount) {
    return Math.max(
        Math.max(getMinCapacityBytes(), MANIFEST_FACTOR * manifestBytes),
        Math.max(
            PLANNED_RUN_BYTES * runCount, WidthPolicy.estimateDriverBytes(slotCount, workerCount)));
  }
}
