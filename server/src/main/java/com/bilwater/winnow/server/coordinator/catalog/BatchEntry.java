package com.bilwater.winnow.server.coordinator.catalog;

import java.util.List;

/**
 * What the retained jobs of a batch do not show. A job's name is stored as a 64-bit hash.
 *
 * @param time when a client last started or cancelled the batch, or the entry was created
 * @param unsubmittedNames the declared jobs that have not been submitted
 * @param removedNames the jobs that expired, or were deleted or detached, and were not replaced
 * @param runIds the latest runs, oldest first
 * @param cancelledRunCount the length of the prefix of {@code runIds} that is cancelled
 * @param cancellationIds the latest cancellations, newest first
 */
public record BatchEntry(
    String id,
    LogTime time,
    List<Long> unsubmittedNames,
    List<Long> removedNames,
    List<String> runIds,
    int cancelledRunCount,
    List<Long> cancellationIds) {
  BatchEntry withNames(List<Long> newUnsubmittedNames, List<Long> newRemovedNames) {
    return new BatchEntry(
        id, time, newUnsubmittedNames, newRemovedNames, runIds, cancelledRunCount, cancellationIds);
  }
}
