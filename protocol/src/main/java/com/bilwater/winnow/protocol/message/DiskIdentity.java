package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.hash.Hashing;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the disks that a worker process has found. A birth time is an identifier that no copy
 * preserves. It is 0 if the file system reports none.
 *
 * @param directoryBirthMillis the birth time of the data directory
 * @param mountsByPath the mount of each local input root, and the mounts below it; null if unknown
 * @param harmlessAdditions the paths whose mount is no change if it is new, because it hides no
 *     part as far as the worker knows
 */
public record DiskIdentity(
    long directoryBirthMillis,
    @Nullable Map<String, Mount> mountsByPath,
    Set<String> harmlessAdditions) {
  /** Bounds the size of a registration. */
  public static final int MAX_MOUNT_COUNT = 32;

  public DiskIdentity(long directoryBirthMillis, @Nullable Map<String, Mount> mountsByPath) {
    this(directoryBirthMillis, mountsByPath, Set.of());
  }

  /** Returns the key of the mount that has the normalized {@code realPath}, or "/". */
  public String findDisk(String realPath) {
    return mountsByPath == null ? "/" : DiskParts.findDisk(mountsByPath.keySet(), realPath);
  }

  /**
   * Returns a hash of the mount that has the normalized {@code realPath}, or 0 if it is unknown.
   */
  public long identifyMount(String realPath) {
    Mount mount = findMount(realPath);
    return mount == null ? 0 : Hashing.hashLong(mount.mountPoint.hashCode(), mount.birthMillis);
  }

  /** Returns the mount that has the normalized {@code realPath}, or null if it is unknown. */
  public @Nullable Mount findMount(String realPath) {
    return mountsByPath == null ? null : mountsByPath.get(findDisk(realPath));
  }

  /**
   * A mounted file system, with the birth time of its root directory. Beyond {@link
   * #MAX_MOUNT_COUNT}, it is a group of them, with their common directory and a hash.
   *
   * @param aboveDataDirectory whether the data directory is at or below {@code mountPoint}
   */
  public record Mount(String mountPoint, long birthMillis, boolean aboveDataDirectory) {
    /** Returns whether this mount is identified, and unaffected by a loss of the data directory. */
    public boolean isSeparateDisk() {
      return birthMillis != 0 && !aboveDataDirectory;
    }

    /** Returns whether this mount covers a directory of {@code other}. */
    public boolean isBelow(Mount other) {
      return !mountPoint.equals(other.mountPoint)
          && Path.of(mountPoint).startsWith(other.mountPoint);
    }
  }
}
