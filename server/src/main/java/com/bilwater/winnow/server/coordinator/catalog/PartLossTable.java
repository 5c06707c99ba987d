package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
    return isAffected(listing.workerId(), listing.paths(), startMillis);
  }

  /**
   * Returns whether losses can have left only {@code remainingCount} of the parts of {@code
   * listing}. Behind links, any part may have been on a lost disk.
   */
  public boolean explainsPartCount(
      SourceIdentity.Listing listing, long startMillis, int remainingCount) {
    int intactCount = 0;
    if (listing.paths().size() == 1) {
      for (Map.Entry<String, Integer> entry : listing.partCountsBySubdirectory().entrySet()) {
        List<String> paths = List.of(listing.paths().getFirst() + "/" + entry.getKey());
        intactCount += isAffected(listing.workerId(), paths, startMillis) ? 0 : entry.getValue();
      }
    }
    return remainingCount >= intactCount && hasLostParts(listing, startMillis);
  }

  private boolean isAffected(String workerId, List<String> paths, long startMillis) {
    WorkerEntry worker = workers.findWorker(workerId);
    return worker == null
        || listChanges(worker, Long.MAX_VALUE).stream()
            .filter(change -> change.timeMillis() >= startMillis)
            .anyMatch(
                change ->
                    paths.isEmpty() || paths.stream().map(Path::of).anyMatch(change::affectsPath));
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
