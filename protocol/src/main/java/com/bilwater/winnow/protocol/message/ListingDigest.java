package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.job.FileSelection;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the parts that a driver found on the workers' disks, or the snapshot that it found in
 * a table.
 *
 * @param sha256 covers the path and size of every part
 * @param unprovenWorkerIds the workers that may have, or have had, further parts
 * @param skippedWorkerIds all workers whose parts were not listed, or whose copies were not
 *     compared
 * @param removalsReported whether the catalog names the removed workers; false before release 3.0.0
 * @param checksumsByHolderId a checksum of the list of each worker that has parts; empty before
 *     release 4.0.0
 * @param snapshotId null unless the input is a table
 * @param markerFingerprints identify the export if its job waits for it without a seal
 * @param schemaLogged whether {@code snapshotId} also determines the schema; false before release
 *     5.0.0
 */
public record ListingDigest(
    String sha256,
    Set<String> unprovenWorkerIds,
    Set<String> skippedWorkerIds,
    boolean removalsReported,
    Map<String, Integer> checksumsByHolderId,
    @Nullable String snapshotId,
    Set<Long> markerFingerprints,
    boolean schemaLogged) {
  private static final int MAX_NAMED_WORKERS = 8;

  /** Creates the digest of parts on the workers' disks. */
  public ListingDigest(
      String sha256,
      Set<String> unprovenWorkerIds,
      Set<String> skippedWorkerIds,
      boolean removalsReported,
      Map<String, Integer> checksumsByHolderId) {
    this(
        sha256,
        unprovenWorkerIds,
        skippedWorkerIds,
        removalsReported,
        checksumsByHolderId,
        null,
        Set.of(),
        false);
  }

  public static ListingDigest ofSnapshot(String snapshotId) {
    return new ListingDigest("", Set.of(), Set.of(), false, Map.of(), snapshotId, Set.of(), true);
  }

  /** Returns {@code selection} at the logged snapshot. */
  public FileSelection applySnapshot(FileSelection selection) {
    return selection.withSnapshot(snapshotId, schemaLogged);
  }

  public ListingDigest withMarkers(Set<Long> fingerprints) {
    return new ListingDigest(
        sha256,
        unprovenWorkerIds,
        skippedWorkerIds,
        removalsReported,
        checksumsByHolderId,
        snapshotId,
        fingerprints,
        schemaLogged);
  }

  /** Returns the first few of {@code workerIds}, for a message. */
  public static String formatWorkerIds(Set<String> workerIds) {
    return String.join(", ", workerIds.stream().limit(MAX_NAMED_WORKERS).toList())
        + (workerIds.size() > MAX_NAMED_WORKERS ? ", ..." : "");
  }

  /** Returns the message of the job event that records the skipped workers. */
  public String describeSkippedWorkers(String location) {
    return "%s is loaded without %d of the workers (%s), %s"
        .formatted(
            location,
            skippedWorkerIds.size(),
            formatWorkerIds(skippedWorkerIds),
            unprovenWorkerIds.isEmpty()
                ? "which were removed, or have no other parts according to a seal or an earlier"
                    + " listing"
                : "and is accepted without them only if it has exactly min_records records");
  }
}
