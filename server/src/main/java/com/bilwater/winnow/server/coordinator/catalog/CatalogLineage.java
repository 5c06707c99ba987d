package com.bilwater.winnow.server.coordinator.catalog;

import java.util.List;

/**
 * What keeps a catalog that was rolled back from issuing a job id again.
 *
 * <p>A rollback cannot be recognized from the disks, but it takes a restart of a majority of the
 * coordinators at once. After every such restart, ids therefore continue from the milliseconds
 * since {@code originMillis}. That exceeds every earlier id unless the cluster has averaged over
 * 1,000 submissions per second, or the clock is wrong. The workers' stored ids cover those cases.
 *
 * @param processIds the coordinator processes that most recently served this catalog together
 * @param originMillis the wall-clock time of id 0. It is 0 after a recovery, because the catalog
 *     may have been replaced by one with a later origin. It is {@link #UNKNOWN_ORIGIN_MILLIS} in a
 *     catalog of release 1.0.0.
 * @param skippedIdCount the ids up to the last one that belong to no submission
 */
public record CatalogLineage(List<Long> processIds, long originMillis, long skippedIdCount) {
  /** Precedes every real origin, and does not mean a recovery. */
  static final long UNKNOWN_ORIGIN_MILLIS = 1;

  /** Returns whether an operator has accepted that this catalog may lack earlier jobs. */
  public boolean isRecovered() {
    return originMillis == 0;
  }
}
