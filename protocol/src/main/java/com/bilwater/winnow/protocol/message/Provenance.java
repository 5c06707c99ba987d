package com.bilwater.winnow.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the worker of an attempt keeps for a successor driver.
 *
 * @param identity null if no successor may adopt the attempt's output
 * @param committedStageCount the records of this many leading stages are no longer needed
 * @param maxBufferedRecords the cap's share for the tasks of a machine, which a successor cannot
 *     derive until it has counted the input
 * @param outputCopies the records of tasks that ran on the driver's own machine
 */
public record Provenance(
    @Nullable TaskIdentity identity,
    int committedStageCount,
    long maxBufferedRecords,
    List<PlanRecord> plans,
    List<OutputRecord> outputCopies) {}
