package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
   * Returns whether losses can have reduced the parts of {@code listing} to those of {@code
   * currentSums}, its worker's {@link SourceIdentity#sumNamesByDirectory}. A loss takes all parts
   * of a directory, unless they are mount points, or links, which may lead to any disk.
   */
  public boolean explainsMissingParts(
      SourceIdentity.Listing listing, long startMillis, Map<String, Long> currentSums) {
    return hasLostParts(listing, startMillis)
        && (!hasKnownDirectories(listing)
            || streamChangedDirectories(listing, currentSums)
                .allMatch(
                    directory ->
                        (!currentSums.containsKey(directory)
                                && isLost(listing.workerId(), startMillis, directory))
                            || listing.nameSumsByDirectory().getOrDefault(directory, 0L)
                                    - currentSums.getOrDefault(directory, 0L)
                                == listChangedFileMounts(listing, startMillis, directory).stream()
                                    .mapToLong(MarkerIdentity::hashText)
                                    .sum()));
  }

  /** As {@link #hasLostParts}, unless the worker again has the names of each lost directory. */
  boolean lacksLostParts(
      SourceIdentity.Listing listing, long startMillis, Map<String, Long> currentSums) {
    return hasLostParts(listing, startMillis)
        && (!hasKnownDirectories(listing)
            || streamChangedDirectories(listing, currentSums)
                .anyMatch(
                    directory ->
                        isLost(listing.workerId(), startMillis, directory)
                            || !listChangedFileMounts(listing, startMillis, directory).isEmpty()));
  }

  /** Any further path is the target of a link. */
  private static boolean hasKnownDirectories(SourceIdentity.Listing listing) {
    return listing.paths().size() == 1 && !listing.nameSumsByDirectory().isEmpty();
  }

  private static Stream<String> streamChangedDirectories(
      SourceIdentity.Listing listing, Map<String, Long> currentSums) {
    return listing.nameSumsByDirectory().entrySet().stream()
        .filter(entry -> !entry.getValue().equals(currentSums.get(entry.getKey())))
        .map(Map.Entry::getKey);
  }

  /**
   * Returns the changed mount points in {@code directory} that may be files, because {@code
   * listing} has no directory at or below them.
   */
  private List<String> listChangedFileMounts(
      SourceIdentity.Listing listing, long startMillis, String directory) {
    Path parent = Path.of(directory).normalize();
    WorkerEntry worker = workers.findWorker(listing.workerId());
    if (worker == null) {
      return List.of();
    }
    return listChanges(worker, Long.MAX_VALUE).stream()
        .filter(change -> change.timeMillis() >= startMillis)
        .map(change -> Path.of(change.path()))
        .filter(mountPoint -> parent.equals(mountPoint.getParent()))
        .map(mountPoint -> directory + mountPoint.getFileName())
        .filter(
            path ->
                listing.nameSumsByDirectory().keySet().stream()
                    .noneMatch(other -> other.startsWith(path + "/")))
        .distinct()
        .toList();
  }

  /** Returns whether a changed mount point is at or above {@code directory}. */
  private boolean isLost(String workerId, long startMillis, String directory) {
    Path path = Path.of(directory).normalize();
    return hasChange(
        workerId,
        startMillis,
        change -> path.startsWith(change.path()) && change.affectsPath(path));
  }

  private boolean hasChange(String workerId, long startMillis, Predicate<DiskChange> isRelevant) {
    WorkerEntry worker = workers.findWorker(workerId);
    return worker == null
        || listChanges(worker, Long.MAX_VALUE).stream()
            .filter(change -> change.timeMillis() >= startMillis)
            .anyMatch(isRelevant);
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
