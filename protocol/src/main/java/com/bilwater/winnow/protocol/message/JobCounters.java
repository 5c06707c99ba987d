package com.bilwater.winnow.protocol.message;

/**
 * Totals over all of a job's drivers.
 *
 * @param rerunTaskCount attempts after a task's first that began to run, speculative ones included
 * @param peakHeldRecords the most records that any machine stored and buffered at once
 */
public record JobCounters(
    long taskCount, long rerunTaskCount, long speculativeTaskCount, long peakHeldRecords) {
  public static final JobCounters ZERO = new JobCounters(0, 0, 0, 0);
}
