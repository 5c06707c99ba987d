package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.server.coordinator.jobs.JobExpiry;
import java.util.function.LongSupplier;

/**
 * Tells the drivers when workers were last returning from a restart of the cluster, so that no
 * accepted job fails for the blocks of a worker that has yet to start.
 *
 * <p>Workers are returning whenever one registers for the first time since the restart, and, within
 * the first hour of a term, for as long as the registration quorum is missing.
 */
final class RestartTracker {
  private final LongSupplier clock;
  private final long quorumDeadlineMillis;
  private int lastMissingCount;
  private long lastReturnMillis = Long.MIN_VALUE;

  RestartTracker(LongSupplier clock) {
    this.clock = clock;
    quorumDeadlineMillis = clock.getAsLong() + JobExpiry.ACCEPTED_NO_WORKER_TIMEOUT_MILLIS;
  }

  void recordMissingWorkers(int missingCount, boolean quorumReached) {
    long nowMillis = clock.getAsLong();
    if (missingCount < lastMissingCount || (!quorumReached && nowMillis < quorumDeadlineMillis)) {
      lastReturnMillis = nowMillis;
    }
    lastMissingCount = missingCount;
  }

  /** Returns the time since workers were last returning, or {@link Long#MAX_VALUE}. */
  long getAgeMillis() {
    return lastReturnMillis == Long.MIN_VALUE
        ? Long.MAX_VALUE
        : clock.getAsLong() - lastReturnMillis;
  }
}
