package com.bilwater.winnow.server.policy;

import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Computes how many bytes fit some disks if their replicas are on distinct machines and zones. */
public final class ReplicaSpace {
  private final Map<String, Long> bytesByMachineId = new HashMap<>();
  private final Map<String, Long> bytesByZone = new TreeMap<>();
  private long totalBytes;

  public void addWorker(WorkerInfo worker, long byteCount) {
    bytesByMachineId.merge(worker.machineId(), byteCount, Long::sum);
    if (!worker.zone().isEmpty()) {
      bytesByZone.merge(worker.zone(), byteCount, Long::sum);
    }
    totalBytes += byteCount;
  }

  /**
   * Returns the most bytes that fit on {@code replicaCount} machines each, or {@link
   * Long#MAX_VALUE} if there are fewer machines.
   */
  public long computeMachineLimit(int replicaCount) {
    if (bytesByMachineId.size() < replicaCount) {
      return Long.MAX_VALUE;
    }
    List<Long> sizes =
        bytesByMachineId.values().stream().sorted(Comparator.reverseOrder()).toList();
    long remainingBytes = totalBytes;
    long limitBytes = Long.MAX_VALUE;
    // Each of the largest machines takes at most one replica, and the others share the rest.
    for (int index = 0; index < replicaCount; index++) {
      limitBytes = Math.min(limitBytes, remainingBytes / (replicaCount - index));
      remainingBytes -= sizes.get(index);
    }
    return limitBytes;
  }

  /**
   * Returns the bytes outside the largest zone, or {@link Long#MAX_VALUE} without a second zone.
   */
  public long computeZoneLimit() {
    return bytesByZone.size() < 2
        ? Long.MAX_VALUE
        : totalBytes - Collections.max(bytesByZone.values());
  }

  /** Returns the name of the zone with the most bytes, of which there must be one. */
  public String findLargestZone() {
    return Collections.max(bytesByZone.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
