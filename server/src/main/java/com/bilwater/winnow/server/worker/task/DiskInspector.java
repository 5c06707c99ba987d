package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Reads the {@link DiskIdentity} of a starting worker. */
public final class DiskInspector {
  /** An input root on a hung mount must not prevent the start. */
  private static final long TIMEOUT_SECONDS = 3;

  private DiskInspector() {}

  public static DiskIdentity readIdentity(Path dataDirectory, List<String> inputRoots) {
    CompletableFuture<@Nullable Map<String, DiskIdentity.Mount>> mounts =
        CompletableFuture.supplyAsync(
            () -> findMounts(dataDirectory, inputRoots, MountTable.readMounts()),
            action -> NodeRuntime.getCurrent().startThread("disk-inspector", action));
    return new DiskIdentity(
        readBirthMillis(dataDirectory, false),
        NodeRuntime.getCurrent()
            .failAfterTimeout(mounts, Duration.ofSeconds(TIMEOUT_SECONDS))
            .exceptionallyCompose(
                failure ->
                    failure instanceof TimeoutException
                        ? CompletableFuture.completedFuture(null)
                        : mounts)
            .join());
  }

  /** Returns the mount of each root, and the local ones below it, by their path under that root. */
  static Map<String, DiskIdentity.Mount> findMounts(
      Path dataDirectory, List<String> inputRoots, List<MountTable.Entry> table) {
    Path realDataDirectory = resolveLinks(dataDirectory);
    Map<String, DiskIdentity.Mount> mountsByPath = new LinkedHashMap<>();
    for (String rootName : inputRoots.stream().filter(root -> !root.contains("://")).toList()) {
      Path root = NodeRuntime.parsePath(rootName).toAbsolutePath().normalize();
      Path realRoot = resolveLinks(root);
      for (MountTable.Entry entry : table) {
        Path mountPoint = NodeRuntime.parsePath(entry.mountPoint());
        if (entry.isLocal() && mountPoint.startsWith(realRoot)) {
          mountsByPath.put(
              root.resolve(realRoot.relativize(mountPoint)).toString(),
              describeMount(entry, realDataDirectory));
        }
      }
      MountTable.findMount(table, realRoot.toString())
          .ifPresent(
              entry -> mountsByPath.put(root.toString(), describeMount(entry, realDataDirectory)));
    }
    mountsByPath.keySet().stream()
        .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
        .skip(DiskIdentity.MAX_MOUNT_COUNT)
        .toList()
        .forEach(mountsByPath::remove);
    return mountsByPath;
  }

  private static DiskIdentity.Mount describeMount(MountTable.Entry entry, Path dataDirectory) {
    Path mountPoint = NodeRuntime.parsePath(entry.mountPoint());
    return new DiskIdentity.Mount(
        entry.mountPoint(),
        entry.isLocal() ? readBirthMillis(mountPoint, entry.hasBirthTimes()) : 0,
        dataDirectory.startsWith(entry.mountPoint()));
  }

  private static Path resolveLinks(Path root) {
    try {
      return root.toRealPath();
    } catch (IOException _) {
      // A root may be created later.
      return root;
    }
  }

  /**
   * Java substitutes the modification time where a file system has no birth time. But the two are
   * also equal on a newly formatted disk, so {@code hasBirthTimes} tells those cases apart.
   */
  private static long readBirthMillis(Path directory, boolean hasBirthTimes) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
      return !hasBirthTimes && attributes.creationTime().equals(attributes.lastModifiedTime())
          ? 0
          : attributes.creationTime().toMillis();
    } catch (IOException _) {
      return 0;
    }
  }
}
