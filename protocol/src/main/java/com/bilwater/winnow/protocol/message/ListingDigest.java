package com.bilwater.winnow.protocol.message;

import java.util.Set;

/**
 * Identifies the parts that a driver found on the workers' disks.
 *
 * @param sha256 covers the path and size of every part
 * @param unprovenWorkerIds the skipped workers that may hold further parts
 * @param skippedWorkerIds all workers whose parts were not listed, or whose copies were not
 *     compared
 * @param removalsReported whether the catalog names the removed workers; false before release 3.0.0
 */
public record ListingDigest(
    String sha256,
    Set<String> unprovenWorkerIds,
    Set<String> skippedWorkerIds,
    boolean removalsReported) {
  private static final int MAX_NAMED_WORKERS = 8;

  /** Returns the message of the job event that records the skipped workers. */
  public String describeSkippedWorkers(String location) {
    return "%s is loaded without %d of the workers (%s%s), %s"
        .formatted(
            location,
            skippedWorkerIds.size(),
            String.join(", ", skippedWorkerIds.stream().limit(MAX_NAMED_WORKERS).toList()),
            skippedWorkerIds.size() > MAX_NAMED_WORKERS ? ", ..." : "",
            unprovenWorkerIds.isEmpty()
                ? "which were removed or had no other parts in an earlier listing"
                : "and is accepted without them only if it has exactly min_records records");
  }
}
