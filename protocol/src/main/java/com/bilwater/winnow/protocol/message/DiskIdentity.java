package com.bilwater.winnow.protocol.message;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the disks that a worker process found at its start. A birth time is an identifier that
 * no copy preserves. It is 0 if the file system reports none.
 *
 * @param directoryBirthMillis the birth time of the data directory
 * @param mountsByPath the mount of each local input root, and the mounts below it; null if unknown
 */
public record DiskIdentity(long directoryBirthMillis, @Nullable Map<String, Mount> mountsByPath) {
  /** Bounds the size of a registration. */
  public static final int MAX_MOUNT_COUNT = 32;

  /**
   * A mounted file system, with the birth time of its root directory.
   *
   * @param aboveDataDirectory whether the data directory is at or below {@code mountPoint}
   */
  public record Mount(String mountPoint, long birthMillis, boolean aboveDataDirectory) {}
}
