package com.bilwater.winnow.core.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;

/**
 * An export directory in which a client sees no current marker.
 *
 * @param modificationMillis when the directory or one of its parts was last written
 * @param directoryInode its inode number modulo 2^53, which the hosts that mount it share; 0 if the
 *     client cannot look it up
 * @param inputAbsent whether the client lacks the input's path and describes its parent, which is
 *     the export directory only if the input is a single file
 */
public record UnfinishedExport(long modificationMillis, long directoryInode, boolean inputAbsent) {
  private static final long INODE_MASK = (1L << 53) - 1;

  /** Returns the inode number of {@code directory}, or -1 on a platform without one. */
  public static long readInode(Path directory) throws IOException {
    return ChangeTimes.isSupported()
        ? (long) Files.getAttribute(directory, "unix:ino") & INODE_MASK
        : -1;
  }

  /**
   * Throws {@code INPUT_NOT_READY} if the marker of {@code input} is an earlier export's. In the
   * client's own directory its change time counts, because a copy may have kept an old modification
   * time.
   */
  public void requireLaterMarker(Path input) {
    Path marker = SuccessMarker.resolvePath(input);
    if (inputAbsent && !Files.isRegularFile(input)) {
      return;
    }
    try {
      boolean shared = readInode(marker.resolveSibling("")) == directoryInode;
      FileTime time =
          (FileTime) Files.getAttribute(marker, shared ? "unix:ctime" : "lastModifiedTime");
      new SuccessMarker(marker.toString(), time.toInstant())
          .requireCurrent(
              "the client's files and their directory (if only the workers have this export, submit"
                  + " it without --wait-for-input)",
              Instant.ofEpochMilli(modificationMillis));
    } catch (IOException _) {
      throw SuccessMarker.createNotReady(marker.toString());
    }
  }
}
