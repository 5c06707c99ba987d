package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one {@code worker://} input whose real paths are on one disk of a worker. A disk is
 * named by its mount point, or by an input root on it. Empty files are omitted, because one may be
 * the mount point of a lost part.
 *
 * @param mountId see {@link DiskIdentity#identifyMount}
 * @param nameSum the sum of the hashes of the parts' locations
 * @param versionSum also covers their sizes, modification times and inode change times
 * @param oldestChangeMillisByEarlierDisk the earliest inode change time of a part at or below each
 *     of the {@link InputPolicy#earlierDiskHashes}
 * @param listingMillis the worker's wall-clock time at the listing
 * @param emptySeparateDisk whether there is no part, and the mount is a {@link
 *     DiskIdentity.Mount#isSeparateDisk}
 */
public record DiskParts(
    long mountId,
    long nameSum,
    long versionSum,
    Map<Long, Long> oldestChangeMillisByEarlierDisk,
    long listingMillis,
    boolean emptySeparateDisk) {
  /**
   * The version of {@code file} must include its change time.
   *
   * @param paths the normalized location of {@code file}, and its real path if that differs
   */
  public static DiskParts ofFile(
      long mountId,
      InputFile file,
      List<String> paths,
      Set<Long> earlierDiskHashes,
      long changeMillis,
      long listingMillis) {
    Map<Long, Long> times = new TreeMap<>();
    for (String path : earlierDiskHashes.isEmpty() ? List.<String>of() : paths) {
      for (int end = path.length(); end >= 0; end = path.lastIndexOf('/', end - 1)) {
        long diskHash = hashDisk(end == 0 ? "/" : path.substring(0, end));
        if (earlierDiskHashes.contains(diskHash)) {
          times.put(diskHash, changeMillis);
        }
      }
    }
    long nameHash = MarkerIdentity.hashText(file.location());
    return new DiskParts(
        mountId,
        nameHash,
        Hashing.hashLong(
            Hashing.hashLong(nameHash, MarkerIdentity.hashText(file.version())), file.sizeBytes()),
        times,
        listingMillis,
        false);
  }

  public static long hashDisk(String disk) {
    return MarkerIdentity.hashText(disk);
  }

  /** Describes the mount of {@code disks} that has the path {@code disk}, without parts. */
  public static DiskParts createEmpty(DiskIdentity disks, String disk, long listingMillis) {
    DiskIdentity.Mount mount = disks.findMount(disk);
    boolean separate = mount != null && mount.isSeparateDisk();
    return new DiskParts(disks.identifyMount(disk), 0, 0, Map.of(), listingMillis, separate);
  }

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
    Map<Long, Long> times = new TreeMap<>(oldestChangeMillisByEarlierDisk);
    other.oldestChangeMillisByEarlierDisk.forEach(
        (diskHash, millis) -> times.merge(diskHash, millis, Math::min));
    return new DiskParts(
        mountId,
        nameSum + other.nameSum,
        versionSum + other.versionSum,
        times,
        listingMillis,
        false);
  }

  public boolean isEmpty() {
    return nameSum == 0 && versionSum == 0;
  }

  public boolean matchesMountAndFiles(@Nullable DiskParts other) {
    return other != null && mountId == other.mountId && versionSum == other.versionSum;
  }

  /**
   * Returns whether one of these parts may be a file that the mount of {@code lost} was hiding.
   * Such a file predates that listing, unlike a restored or corrected part.
   *
   * @param lostDisk the disk of {@code lost}
   * @param earlier the parts of this disk in the listing of {@code lost}
   */
  public boolean mayHaveExposedFiles(String lostDisk, DiskParts lost, @Nullable DiskParts earlier) {
    return mountId != lost.mountId
        && (earlier == null || earlier.mountId != mountId || earlier.nameSum != nameSum)
        && oldestChangeMillisByEarlierDisk.getOrDefault(hashDisk(lostDisk), Long.MAX_VALUE)
            < lost.listingMillis;
  }
}
