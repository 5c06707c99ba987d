package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.DiskParts;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which workers may have lost input parts since a job started. It keeps each removal and disk
 * change that the {@link WorkerTable} is about to forget.
 */
public final class PartLossTable {
  private static final int MAX_CHANGES_PER_WORKER = 8;

  private final WorkerTable workers;
  private final Map<String, List<DiskChange>> changesByWorkerId = new TreeMap<>();

  PartLossTable(WorkerTable workers) {
    this.workers = workers;
  }

  /**
   * {@code listing} is one of a {@code worker://} input of a job that started at {@code
   * startMillis}.
   */
  public boolean hasLostParts(SourceIdentity.Listing listing, long startMillis) {
    List<String> paths = listing.paths();
    return hasChange(
        listing.workerId(),
        startMillis,
        change -> paths.isEmpty() || paths.stream().map(Path::of).anyMatch(change::affectsPath));
  }

  /**
   * Returns whether losses alone have reduced the parts of {@code listing} to those on {@code
   * currentDisks}, which also has the disks of {@code listing} that are empty now. A loss takes all
   * parts of a disk, and a mount that is intact or has returned explains none.
   */
  public boolean explainsMissingParts(
      SourceIdentity.Listing listing, long startMillis, Map<String, DiskParts> currentDisks) {
    return hasLostParts(listing, startMillis)
        && currentDisks.keySet().containsAll(listing.partsByDisk().keySet())
        && currentDisks.entrySet().stream()
            .allMatch(disk -> isIntactOrLost(listing, startMillis, disk.getKey(), disk.getValue()));
  }

  private boolean isIntactOrLost(
      SourceIdentity.Listing listing, long startMillis, String disk, DiskParts current) {
    DiskParts recorded = listing.partsByDisk().get(disk);
    if (recorded == null || !current.isEmpty()) {
      return current.matchesMountAndFiles(recorded);
    }
    boolean mounted = current.mountId() != 0 && current.mountId() == recorded.mountId();
    return hasChange(
        listing.workerId(),
        startMillis,
        change ->
            coversDisk(change, disk)
                && switch (change.cause()) {
                  case MOUNT -> !mounted;
                  case EMPTY_DIRECTORY -> !mounted || !current.emptySeparateDisk();
                  case OLD_DIRECTORY -> true;
                });
  }

  /**
   * As {@link #hasLostParts}, unless each affected disk again has the names of its parts. A link
   * may be lost with another disk than its target, so any loss affects a listing with links.
   */
  boolean lacksLostParts(
      SourceIdentity.Listing listing, long startMillis, Map<String, DiskParts> currentDisks) {
    Map<String, DiskParts> disks = listing.partsByDisk();
    if (listing.paths().size() != 1 || disks.isEmpty()) {
      return hasLostParts(listing, startMillis);
    }
    Path input = Path.of(listing.paths().getFirst());
    for (Map.Entry<String, DiskParts> entry : disks.entrySet()) {
      String disk = entry.getKey();
      DiskParts current = currentDisks.get(disk);
      // A new mount hides parts of the disk that has its mount point.
      Predicate<DiskChange> affectsDisk =
          change ->
              change.affectsPath(input)
                  && (coversDisk(change, disk)
                      || disk.equals(DiskParts.findDisk(disks.keySet(), change.path())));
      if ((current == null || current.nameSum() != entry.getValue().nameSum())
          && hasChange(listing.workerId(), startMillis, affectsDisk)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a lost disk of {@code listing} in whose place {@code current} may have files that the
   * mount was hiding, or null.
   */
  @Nullable String findDiskWithExposedFiles(
      SourceIdentity.Listing listing, long startMillis, SourceIdentity.Listing current) {
    for (Map.Entry<String, DiskParts> entry : listing.partsByDisk().entrySet()) {
      String disk = entry.getKey();
      DiskParts successor = current.partsByDisk().get(disk);
      // An exposed link counts for the disk of its target, which may be any that is not mounted
      // below the lost one.
      if ((successor == null || successor.mountId() != entry.getValue().mountId())
          && current.partsByDisk().entrySet().stream()
              .filter(
                  parts ->
                      !parts.getKey().startsWith(disk.endsWith("/") ? disk : disk + "/")
                          || parts.getKey().equals(disk))
              .anyMatch(
                  parts ->
                      parts
                          .getValue()
                          .mayHaveExposedFiles(
                              disk, entry.getValue(), listing.partsByDisk().get(parts.getKey())))
          && !current.digest().matchesFiles(listing.digest())
          && hasChange(listing.workerId(), startMillis, change -> coversDisk(change, disk))) {
        return disk;
      }
    }
    return null;
  }

  private static boolean coversDisk(DiskChange change, String disk) {
    Path path = Path.of(disk);
    return path.startsWith(change.path()) && change.affectsPath(path);
  }

  private boolean hasChange(String workerId, long startMillis, Predicate<DiskChange> isRelevant) {
    WorkerEntry worker = workers.findWorker(workerId);
    return worker == null
        || listChanges(worker, Long.MAX_VALUE).stream()
            .filter(change -> change.timeMillis() >= startMillis)
            .anyMatch(isRelevant);
  }

  /** Keeps the removal of {@code worker}, which joins again with {@code directoryId}. */
  void retainRemoval(WorkerEntry worker, long directoryId, LogTime time) {
    DiskChange.Cause cause =
        directoryId == worker.registration().directoryId()
            ? DiskChange.Cause.MOUNT
            : DiskChange.Cause.EMPTY_DIRECTORY;
    changesByWorkerId.put(
        worker.getId(), List.of(new DiskChange(cause, "/", List.of(), time.wallMillis())));
  }

  void retainLoss(WorkerEntry worker, LogTime time) {
    List<DiskChange> changes = new ArrayList<>(listChanges(worker, time.wallMillis()));
    while (changes.size() > MAX_CHANGES_PER_WORKER) {
      changes.removeFirst();
      changes.set(0, createTotalLoss(changes.getFirst().timeMillis()));
    }
    if (!changes.isEmpty()) {
      changesByWorkerId.put(worker.getId(), List.copyOf(changes));
    }
  }

  /** Returns the oldest change first. */
  private List<DiskChange> listChanges(WorkerEntry worker, long removalMillis) {
    return worker.mode() == WorkerEntry.Mode.REMOVED
        ? List.of(createTotalLoss(removalMillis))
        : Stream.concat(
                changesByWorkerId.getOrDefault(worker.getId(), List.of()).stream(),
                worker.diskChanges().stream())
            .distinct()
            .sorted(Comparator.comparingLong(DiskChange::timeMillis))
            .toList();
  }

  private static DiskChange createTotalLoss(long timeMillis) {
    return new DiskChange(DiskChange.Cause.MOUNT, "/", List.of(), timeMillis);
  }

  Map<String, List<DiskChange>> getEntries() {
    return new TreeMap<>(changesByWorkerId);
  }

  void replaceEntries(Map<String, List<DiskChange>> entries) {
    changesByWorkerId.clear();
    changesByWorkerId.putAll(entries);
  }
}
