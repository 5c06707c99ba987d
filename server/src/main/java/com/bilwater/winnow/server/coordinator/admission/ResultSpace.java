package com.bilwater.winnow.server.coordinator.admission;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Decides whether new results can have their replicas on three distinct machines. */
final class ResultSpace {
  private final Catalog catalog;
  private final FailureDetector detector;

  ResultSpace(Catalog catalog, FailureDetector detector) {
    this.catalog = catalog;
    this.detector = detector;
  }

  /** Returns whether results of {@code resultBytes} per replica fit beside the published ones. */
  boolean canStore(long resultBytes) {
    // The free space usually suffices, which saves a pass over the holders of every result.
    if (resultBytes <= computeCapacityBytes(_ -> Long.MAX_VALUE)) {
      return true;
    }
    Map<String, Long> bytesByWorkerId = new HashMap<>();
    for (JobEntry job : catalog.getJobs()) {
      StoredResult result = job.getPublishedResult();
      if (result != null) {
        result.visitHolders((id, byteCount) -> bytesByWorkerId.merge(id, byteCount, Long::sum));
      }
    }
    return resultBytes <= computeCapacityBytes(id -> bytesByWorkerId.getOrDefault(id, 0L));
  }

  /**
   * Returns the size of the largest result that fits once each worker stores only its {@code
   * retainedBytes}. There is no limit while a publication needs no third healthy machine.
   */
  private long computeCapacityBytes(ToLongFunction<String> retainedBytes) {
    Set<String> avoidedIds = Set.copyOf(detector.getHealth().getAvoidedWorkerIds());
    Set<String> healthyMachineIds = new HashSet<>();
    Map<String, Long> bytesByMachineId = new HashMap<>();
    for (WorkerEntry worker : catalog.getWorkers().getEntries()) {
      WorkerInfo info = worker.getInfo();
      if (!WorkerEligibility.canStoreReplicas(
          info, detector.getDiskView().getFault(info.id()).failing())) {
        continue;
      }
      MembershipMessage.Heartbeat heartbeat = detector.findHeartbeat(worker);
      long storedBytes = heartbeat == null ? info.diskBytes() : heartbeat.usage().storedBytes();
      long freeBytes = heartbeat == null ? 0 : heartbeat.usage().freeDiskBytes();
      bytesByMachineId.merge(
          info.machineId(),
          freeBytes + Math.max(0, storedBytes - retainedBytes.applyAsLong(info.id())),
          Long::sum);
      if (!avoidedIds.contains(info.id())) {
        healthyMachineIds.add(info.machineId());
      }
    }
    if (healthyMachineIds.size() < StoredResult.TARGET_REPLICA_COUNT) {
      return Long.MAX_VALUE;
    }
    List<Long> sizes =
        bytesByMachineId.values().stream().sorted(Comparator.reverseOrder()).toList();
    long remainingBytes = sizes.stream().mapToLong(Long::longValue).sum();
    long capacityBytes = Long.MAX_VALUE;
    // Each of the largest machines takes at most one replica, and the others share the rest.
    for (int index = 0; index < StoredResult.TARGET_REPLICA_COUNT; index++) {
      capacityBytes =
          Math.min(capacityBytes, remainingBytes / (StoredResult.TARGET_REPLICA_COUNT - index));
      remainingBytes -= sizes.get(index);
    }
    return capacityBytes;
  }
}
