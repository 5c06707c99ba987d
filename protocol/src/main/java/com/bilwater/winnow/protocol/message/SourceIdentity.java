package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.input.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The files that a job has listed at one location. A repeated submission is compared with them.
 *
 * @param listings for parts on the workers' disks, one per holder; otherwise exactly one
 * @param uploaded whether the files came from the client
 * @param minCopyCount the number of holders of the part that has the fewest
 * @param skippedWorkerIds the workers that were not listed
 * @param schemaDigest the {@link TableSnapshot#computeSchemaDigest} of the input
 * @param partNameSum for parts on the workers' disks, the sum of the hashes of their names, without
 *     copies, and once more with their sizes and versions if they are distinct; 0 before release
 *     5.0.0
 * @param selectedDigest for a shared or uploaded input with {@code --where} that is no table, the
 *     files of the selected partitions; null otherwise, and before release 5.0.0
 */
public record SourceIdentity(
    List<Listing> listings,
    boolean uploaded,
    int minCopyCount,
    Set<String> skippedWorkerIds,
    long schemaDigest,
    long partNameSum,
    @Nullable FileSetDigest selectedDigest) {
  /** Bounds the {@link Listing#partNameHashes} that the catalog keeps for one input. */
  public static final int MAX_HASHED_PART_COUNT = 8192;

  public SourceIdentity(
      List<Listing> listings, boolean uploaded, int minCopyCount, Set<String> skippedWorkerIds) {
    this(listings, uploaded, minCopyCount, skippedWorkerIds, 0, 0);
  }

  public SourceIdentity(
      List<Listing> listings,
      boolean uploaded,
      int minCopyCount,
      Set<String> skippedWorkerIds,
      long schemaDigest,
      long partNameSum) {
    this(listings, uploaded, minCopyCount, skippedWorkerIds, schemaDigest, partNameSum, null);
  }

  public SourceIdentity withSelectedDigest(FileSetDigest digest) {
    return new SourceIdentity(
        listings, uploaded, minCopyCount, skippedWorkerIds, schemaDigest, partNameSum, digest);
  }

  /**
   * The files on the disk of {@code workerId}, which is empty for a shared or uploaded input.
   *
   * @param paths the input's directory and the targets of its links; empty before release 5.0.0
   * @param partNameHashes of the parts whose first holder is this worker, two per distinct part;
   *     empty if the input has over {@link #MAX_HASHED_PART_COUNT} parts, and before release 5.0.0
   * @param partsByDisk empty before release 5.0.0
   * @param machineId the worker's machine; null before release 5.0.0
   */
  public record Listing(
      String workerId,
      FileSetDigest digest,
      List<String> paths,
      List<Integer> partNameHashes,
      Map<String, DiskParts> partsByDisk,
      @Nullable String machineId) {
    public Listing(
        String workerId, FileSetDigest digest, List<String> paths, List<Integer> partNameHashes) {
      this(workerId, digest, paths, partNameHashes, Map.of(), null);
    }

    public Listing(String workerId, FileSetDigest digest) {
      this(workerId, digest, List.of(), List.of());
    }
  }

  /** Returns the identity of an input that is not on the workers' own disks. */
  public static SourceIdentity ofSingleListing(
      FileSetDigest digest, boolean uploaded, long schemaDigest) {
    return new SourceIdentity(
        List.of(new Listing("", digest)), uploaded, 1, Set.of(), schemaDigest, 0);
  }
}
