package com.bilwater.winnow.server.worker.task;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/** Finds the mount of a path without a call to its file system. */
final class MountTable {
  private static final Path MOUNTS_FILE = Path.of("/proc/self/mounts");

  private MountTable() {}

  /** Returns the mount point of {@code resolvedPath}, or "/" on a system without the table. */
  static String findMountPoint(String resolvedPath) {
    try {
      return new String(Files.readAllBytes(MOUNTS_FILE), StandardCharsets.UTF_8)
          .lines()
          .map(line -> line.split(" ", -1)[1].translateEscapes())
          .filter(mountPoint -> (resolvedPath + "/").startsWith(mountPoint + "/"))
          .max(Comparator.comparingInt(String::length))
          .orElse("/");
    } catch (IOException _) {
      return "/";
    }
  }
}
