package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects the hosts of drivers: the responsive worker that has the fewest, scattered, because
 * neighboring ids often share a rack.
 */
final class DriverPlacement {
  private static final int MAX_DRIVERS_PER_WORKER = 16;

  private final Catalog catalog;
  private final FailureDetector detector;
  private final List<WorkerProcess> reservedHosts = new ArrayList<>();
  private int rotation;

  DriverPlacement(Catalog catalog, FailureDetector detector) {
    this.catalog = catalog;
    this.detector = detector;
  }

  /** Returns the number of committed and reserved drivers of each worker that has any. */
  private Map<String, Integer> countDriversByWorker() {
    Map<String, Integer> counts = new HashMap<>();
    for (JobEntry job : catalog.getJobs()) {
      if (job.driver().host() != null) {
        counts.merge(job.driver().host().workerId(), 1, Integer::sum);
      }
    }
    reservedHosts.forEach(host -> counts.merge(host.workerId(), 1, Integer::sum));
    return counts;
  }

  /**
   * Reserves a driver slot until {@link #releaseHost}, or returns null if none is free.
   *
   * @param previousHost avoided, like a suspect worker, unless it has far fewer drivers
   */
  @Nullable WorkerProcess reserveHost(@Nullable WorkerProcess previousHost) {
    Map<String, Integer> driverCounts = countDriversByWorker();
    List<WorkerEntry> candidates = new ArrayList<>();
    int minCost = Integer.MAX_VALUE;
    for (WorkerEntry worker : catalog.getWorkers().getEntries()) {
      boolean previous = worker.getProcess().equals(previousHost);
      int driverCount = driverCounts.getOrDefault(worker.getId(), 0) - (previous ? 1 : 0);
      if (worker.getState() != WorkerInfo.State.UP
          || detector.isLate(worker)
          || detector.isUnreachable(worker)
          || driverCount >= MAX_DRIVERS_PER_WORKER) {
        continue;
      }
      boolean avoided =
          previous || detector.isSuspect(worker) || detector.findHeartbeat(worker) == null;
      int cost = driverCount + (avoided ? MAX_DRIVERS_PER_WORKER / 4 : 0);
      if (cost < minCost) {
        minCost = cost;
        candidates.clear();
      }
      if (cost == minCost) {
        candidates.add(worker);
      }
    }
    if (candidates.isEmpty()) {
      return null;
    }
    reservedHosts.add(
        candidates.get(Math.floorMod(Hashing.mixBits(rotation++), candidates.size())).getProcess());
    return reservedHosts.getLast();
  }

  void releaseHost(@Nullable WorkerProcess host) {
    reservedHosts.remove(host);
  }
}
