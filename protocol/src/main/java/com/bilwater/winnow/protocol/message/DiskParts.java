package com.bilwater.winnow.protocol.message;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one {@code worker://} input whose real paths are on one disk of a worker. A disk is
 * named by its key in {@link DiskIdentity#mountsByPath}. Empty files are omitted, because one may
 * be the mount point of a lost part.
 *
 * @param mountId see {@link DiskIdentity#identifyMount}
 * @param nameSum the sum of the hashes of the parts' locations
 * @param oldestChangeMillis the earliest inode change time of a part
 * @param listingMillis the worker's wall-clock time at the listing
 */
public record DiskParts(long mountId, long nameSum, long oldestChangeMillis, long listingMillis) {
  /** Returns the innermost of {@code disks} at or above the normalized {@code path}, or "/". */
  public static String findDisk(Set<String> disks, String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      if (disks.contains(path.substring(0, end))) {
        return path.substring(0, end);
      }
    }
    return "/";
  }

  /** Returns the union with the disjoint {@code other} parts of the same listing and disk. */
  public DiskParts addParts(DiskParts other) {
    return new DiskParts(
        mountId,
        nameSum + other.nameSum,
        Math.min(oldestChangeMillis, other.oldestChangeMillis),
        listingMillis);
  }

  public boolean matchesMountAndNames(@Nullable DiskParts other) {
    return other != null && mountId == other.mountId && nameSum == other.nameSum;
  }
}
