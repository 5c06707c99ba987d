package com.bilwater.winnow.server.coordinator.health;

import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Finding;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Severity;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares each worker's disk probe with those of the others. */
final class DiskAssessment {
  private static final long MIN_SLOW_MILLIS = 1_000;
  private static final double MIN_SLOWDOWN = 8;
  private static final long PERSISTENCE_MILLIS = 1_500;

  /** A disk that transfers this much while a probe waits is busy, and not slow. */
  private static final long BUSY_BYTES_PER_SECOND = 25 << 20;

  private final double typicalMillis;
  private final Map<String, Double> typicalMillisByHost = new HashMap<>();

  DiskAssessment(List<ObservedWorker> workers) {
    typicalMillis = computeTypicalMillis(workers);
    if (workers.stream().anyMatch(this::isAboveFleet)) {
      workers.stream()
          .collect(Collectors.groupingBy(worker -> worker.info.getHostName()))
          .forEach(
              (host, neighbors) -> typicalMillisByHost.put(host, computeTypicalMillis(neighbors)));
    }
  }

  @Nullable Finding assessDisk(ObservedWorker worker, long nowMillis) {
    HealthReport.Disk disk = worker.report.disk();
    boolean hung = disk.probeMillis() >= Timeouts.HUNG_DISK_MILLIS && isAboveFleet(worker);
    // A probe has many calls. A disk that completes each of them can still store replicas.
    worker.diskFailing =
        disk.error() != null || (hung && disk.maxCallMillis() >= Timeouts.HUNG_DISK_MILLIS);
    if (disk.error() != null) {
      return new Finding("its disk fails: " + disk.error(), Severity.FAILING);
    }
    worker.slowDiskSinceMillis =
        isSlow(worker) ? Math.min(worker.slowDiskSinceMillis, nowMillis) : Long.MAX_VALUE;
    if (!hung && nowMillis - PERSISTENCE_MILLIS < worker.slowDiskSinceMillis) {
      return null;
    }
    return new Finding(
        "its disk is slow or hangs: a probe takes %d ms, against %.0f ms on other workers"
            .formatted(disk.probeMillis(), typicalMillis),
        hung ? Severity.FAILING : Severity.MILD);
  }

  private boolean isAboveFleet(ObservedWorker worker) {
    return worker.report.disk().probeMillis()
        >= Math.max(MIN_SLOW_MILLIS, MIN_SLOWDOWN * typicalMillis);
  }

  /** Load on a machine explains nothing if its other workers are fast. */
  private boolean isSlow(ObservedWorker worker) {
    HealthReport.Disk disk = worker.report.disk();
    return isAboveFleet(worker)
        && (disk.bytesPerSecond() < BUSY_BYTES_PER_SECOND
            || (double) disk.probeMillis()
                >= MIN_SLOWDOWN * typicalMillisByHost.getOrDefault(worker.info.getHostName(), 0.0));
  }

  private static double computeTypicalMillis(List<ObservedWorker> workers) {
    return Baseline.computeBaseline(
        workers.stream().mapToDouble(worker -> (double) worker.report.disk().probeMillis()));
  }
}
