package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.protocol.api.RerunCauses;
import org.jspecify.annotations.Nullable;

/**
 * Totals over all of a job's drivers.
 *
 * @param rerunTaskCount attempts after a task's first that began to run, speculative ones included
 * @param peakHeldRecords the most records that any machine stored and buffered at once
 * @param timeline absent from progress reports, and from the jobs of releases before 4.0.0
 * @param lostOutputTaskCount see {@link RerunCauses#lostOutput}
 * @param discardedTaskCount see {@link RerunCauses#driverChange}
 * @param adoptedTaskCount the tasks that drivers took over from their predecessors
 */
public record JobCounters(
    long taskCount,
    long rerunTaskCount,
    long speculativeTaskCount,
    long peakHeldRecords,
    @Nullable JobTimeline timeline,
    long lostOutputTaskCount,
    long discardedTaskCount,
    long adoptedTaskCount) {
  public static final JobCounters ZERO = new JobCounters(0, 0, 0, 0, null, 0, 0, 0);

  public RerunCauses getRerunCauses() {
    return new RerunCauses(
        rerunTaskCount - speculativeTaskCount - lostOutputTaskCount - discardedTaskCount,
        lostOutputTaskCount,
        speculativeTaskCount,
        discardedTaskCount);
  }

  public JobCounters withTimeline(JobTimeline.Contents contents) {
    return new JobCounters(
        taskCount,
        rerunTaskCount,
        speculativeTaskCount,
        peakHeldRecords,
        contents.encodeTimeline(),
        lostOutputTaskCount,
        discardedTaskCount,
        adoptedTaskCount);
  }
}
