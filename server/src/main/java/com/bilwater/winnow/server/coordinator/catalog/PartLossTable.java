package com.bilwater.winnow.server.coordinator.catalog;

import java.util.Map;
import java.util.TreeMap;

/**
 * Tells which workers may have lost input parts since a job was submitted. It keeps the time of
 * each removal and disk change that the {@link WorkerTable} is about to forget.
 */
public final class PartLossTable {
  private final WorkerTable workers;
  private final Map<String, Long> lossMillisByWorkerId = new TreeMap<>();

  PartLossTable(WorkerTable workers) {
    this.workers = workers;
  }

  /** {@code workerId} is that of a worker from which {@code job} has listed parts. */
  public boolean hasLostParts(String workerId, JobEntry job) {
    WorkerEntry worker = workers.findWorker(workerId);
    return worker == null
        || findLossMillis(worker, Long.MAX_VALUE) >= job.submission().time().wallMillis();
  }

  void retainLoss(WorkerEntry worker, LogTime time) {
    long lossMillis = findLossMillis(worker, time.wallMillis());
    if (lossMillis != Long.MIN_VALUE) {
      lossMillisByWorkerId.put(worker.getId(), lossMillis);
    }
  }

  private long findLossMillis(WorkerEntry worker, long removalMillis) {
    return worker.mode() == WorkerEntry.Mode.REMOVED
        ? removalMillis
        : worker.diskChanges().stream()
            .mapToLong(change -> change.timeMillis())
            .reduce(lossMillisByWorkerId.getOrDefault(worker.getId(), Long.MIN_VALUE), Math::max);
  }

  Map<String, Long> getEntries() {
    return new TreeMap<>(lossMillisByWorkerId);
  }

  void replaceEntries(Map<String, Long> entries) {
    lossMillisByWorkerId.clear();
    lossMillisByWorkerId.putAll(entries);
  }
}
