package com.bilwater.winnow.protocol.message;

import java.util.List;
import java.util.Set;

/**
 * The files that a job has listed at one location. A repeated submission is compared with them.
 *
 * @param listings for parts on the workers' disks, one per holder; otherwise exactly one
 * @param uploaded whether the files came from the client
 * @param minCopyCount the number of holders of the part that has the fewest
 * @param skippedWorkerIds the workers that were not listed
 */
public record SourceIdentity(
    List<Listing> listings, boolean uploaded, int minCopyCount, Set<String> skippedWorkerIds) {
  /** The files on the disk of {@code workerId}, which is empty for a shared or uploaded input. */
  public record Listing(String workerId, FileSetDigest digest) {}

  /** Returns the identity of an input that is not on the workers' own disks. */
  public static SourceIdentity ofSingleListing(FileSetDigest digest, boolean uploaded) {
    return new SourceIdentity(List.of(new Listing("", digest)), uploaded, 1, Set.of());
  }
}
