package com.bilwater.winnow.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * One execution of a task.
 *
 * @param attemptId unique within the job
 * @param label names the round and task in logs
 * @param jobPriority the job's priority; a worker starts attempts with a higher one first
 * @param urgency orders attempts of equal job priority, highest first
 * @param memoryBytes the reservation of a compute task; the worker sizes other work itself
 * @param workBytes an estimate of the input size
 * @param expectedShort whether it runs beside and before long attempts
 * @param bufferedRecords the most capped records that the attempt may hold at once
 * @param prefetchRecords further capped records that the attempt's readers share, as far as its
 *     worker's {@link CapShare} has room
 * @param grant null if the attempt neither writes nor has {@code prefetchRecords}
 * @param provenance null if the task's driver can have no successor
 * @param shareGroupId the {@link JobAssignment#shareGroupId}
 * @param evictable false if the task has already lost a long run to a higher priority
 */
public record Attempt(
    long attemptId,
    String label,
    int jobPriority,
    long urgency,
    long memoryBytes,
    long workBytes,
    boolean expectedShort,
    long bufferedRecords,
    long prefetchRecords,
    int maxThreadCount,
    @Nullable WriteGrant grant,
    TaskWork work,
    @Nullable Provenance provenance,
    long shareGroupId,
    boolean evictable) {
  /** Puts a stage that cannot fill the cluster ahead of every stage that can. */
  public static final long NARROW_STAGE_URGENCY = 1L << 56;

  /** An attempt that has run for less time can always be evicted, because little is lost. */
  public static final long MAX_REPEATED_EVICTION_MILLIS = 2_000;

  /** Creates an attempt without provenance. */
  public Attempt(
      long attemptId,
      String label,
      int jobPriority,
      long urgency,
      long memoryBytes,
      long workBytes,
      boolean expectedShort,
      long bufferedRecords,
      long prefetchRecords,
      int maxThreadCount,
      @Nullable WriteGrant grant,
      TaskWork work) {
    this(
        attemptId,
        label,
        jobPriority,
        urgency,
        memoryBytes,
        workBytes,
        expectedShort,
        bufferedRecords,
        prefetchRecords,
        maxThreadCount,
        grant,
        work,
        null,
        0,
        true);
  }
}
