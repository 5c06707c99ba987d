package com.bilwater.winnow.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * Totals over all of a job's drivers.
 *
 * @param rerunTaskCount attempts after a task's first that began to run, speculative ones included
 * @param peakHeldRecords the most records that any machine stored and buffered at once
 * @param timeline absent from progress reports, and from the jobs of releases before 4.0.0
 */
public record JobCounters(
    long taskCount,
    long rerunTaskCount,
    long speculativeTaskCount,
    long peakHeldRecords,
    @Nullable JobTimeline timeline) {
  public static final JobCounters ZERO = new JobCounters(0, 0, 0, 0, null);

  public JobCounters withTimeline(JobTimeline.Contents contents) {
    return new JobCounters(
        taskCount,
        rerunTaskCount,
        speculativeTaskCount,
        peakHeldRecords,
        contents.encodeTimeline());
  }
}
