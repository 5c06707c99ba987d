package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.protocol.message.MembershipMessage.RegisterWorker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Derives a worker's {@link DiskChange}s from its consecutive registrations. */
final class DiskChanges {
  /** Further changes are merged into one that affects every path. */
  private static final int MAX_CHANGE_COUNT = 2 * DiskIdentity.MAX_MOUNT_COUNT + 1;

  private DiskChanges() {}

  /**
   * Returns the changes of a worker after {@code registration}, oldest first. A removal has already
   * declared the worker's parts as absent, so a removed worker joins like a new one.
   */
  static List<DiskChange> updateChanges(
      @Nullable WorkerEntry previous, RegisterWorker registration, long timeMillis) {
    if (previous == null || previous.mode() == WorkerEntry.Mode.REMOVED) {
      return List.of();
    }
    DiskIdentity disks = registration.disks();
    if (disks == null || previous.hasRegistered(registration.worker())) {
      return previous.diskChanges();
    }
    List<DiskChange> changes = new ArrayList<>(previous.diskChanges());
    for (DiskChange change :
        findChanges(previous.registration(), registration, disks, timeMillis)) {
      changes.removeIf(
          known ->
              known.cause() == change.cause()
                  && known.path().equals(change.path())
                  && known.intactPaths().containsAll(change.intactPaths()));
      changes.add(change);
    }
    return changes.size() <= MAX_CHANGE_COUNT
        ? List.copyOf(changes)
        : List.of(new DiskChange(DiskChange.Cause.MOUNT, "/", List.of(), timeMillis));
  }

  private static List<DiskChange> findChanges(
      RegisterWorker previous, RegisterWorker current, DiskIdentity disks, long timeMillis) {
    List<DiskChange> changes = new ArrayList<>();
    DiskIdentity previousDisks = previous.disks();
    boolean rolledBack =
        previous.worker().incarnation() != current.worker().incarnation()
            && previous.catalogId() == current.catalogId()
            && current.catalogVersion() < previous.catalogVersion();
    boolean copied =
        previousDisks != null
            && disks.directoryBirthMillis() != 0
            && isReplaced(previousDisks.directoryBirthMillis(), disks.directoryBirthMillis());
    Map<String, DiskIdentity.Mount> previousMounts = getMounts(previousDisks);
    Map<String, DiskIdentity.Mount> mounts = getMounts(disks);
    if (rolledBack || copied || isReplaced(previous.directoryId(), current.directoryId())) {
      // A snapshot of a machine rolls back all of its disks, and keeps their birth times.
      changes.add(
          current.catalogVersion() == 0
              ? new DiskChange(
                  DiskChange.Cause.EMPTY_DIRECTORY,
                  "/",
                  findIntactPaths(previousMounts, mounts),
                  timeMillis)
              : new DiskChange(DiskChange.Cause.OLD_DIRECTORY, "/", List.of(), timeMillis));
    }
    for (String path : findRemountedPaths(previousMounts, mounts, disks.harmlessAdditions())) {
      changes.add(new DiskChange(DiskChange.Cause.MOUNT, path, List.of(), timeMillis));
    }
    return changes;
  }

  private static Map<String, DiskIdentity.Mount> getMounts(@Nullable DiskIdentity disks) {
    return disks == null || disks.mountsByPath() == null ? Map.of() : disks.mountsByPath();
  }

  /** Returns the paths whose mount is identified as the same, and never had the data directory. */
  private static List<String> findIntactPaths(
      Map<String, DiskIdentity.Mount> previous, Map<String, DiskIdentity.Mount> current) {
    return current.entrySet().stream()
        .filter(entry -> entry.getValue().equals(previous.get(entry.getKey())))
        .filter(entry -> entry.getValue().isSeparateDisk())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /**
   * An added mount counts too, because it hides the files that were written in its absence. A path
   * outside the input roots of either process has no mount to compare.
   */
  private static Set<String> findRemountedPaths(
      Map<String, DiskIdentity.Mount> previous,
      Map<String, DiskIdentity.Mount> current,
      Set<String> harmlessAdditions) {
    Set<String> paths = new TreeSet<>(previous.keySet());
    paths.addAll(current.keySet());
    paths.removeIf(
        path -> {
          DiskIdentity.Mount before = findMount(previous, path);
          DiskIdentity.Mount after = findMount(current, path);
          return before == null
              || after == null
              || !isRemounted(before, after)
              || (harmlessAdditions.contains(path) && after.isBelow(before));
        });
    return paths;
  }

  private static DiskIdentity.@Nullable Mount findMount(
      Map<String, DiskIdentity.Mount> mountsByPath, String path) {
    for (Path ancestor = Path.of(path); ancestor != null; ancestor = ancestor.getParent()) {
      DiskIdentity.Mount mount = mountsByPath.get(ancestor.toString());
      if (mount != null) {
        return mount;
      }
    }
    return null;
  }

  private static boolean isRemounted(DiskIdentity.Mount previous, DiskIdentity.Mount current) {
    return !previous.mountPoint().equals(current.mountPoint())
        || isReplaced(previous.birthMillis(), current.birthMillis());
  }

  /** An id of 0 is unknown. */
  private static boolean isReplaced(long previousId, long currentId) {
    return previousId != 0 && previousId != currentId;
  }
}
