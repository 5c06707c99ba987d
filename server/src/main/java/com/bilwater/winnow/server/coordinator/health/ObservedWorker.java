package com.bilwater.winnow.server.coordinator.health;

import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one leader has been told of one worker process, by that worker and by its peers. */
final class ObservedWorker {
  /** A probe transfer between this worker and {@code peer}. */
  record Sample(
      ObservedWorker peer, long timeMillis, long millis, boolean slow, boolean verySlow) {}

  /** Why a worker should be excluded. */
  record Finding(String reason, Severity severity) {
    boolean isFailing() {
      return severity == Severity.FAILING;
    }
  }

  enum Severity {
    /** Its drivers still work well enough to reach their next commit. */
    MILD,
    SLOW,
    /** It cannot work at all, and so is excluded before the others. */
    FAILING
  }

  /** A link that carries this much is busy, and one that carries less while idle is slow. */
  static final long HEALTHY_BYTES_PER_SECOND = 20_000_000;

  final WorkerInfo info;

  final long firstSeenMillis;
  final Deque<Sample> sentSamples = new ArrayDeque<>();
  final Deque<Sample> receivedSamples = new ArrayDeque<>();
  List<ObservedWorker> plannedPeers = List.of();
  ProbePlan plan = ProbePlan.WITHOUT_PEERS;
  HealthReport report = HealthReport.EMPTY;
  long reportMillis;
  long lastTransferMillis = -1;

  /** Until when a stall that the worker has measured itself explains its slow transfers. */
  long stalledUntilMillis = Long.MIN_VALUE;

  /** Until when failed and slow probes are explained by a stall of the process. */
  long excusedUntilMillis = Long.MIN_VALUE;

  /** Until when its recent traffic shows that its link has a healthy rate. */
  long provenRateUntilMillis = Long.MIN_VALUE;

  /** Since when the disk has been slow, and the network lossy, without interruption. */
  long slowDiskSinceMillis = Long.MAX_VALUE;

  long lossySinceMillis = Long.MAX_VALUE;

  /** Whether its disk fails or hangs, by the last assessment. */
  boolean diskFailing;

  boolean diskAtFault;

  /** Kept until the worker has been healthy for {@link #readmissionDelayMillis}. */
  @Nullable Finding finding;

  long findingMillis = Long.MIN_VALUE / 2;
  long readmissionDelayMillis;
  boolean degraded;
  long degradedSinceMillis;

  ObservedWorker(WorkerInfo info, long nowMillis) {
    this.info = info;

    firstSeenMillis = nowMillis;
  }

  long getTrafficBytesPerSecond() {
    return Math.max(report.load().sentBytesPerSecond(), report.load().receivedBytesPerSecond());
  }

  boolean isCarryingTraffic() {
    return getTrafficBytesPerSecond() >= HEALTHY_BYTES_PER_SECOND;
  }

  boolean isExcused(long nowMillis) {
    return nowMillis < excusedUntilMillis;
  }
}
