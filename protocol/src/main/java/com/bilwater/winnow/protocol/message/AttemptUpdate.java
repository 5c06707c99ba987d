package com.bilwater.winnow.protocol.message;

import java.util.List;

/**
 * A driver's answer to an {@link AttemptWait}.
 *
 * @param relocatedRuns the current locations of runs that the attempt reads
 */
public record AttemptUpdate(long attemptId, List<TaskWork.LocatedRun> relocatedRuns) {}
