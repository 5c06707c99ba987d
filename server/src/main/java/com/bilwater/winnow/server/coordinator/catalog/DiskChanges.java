package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.protocol.message.MembershipMessage.RegisterWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Derives a worker's {@link DiskChange}s from its consecutive registrations. */
final class DiskChanges {
  /** One registration can change this many paths, so only earlier changes are dropped. */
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
    if (disks == null
        || previous.getProcess().incarnation() == registration.worker().incarnation()) {
      return previous.diskChanges();
    }
    List<DiskChange> changes = new ArrayList<>(previous.diskChanges());
    for (DiskChange change :
        findChanges(previous.registration(), registration, disks, timeMillis)) {
      changes.removeIf(
          known -> known.cause() == change.cause() && known.path().equals(change.path()));
      changes.add(change);
    }
    return List.copyOf(
        changes.subList(Math.max(0, changes.size() - MAX_CHANGE_COUNT), changes.size()));
  }

  private static List<DiskChange> findChanges(
      RegisterWorker previous, RegisterWorker current, DiskIdentity disks, long timeMillis) {
    List<DiskChange> changes = new ArrayList<>();
    DiskIdentity previousDisks = previous.disks();
    boolean rolledBack =
        previous.catalogId() == current.catalogId()
            && current.catalogVersion() < previous.catalogVersion();
    boolean copied =
        previousDisks != null
            && disks.directoryBirthMillis() != 0
            && isReplaced(previousDisks.directoryBirthMillis(), disks.directoryBirthMillis());
    if (rolledBack || copied || isReplaced(previous.directoryId(), current.directoryId())) {
      DiskChange.Cause cause =
          current.catalogVersion() == 0
              ? DiskChange.Cause.EMPTY_DIRECTORY
              : DiskChange.Cause.OLD_DIRECTORY;
      changes.add(new DiskChange(cause, "/", timeMillis));
    }
    if (previousDisks != null
        && previousDisks.mountsByPath() != null
        && disks.mountsByPath() != null) {
      findRemountedPaths(previousDisks.mountsByPath(), disks.mountsByPath())
          .forEach(path -> changes.add(new DiskChange(DiskChange.Cause.MOUNT, path, timeMillis)));
    }
    return changes;
  }

  /** An added mount counts too, because it hides the files that were written in its absence. */
  private static Set<String> findRemountedPaths(
      Map<String, DiskIdentity.Mount> previous, Map<String, DiskIdentity.Mount> current) {
    Set<String> paths = new TreeSet<>(previous.keySet());
    paths.addAll(current.keySet());
    paths.removeIf(path -> isSameMount(previous.get(path), current.get(path)));
    return paths;
  }

  private static boolean isSameMount(
      DiskIdentity.@Nullable Mount previous, DiskIdentity.@Nullable Mount current) {
    return previous != null
        && current != null
        && previous.mountPoint().equals(current.mountPoint())
        && !isReplaced(previous.birthMillis(), current.birthMillis());
  }

  /** An id of 0 is unknown. */
  private static boolean isReplaced(long previousId, long currentId) {
    return previousId != 0 && previousId != currentId;
  }
}
