package com.bilwater.winnow.server.coordinator.admission;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.policy.ReplicaSpace;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Decides whether new results can have their replicas on three machines and in two zones. */
final class ResultSpace {
  private final Catalog catalog;
  private final FailureDetector detector;

  ResultSpace(Catalog catalog, FailureDetector detector) {
    this.catalog = catalog;
    this.detector = detector;
  }

  /**
   * Returns where results of {@code resultBytes} per replica do not fit beside the published ones,
   * or null if they do.
   */
  @Nullable String findShortage(long resultBytes) {
    // The free space usually suffices, which saves a pass over the holders of every result.
    if (findShortage(resultBytes, _ -> Long.MAX_VALUE) == null) {
      return null;
    }
    Map<String, Long> bytesByWorkerId = new HashMap<>();
    for (JobEntry job : catalog.getJobs()) {
      StoredResult result = job.getPublishedResult();
      if (result != null) {
        result.visitHolders((id, byteCount) -> bytesByWorkerId.merge(id, byteCount, Long::sum));
      }
    }
    return findShortage(resultBytes, id -> bytesByWorkerId.getOrDefault(id, 0L));
  }

  /**
   * Assumes that each worker stores only its {@code retainedBytes}. The machines set no limit while
   * a publication needs no third healthy one.
   */
  private @Nullable String findShortage(long resultBytes, ToLongFunction<String> retainedBytes) {
    Set<String> avoidedIds = Set.copyOf(detector.getHealth().getAvoidedWorkerIds());
    Set<String> healthyMachineIds = new HashSet<>();
    ReplicaSpace space = new ReplicaSpace();
    for (WorkerEntry worker : catalog.getWorkers().getEntries()) {
      WorkerInfo info = worker.getInfo();
      if (!WorkerEligibility.canStoreReplicas(
          info, detector.getDiskView().getFault(info.id()).failing())) {
        continue;
      }
      MembershipMessage.Heartbeat heartbeat = detector.findHeartbeat(worker);
      long storedBytes = heartbeat == null ? info.diskBytes() : heartbeat.usage().storedBytes();
      long freeBytes = heartbeat == null ? 0 : heartbeat.usage().freeDiskBytes();
      space.addWorker(
          info, freeBytes + Math.max(0, storedBytes - retainedBytes.applyAsLong(info.id())));
      if (!avoidedIds.contains(info.id())) {
        healthyMachineIds.add(info.machineId());
      }
    }
    if (healthyMachineIds.size() >= StoredResult.TARGET_REPLICA_COUNT
        && resultBytes > space.computeMachineLimit(StoredResult.TARGET_REPLICA_COUNT)) {
      return "on 3 machines";
    }
    return resultBytes > space.computeZoneLimit()
        ? "outside zone " + space.findLargestZone()
        : null;
  }
}
