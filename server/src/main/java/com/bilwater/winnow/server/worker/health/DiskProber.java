package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.core.io.DiskPermit;
import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Overwrites a page of a probe file and reads the file, both past the page cache, on a thread that
 * nothing waits for. Most probes read one page. Reading the whole file shows a disk with a low rate
 * even while it is idle, and does not wear it. A probe includes an fsync only if the worker has
 * made another one since the last probe, or that probe was abnormal.
 */
final class DiskProber implements AutoCloseable {
  private static final int PROBES_PER_FULL_READ = 4;
  private static final int MAX_REPEATED_PROBES = 3;
  private static final int REPEAT_DELAY_MILLIS = 50;
  private static final int CLOSE_TIMEOUT_MILLIS = 1_000;
  private static final int PAUSE_PER_PROBE_TIME = 3;
  private static final long MAX_ACCESS_SECONDS = 10;

  private record Start(long timeMillis, Map<String, Long> diskBytes) {
    HealthReport.Disk measureUntil(long nowMillis, long maxCallMillis, @Nullable String error) {
      long maxBytes = 0;
      if (nowMillis - timeMillis >= ProbePlan.SLOW_PROBE_MILLIS) {
        for (Map.Entry<String, Long> device : KernelCounters.readDiskBytes().entrySet()) {
          maxBytes =
              Math.max(
                  maxBytes,
                  device.getValue() - diskBytes.getOrDefault(device.getKey(), device.getValue()));
        }
      }
      return new HealthReport.Disk(
          nowMillis - timeMillis,
          maxBytes * 1_000 / Math.max(1, nowMillis - timeMillis),
          maxCallMillis,
          error);
    }
  }

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final ProbeFile file;
  private final LongSupplier clock;
  private final Runnable heartbeatRequest;
  private final Thread thread;
  private final Map<DiskPermit, Long> firstSeenMillisByPermit = new HashMap<>();
  private volatile ProbePlan plan = ProbePlan.WITHOUT_PEERS;
  private volatile HealthReport.Disk lastProbe = HealthReport.EMPTY.disk();
  private volatile @Nullable Start currentProbe;
  private volatile long callStartMillis;

  /** The longest call of the current probe that has returned. */
  private volatile long maxReturnedCallMillis;

  /**
   * Starts probing {@code directory}.
   *
   * @param memoryBytes the worker's budget, of which the read buffer takes 1/4,096
   * @param clock the milliseconds in which this process was able to run
   */
  DiskProber(Path directory, long memoryBytes, LongSupplier clock, Runnable heartbeatRequest) {
    file = new ProbeFile(directory, memoryBytes);
    this.clock = clock;
    this.heartbeatRequest = heartbeatRequest;
    thread = runtime.startServiceThread("disk-probe", this::probeUntilClosed);
  }

  void applyPlan(ProbePlan newPlan) {
    plan = newPlan;
  }

  private HealthReport.Disk getProbeReport() {
    Start start = currentProbe;
    HealthReport.Disk last = lastProbe;
    long nowMillis = clock.getAsLong();
    if (start == null) {
      return last;
    }
    long maxCallMillis = Math.max(last.maxCallMillis(), getMaxCallMillis(nowMillis));
    return nowMillis - start.timeMillis() > last.probeMillis()
        ? start.measureUntil(nowMillis, maxCallMillis, last.error())
        : new HealthReport.Disk(
            last.probeMillis(), last.bytesPerSecond(), maxCallMillis, last.error());
  }

  private long getMaxCallMillis(long nowMillis) {
    return Math.max(maxReturnedCallMillis, nowMillis - callStartMillis);
  }

  private void recordReturnedCall() {
    long nowMillis = clock.getAsLong();
    maxReturnedCallMillis = getMaxCallMillis(nowMillis);
    callStartMillis = nowMillis;
  }

  /** Returns the latest measurement without accessing the disk. */
  HealthReport.Disk getReport() {
    HealthReport.Disk probe = getProbeReport();
    // The leader judges a slow probe, which load may explain.
    return hasBlockedAccess(clock.getAsLong())
            && probe.error() == null
            && probe.probeMillis() < ProbePlan.SLOW_PROBE_MILLIS
        ? new HealthReport.Disk(
            probe.probeMillis(),
            probe.bytesPerSecond(),
            probe.maxCallMillis(),
            "an access to a block file has been blocked for over " + MAX_ACCESS_SECONDS + " s")
        : probe;
  }

  /** One file can hang while the probe file does not. */
  private synchronized boolean hasBlockedAccess(long nowMillis) {
    Set<DiskPermit> permits = DiskPermit.listHeldPermits();
    firstSeenMillisByPermit.keySet().retainAll(permits);
    permits.forEach(permit -> firstSeenMillisByPermit.putIfAbsent(permit, nowMillis));
    return firstSeenMillisByPermit.values().stream()
        .anyMatch(seenMillis -> nowMillis - seenMillis > 1000 * MAX_ACCESS_SECONDS);
  }

  /** Waits briefly for a probe in progress, which could otherwise create the file again. */
  @Override
  public void close() {
    thread.interrupt();
    try {
      var _ = runtime.joinThread(thread, Duration.ofMillis(CLOSE_TIMEOUT_MILLIS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static long countOtherFsyncs() {
    return NodeCounter.FSYNCS.getTotal()
        - NodeCounter.FSYNCS.getCountsByLabel().getOrDefault(DurableFiles.Purpose.PROBE.name(), 0L);
  }

  private void probeUntilClosed() {
    int abnormalCount = 0;
    String previousError = null;
    long fsyncCount = -1;
    for (long probeCount = 0; !Thread.currentThread().isInterrupted(); probeCount++) {
      Start start = new Start(clock.getAsLong(), KernelCounters.readDiskBytes());
      callStartMillis = start.timeMillis();
      maxReturnedCallMillis = 0;
      currentProbe = start;
      long previousFsyncCount = fsyncCount;
      fsyncCount = countOtherFsyncs();
      String error =
          file.probeDisk(
              plan.getDiskReadBytes(),
              abnormalCount > 0 || probeCount % PROBES_PER_FULL_READ == 0,
              abnormalCount > 0 || fsyncCount != previousFsyncCount,
              this::recordReturnedCall);
      long endMillis = clock.getAsLong();
      HealthReport.Disk probe =
          start.measureUntil(
              endMillis, getMaxCallMillis(endMillis), previousError == null ? null : error);
      lastProbe = probe;
      currentProbe = null;
      previousError = error;
      abnormalCount =
          error != null || probe.probeMillis() >= ProbePlan.SLOW_PROBE_MILLIS
              ? abnormalCount + 1
              : 0;
      long pauseMillis =
          Math.clamp(
              PAUSE_PER_PROBE_TIME * probe.probeMillis(),
              plan.intervalMillis(),
              ProbePlan.MAX_INTERVAL_MILLIS);
      if (abnormalCount > 0 && abnormalCount <= MAX_REPEATED_PROBES) {
        heartbeatRequest.run();
        pauseMillis = REPEAT_DELAY_MILLIS;
      }
      runtime.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
    }
  }
}
