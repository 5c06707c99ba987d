package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The registered workers, indexed by id and by the version of their latest change. */
public final class WorkerTable {
  private static final int MAX_NAMED_WORKER_COUNT = 10;

  private final Map<String, WorkerEntry> entriesById = new HashMap<>();
  private final TreeMap<Long, WorkerEntry> entriesByVersion = new TreeMap<>();
  private @Nullable List<String> cachedDownAddresses;
  private long minVersion;

  /** Returns a number that increases with every change. */
  public long getVersion() {
    return Math.max(minVersion, entriesByVersion.isEmpty() ? 0 : entriesByVersion.lastKey());
  }

  void setMinVersion(long version) {
    minVersion = version;
  }

  public @Nullable WorkerEntry findWorker(String workerId) {
    return entriesById.get(workerId);
  }

  /** Returns the worker of {@code process}, or null if that process is down or was replaced. */
  public @Nullable WorkerEntry findLiveWorker(WorkerProcess process) {
    WorkerEntry entry = entriesById.get(process.workerId());
    return entry != null && !entry.down() && entry.getProcess().equals(process) ? entry : null;
  }

  /** Returns whether the worker is registered, and neither down nor draining. */
  public boolean isUp(String workerId) {
    WorkerEntry entry = entriesById.get(workerId);
    return entry != null && entry.getState() == WorkerInfo.State.UP;
  }

  public boolean hasWorkerUp() {
    return entriesByVersion.values().stream()
        .anyMatch(entry -> entry.getState() == WorkerInfo.State.UP);
  }

  /**
   * Returns the addresses of the workers that are down, unless a live worker has taken one over.
   */
  public List<String> getDownAddresses() {
    if (cachedDownAddresses == null) {
      Set<String> addresses = new LinkedHashSet<>();
      getEntries().stream()
          .filter(entry -> entry.getState() == WorkerInfo.State.DOWN)
          .forEach(entry -> addresses.add(entry.getInfo().address()));
      getEntries().stream()
          .filter(entry -> !entry.down())
          .forEach(entry -> addresses.remove(entry.getInfo().address()));
      cachedDownAddresses = List.copyOf(addresses);
    }
    return cachedDownAddresses;
  }

  /** Returns every entry, tombstones included, in version order. */
  public Collection<WorkerEntry> getEntries() {
    return Collections.unmodifiableCollection(entriesByVersion.values());
  }

  public Collection<WorkerEntry> getChangesSince(long version) {
    return Collections.unmodifiableCollection(entriesByVersion.tailMap(version, false).values());
  }

  /** Returns whether the table changed. A restart keeps a drain, but undoes a removal. */
  boolean addWorker(MembershipMessage.RegisterWorker registration, LogTime time) {
    WorkerEntry previous = entriesById.get(registration.worker().id());
    WorkerInfo worker = registration.worker();
    if (previous != null
        && previous.getProcess().incarnation() == worker.incarnation()
        && (previous.mode() == WorkerEntry.Mode.REMOVED
            || worker.mountVersion() < previous.getInfo().mountVersion()
            || (!previous.down() && previous.hasRegistered(worker)))) {
      return false;
    }
    List<DiskChange> changes = DiskChanges.updateChanges(previous, registration, time.wallMillis());
    if (previous != null && previous.mode() == WorkerEntry.Mode.DRAINING) {
      putEntry(
          new WorkerEntry(
              registration,
              false,
              previous.mode(),
              previous.drainJobId(),
              getVersion() + 1,
              changes,
              previous.drainMillis()));
    } else {
      putEntry(
          new WorkerEntry(
              registration, false, WorkerEntry.Mode.ACTIVE, 0, getVersion() + 1, changes, 0));
    }
    return true;
  }

  /** Returns whether the table changed. */
  boolean markDown(WorkerProcess process) {
    WorkerEntry entry = findLiveWorker(process);
    if (entry != null) {
      putEntry(
          new WorkerEntry(
              entry.registration(),
              true,
              entry.mode(),
              entry.drainJobId(),
              getVersion() + 1,
              entry.diskChanges(),
              entry.drainMillis()));
    }
    return entry != null;
  }

  void setMode(String workerId, WorkerEntry.Mode mode, long lastJobId, long clusterMillis) {
    WorkerEntry entry = entriesById.get(workerId);
    if (entry != null && entry.mode() != mode && entry.mode() != WorkerEntry.Mode.REMOVED) {
      putEntry(
          new WorkerEntry(
              entry.registration(),
              entry.down() || mode == WorkerEntry.Mode.REMOVED,
              mode,
              lastJobId,
              getVersion() + 1,
              entry.diskChanges(),
              clusterMillis));
    }
  }

  /** Keeps the confirmation of a recovered catalog's workers from clearing their disk changes. */
  void requireNoDiskChanges() {
    List<String> workerIds =
        getEntries().stream()
            .filter(WorkerEntry::hasChangedDisk)
            .map(WorkerEntry::getId)
            .sorted()
            .toList();
    if (!workerIds.isEmpty()) {
      throw new WinnowException(
          ErrorCode.INPUT_INCOMPLETE,
          ("The catalog was restored or recovered, and %d workers have a changed disk, among them"
                  + " %s, so nothing was confirmed. Once 'winnow cluster status' lists every worker"
                  + " and no worker:// part of those disks is missing, run 'winnow cluster"
                  + " confirm-workers --changed-disks'")
              .formatted(
                  workerIds.size(), workerIds.stream().limit(MAX_NAMED_WORKER_COUNT).toList()));
    }
  }

  void clearDiskChanges() {
    for (WorkerEntry entry : List.copyOf(getEntries())) {
      if (!entry.diskChanges().isEmpty()) {
        putEntry(
            new WorkerEntry(
                entry.registration(),
                entry.down(),
                entry.mode(),
                entry.drainJobId(),
                getVersion() + 1,
                List.of(),
                entry.drainMillis()));
      }
    }
  }

  void putEntry(WorkerEntry entry) {
    cachedDownAddresses = null;
    WorkerEntry previous = entriesById.put(entry.getId(), entry);
    if (previous != null) {
      entriesByVersion.remove(previous.membershipVersion());
    }
    entriesByVersion.put(entry.membershipVersion(), entry);
  }

  void clear() {
    cachedDownAddresses = null;
    entriesById.clear();
    entriesByVersion.clear();
  }
}
