package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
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
 * @param oldestChangeMillisByDirectory the earliest inode change time of a part, by the hash of its
 *     directory. Directories beyond {@link #MAX_DIRECTORY_COUNT} share {@link #OTHER_DIRECTORIES}
 * @param listingMillis the worker's wall-clock time at the listing
 * @param emptySeparateDisk whether there is no part, and the mount is a {@link
 *     DiskIdentity.Mount#isSeparateDisk}
 */
public record DiskParts(
    long mountId,
    long nameSum,
    long versionSum,
    Map<Long, Long> oldestChangeMillisByDirectory,
    long listingMillis,
    boolean emptySeparateDisk) {
  private static final int MAX_DIRECTORY_COUNT = 8;
  private static final long OTHER_DIRECTORIES = 0;

  /** The version of {@code file} must include its change time. */
  public static DiskParts ofFile(
      long mountId, InputFile file, long changeMillis, long listingMillis) {
    String location = file.location();
    long nameHash = MarkerIdentity.hashText(location);
    return new DiskParts(
        mountId,
        nameHash,
        Hashing.hashLong(
            Hashing.hashLong(nameHash, MarkerIdentity.hashText(file.version())), file.sizeBytes()),
        Map.of(
            MarkerIdentity.hashText(location.substring(0, location.lastIndexOf('/') + 1)),
            changeMillis),
        listingMillis,
        false);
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
    Map<Long, Long> times = new TreeMap<>(oldestChangeMillisByDirectory);
    other.oldestChangeMillisByDirectory.forEach(
        (directory, millis) ->
            times.merge(
                times.size() < MAX_DIRECTORY_COUNT || times.containsKey(directory)
                    ? directory
                    : OTHER_DIRECTORIES,
                millis,
                Math::min));
    return new DiskParts(
        mountId,
        nameSum + other.nameSum,
        versionSum + other.versionSum,
        times,
        listingMillis,
        false);
  }

  public boolean isEmpty() {
    return oldestChangeMillisByDirectory.isEmpty();
  }

  public boolean matchesMountAndFiles(@Nullable DiskParts other) {
    return other != null && mountId == other.mountId && versionSum == other.versionSum;
  }

  /**
   * Returns whether one of these parts may be a file that the mount of {@code lost} was hiding.
   * Such a file predates that listing, unlike a restored or corrected part.
   *
   * @param earlier the parts of this disk in the listing of {@code lost}
   */
  public boolean mayHaveExposedFiles(DiskParts lost, @Nullable DiskParts earlier) {
    DiskParts known =
        earlier != null && earlier.mountId == mountId
            ? earlier
            : new DiskParts(mountId, 0, 0, Map.of(), 0, false);
    if (mountId == lost.mountId || nameSum == known.nameSum) {
      return false;
    }
    // The lost mount hid nothing in a directory that had parts only on this disk.
    Set<Long> lostDirectories = lost.oldestChangeMillisByDirectory.keySet();
    Map<Long, Long> times = new TreeMap<>(oldestChangeMillisByDirectory);
    if (!lostDirectories.contains(OTHER_DIRECTORIES)) {
      known.oldestChangeMillisByDirectory.keySet().stream()
          .filter(directory -> directory != OTHER_DIRECTORIES)
          .filter(directory -> !lostDirectories.contains(directory))
          .forEach(times::remove);
    }
    return times.values().stream().anyMatch(millis -> millis < lost.listingMillis);
  }
}
