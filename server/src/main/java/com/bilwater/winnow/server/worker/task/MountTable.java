package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the mount of a path without a call to its file system. */
final class MountTable {
  private static final Path MOUNTS_FILE = Path.of("/proc/self/mounts");
  private static final Pattern STORAGE_TYPE =
      Pattern.compile("fuse(\\..*)?|virtiofs|9p|vboxsf|nfs4?|cifs|smb3|ceph|lustre|gpfs|beegfs");

  /** A mounted file system. */
  record Entry(String source, String mountPoint, String type) {
    /** Returns whether it stores files on this machine, and is no read-only image. */
    boolean isLocal() {
      return (source.startsWith("/dev/") && !type.equals("squashfs"))
          || type.equals("zfs")
          || type.equals("tmpfs");
    }

    /** Returns whether it can have parts, which a FUSE, virtual or network disk can too. */
    boolean isStorage() {
      return isLocal() || STORAGE_TYPE.matcher(type).matches();
    }

    /** Returns whether a file system is mounted at or below it only while that is in use. */
    boolean isAutomounter() {
      return type.equals("autofs");
    }

    boolean hasBirthTimes() {
      return Set.of("btrfs", "ext4", "f2fs", "tmpfs", "xfs", "zfs").contains(type);
    }
  }

  private MountTable() {}

  /** Returns the mount point of {@code resolvedPath}, or "/" if the table cannot be read. */
  static String findMountPoint(String resolvedPath) {
    try {
      return findMount(readMounts(), resolvedPath).map(Entry::mountPoint).orElse("/");
    } catch (WinnowException _) {
      return "/";
    }
  }

  /**
   * Returns the entry with the longest mount point above {@code resolvedPath}, and the last of
   * equals.
   */
  static Optional<Entry> findMount(List<Entry> table, String resolvedPath) {
    return table.reversed().stream()
        .filter(
            entry ->
                entry.mountPoint().equals("/")
                    || (resolvedPath + "/").startsWith(entry.mountPoint() + "/"))
        .max(Comparator.comparingInt(entry -> entry.mountPoint().length()));
  }

  /**
   * Returns the entries in the order of mounting, or none on a system without the table.
   *
   * @throws WinnowException {@code INPUT_UNREADABLE} after another error, as at the open-file limit
   */
  static List<Entry> readMounts() {
    return NodeRuntime.getCurrent().hasNativeAccess() ? readMounts(MOUNTS_FILE) : List.of();
  }

  static List<Entry> readMounts(Path file) {
    try {
      // The kernel escapes a line feed in a name, but not a carriage return.
      return Stream.of(new String(Files.readAllBytes(file), StandardCharsets.UTF_8).split("\n", -1))
          .map(line -> line.split(" ", -1))
          .filter(fields -> fields.length >= 3)
          .map(fields -> new Entry(fields[0], fields[1].translateEscapes(), fields[2]))
          .toList();
    } catch (NoSuchFileException | AccessDeniedException _) {
      return List.of();
    } catch (IOException e) {
      throw new WinnowException(ErrorCode.INPUT_UNREADABLE, "Cannot read " + file + ": " + e, e);
    }
  }
}
