package com.bilwater.winnow.server.coordinator.fleet;

import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.catalog.WorkerTable;
import com.bilwater.winnow.server.coordinator.health.FleetHealth;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The liveness of the workers, which only the leader tracks.
 *
 * <p>A worker with a late heartbeat is suspect, and is probed. A refused connection declares it
 * down at once, a probe timeout marks it unresponsive so that its drivers move, and silence for the
 * whole worker timeout declares it down. A new leader starts every timer afresh, and a leader that
 * was itself paused does not count the pause, so neither declares a live worker down. While most
 * heartbeats are delayed, or the leader stalls repeatedly, every one of the {@link Timeouts} is
 * longer.
 *
 * <p>A worker that accepts no requests may still send heartbeats, and its drivers would then hold
 * their leases without progress. So the hosts of drivers are probed even while they are punctual,
 * and at once when their connection breaks.
 */
public final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
  private static final long LEADER_PAUSE_MILLIS = 250;
  private static final int SCANS_PER_INTERVAL = 8;
  private static final double MAX_LATE_SHARE = 0.1;
  private static final int MIN_OVERLOADED_FLEET_SIZE = 3;
  private static final int MAX_CONCURRENT_PROBES = 32;
  private static final int MAX_REPORTED_SUSPECTS = ClusterView.MAX_SUSPECT_COUNT;
  private static final int MAX_CHANGES_PER_EVENT = 3;

  /** What this leader has observed of one worker process. */
  private static final class Liveness {
    long heartbeatMillis;

    /** Unlike {@link #heartbeatMillis}, only a heartbeat advances it. */
    long reportMillis = Long.MIN_VALUE;

    long nextProbeMillis = Long.MIN_VALUE;
    long nextHostProbeMillis = Long.MIN_VALUE;
    int failedHostProbeCount;
    boolean hostProbeAnswered;
    boolean probing;
    boolean unresponsive;
    boolean declaringDown;
    MembershipMessage.@Nullable Heartbeat heartbeat;
    final DelayWindow delays = new DelayWindow();

    boolean isBusy() {
      return heartbeat != null && heartbeat.health().load().cpuBusy();
    }

    boolean isDriverHost() {
      return heartbeat != null && !heartbeat.drivers().isEmpty();
    }

    /** Returns whether the last heartbeat reported work, after which the worker omits none. */
    boolean hasWork() {
      return isDriverHost() || (heartbeat != null && heartbeat.usage().runningTaskCount() > 0);
    }
  }

  private final WorkerTable workers;
  private final FleetHealth health;
  private final DiskFaultTable diskFaults;
  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final LongSupplier workerTimeoutMillis;
  private final long startMillis;
  private final Map<WorkerProcess, Liveness> livenessByProcess = new HashMap<>();
  private final DelayWindow leaderPauses = new DelayWindow();
  private final DelayWindow repeatedLeaderPauses = new DelayWindow();
  private List<String> suspectIds = List.of();
  private List<String> suspectAddresses = List.of();
  private List<String> idleIds = List.of();
  private int nextIdleIndex;
  private int probeCount;
  private long lateCount;
  private long busyCount;
  private int maxWorkersPerHost;
  private long fleetDelayMillis;
  private long checkMillis;
  private long nextScanMillis = Long.MIN_VALUE;
  private long scannedVersion;
  private long lastJoinMillis;

  public FailureDetector(
      WorkerTable workers,
      LeaderEnvironment environment,
      RecordAppender appender,
      LongSupplier workerTimeoutMillis) {
    this.workers = workers;
    health = new FleetHealth(workers);
    diskFaults = new DiskFaultTable(workers);
    this.environment = environment;
    this.appender = appender;
    this.workerTimeoutMillis = workerTimeoutMillis;
    startMillis = environment.getTimeMillis();
    checkMillis = startMillis;
    lastJoinMillis = startMillis;
  }

  public void recordHeartbeat(WorkerEntry worker, MembershipMessage.Heartbeat heartbeat) {
    Liveness liveness = getLiveness(worker);
    recordArrival(liveness);
    liveness.heartbeat = heartbeat;
    health.recordReport(
        worker.getInfo(), heartbeat.health(), heartbeat.slow(), liveness.heartbeatMillis);
    liveness.reportMillis = liveness.heartbeatMillis;
    diskFaults.recordFault(
        worker.getProcess(),
        new DiskView.Fault(
            heartbeat.usage().damageCount(),
            health.hasFailingDisk(worker.getInfo()),
            health.hasSlowDisk(worker.getInfo())));
  }

  /** Ignores the keepalive of a worker whose last heartbeat went to another leader. */
  public void recordKeepalive(WorkerEntry worker) {
    Liveness liveness = getLiveness(worker);
    if (liveness.heartbeat != null) {
      recordArrival(liveness);
      health.confirmReport(worker.getInfo(), liveness.heartbeatMillis);
    }
  }

  private void recordArrival(Liveness liveness) {
    long nowMillis = environment.getTimeMillis();
    if (liveness.heartbeat == null) {
      lastJoinMillis = nowMillis;
    } else if (nowMillis - checkMillis <= LEADER_PAUSE_MILLIS) {
      long dueMillis =
          liveness.heartbeatMillis
              + getTimeouts().getPunctualGapMillis(liveness.isDriverHost(), liveness.hasWork());
      liveness.delays.recordDelay(nowMillis - dueMillis, nowMillis);
    }
    liveness.heartbeatMillis = nowMillis;
    liveness.unresponsive = false;
  }

  public Timeouts getTimeouts() {
    return new Timeouts(
        workerTimeoutMillis.getAsLong(),
        livenessByProcess.size(),
        maxWorkersPerHost,
        fleetDelayMillis);
  }

  public DiskView getDiskView() {
    return diskFaults.getView();
  }

  /** Returns the latest time since which every worker that is not down has sent a heartbeat. */
  public long getOldestHeartbeatMillis() {
    return workers.getEntries().stream()
        .filter(worker -> !worker.down())
        .mapToLong(worker -> getLiveness(worker).reportMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public FleetHealth getHealth() {
    return health;
  }

  /** Updates the view of health, and records its changes in the events of the unfinished jobs. */
  public void checkHealth(boolean jobsActive) {
    List<String> changes = health.assessWorkers(environment.getTimeMillis(), this::isStalled);
    if (jobsActive && !changes.isEmpty()) {
      String message =
          String.join("; ", changes.subList(0, Math.min(MAX_CHANGES_PER_EVENT, changes.size())));
      int omittedCount = changes.size() - MAX_CHANGES_PER_EVENT;
      appender.proposeRecord(
          new CatalogRecord.AnnounceHealthChange(
              omittedCount > 0 ? message + "; and " + omittedCount + " more changes" : message));
    }
  }

  private boolean isStalled(WorkerEntry worker) {
    Liveness liveness = getLiveness(worker);
    return liveness.heartbeat == null
        || liveness.heartbeat.slow()
        || getSilenceMillis(worker) > getTimeouts().getStallMillis(liveness.isDriverHost());
  }

  /** Makes the next check probe the answering hosts of drivers among {@code addresses}. */
  public void recordDisconnects(Set<String> addresses) {
    for (WorkerEntry worker : workers.getEntries()) {
      Liveness liveness =
          addresses.contains(worker.getInfo().address())
              ? livenessByProcess.get(worker.getProcess())
              : null;
      if (liveness != null
          && liveness.hostProbeAnswered
          && liveness.nextHostProbeMillis != Long.MAX_VALUE) {
        liveness.nextHostProbeMillis = Long.MIN_VALUE;
        nextScanMillis = Long.MIN_VALUE;
      }
    }
  }

  /** Probes late workers, hosts of drivers without limit, and declares silent ones down. */
  public void checkWorkers(Predicate<WorkerProcess> isDriverHost) {
    long nowMillis = environment.getTimeMillis();
    long pauseMillis = nowMillis - checkMillis > LEADER_PAUSE_MILLIS ? nowMillis - checkMillis : 0;
    checkMillis = nowMillis;
    if (pauseMillis > 0) {
      recordLeaderPause(pauseMillis);
    }
    if (scannedVersion != workers.getVersion()) {
      scannedVersion = workers.getVersion();
      livenessByProcess.keySet().removeIf(process -> workers.findLiveWorker(process) == null);
      maxWorkersPerHost =
          WorkerInfo.countMostPerHost(
              workers.getEntries().stream()
                  .filter(worker -> !worker.down())
                  .map(WorkerEntry::getInfo));
    } else if (pauseMillis == 0 && nowMillis < nextScanMillis) {
      return;
    }
    // The interval grows with the fleet, so the scans' cost per second does not.
    nextScanMillis = nowMillis + getTimeouts().getBaseIntervalMillis() / SCANS_PER_INTERVAL;
    scanWorkers(nowMillis, pauseMillis, isDriverHost);
  }

  /**
   * One pause says nothing about later ones. A leader that stalls repeatedly is overloaded, and so
   * delays its own probes and measures no heartbeat's delay.
   */
  private void recordLeaderPause(long pauseMillis) {
    long previousPauseMillis = leaderPauses.getMaxDelayMillis(checkMillis);
    repeatedLeaderPauses.recordDelay(Math.min(pauseMillis, previousPauseMillis), checkMillis);
    leaderPauses.recordDelay(pauseMillis, checkMillis);
  }

  private void scanWorkers(
      long nowMillis, long pauseMillis, Predicate<WorkerProcess> isDriverHost) {
    // The start of a batch delays the hosts of its drivers before any other worker.
    fleetDelayMillis =
        Math.max(
            Math.max(
                computeMedianDelayMillis(_ -> true),
                computeMedianDelayMillis(Liveness::isDriverHost)),
            repeatedLeaderPauses.getMaxDelayMillis(nowMillis));
    lateCount = livenessByProcess.values().stream().filter(this::isLate).count();
    busyCount = livenessByProcess.values().stream().filter(Liveness::isBusy).count();
    List<String> newSuspectIds = new ArrayList<>();
    List<String> newSuspectAddresses = new ArrayList<>();
    List<String> newIdleIds = new ArrayList<>();
    for (WorkerEntry worker : workers.getEntries()) {
      if (worker.down()) {
        continue;
      }
      Liveness liveness = getLiveness(worker);
      liveness.heartbeatMillis = Math.min(nowMillis, liveness.heartbeatMillis + pauseMillis);
      long silenceMillis = nowMillis - liveness.heartbeatMillis;
      if (silenceMillis > getTimeoutMillis(liveness)) {
        declareDown(worker, liveness, "no heartbeat for " + silenceMillis + " ms");
      } else if (needsProbe(liveness)
          && !liveness.probing
          && nowMillis >= liveness.nextProbeMillis
          && (probeCount < MAX_CONCURRENT_PROBES || isDriverHost.test(worker.getProcess()))) {
        probeWorker(worker, liveness);
      }
      if (nowMillis >= liveness.nextHostProbeMillis
          && (liveness.failedHostProbeCount > 0 || isDriverHost.test(worker.getProcess()))) {
        probeHost(worker, liveness);
      }
      if (isSuspect(liveness)) {
        newSuspectIds.add(worker.getId());
        newSuspectAddresses.add(worker.getInfo().address());
      } else if (liveness.heartbeat != null
          && liveness.heartbeat.idle()
          && !health.isDegraded(worker.getInfo())
          && worker.getState() == WorkerInfo.State.UP) {
        newIdleIds.add(worker.getId());
      }
    }
    suspectIds = newSuspectIds.stream().limit(MAX_REPORTED_SUSPECTS).toList();
    newSuspectAddresses.addAll(workers.getDownAddresses());
    suspectAddresses = newSuspectAddresses.stream().limit(MAX_REPORTED_SUSPECTS).toList();
    idleIds = newIdleIds;
  }

  /** Only heartbeats that have arrived count, so the loss of many workers extends no timeout. */
  private long computeMedianDelayMillis(Predicate<Liveness> filter) {
    long[] delays =
        livenessByProcess.values().stream()
            .filter(filter)
            .mapToLong(liveness -> liveness.delays.getMaxDelayMillis(checkMillis))
            .sorted()
            .toArray();
    return delays.length < MIN_OVERLOADED_FLEET_SIZE ? 0 : delays[(delays.length - 1) / 2];
  }

  private long getTimeoutMillis(Liveness liveness) {
    boolean heard = liveness.heartbeat != null;
    return !heard && liveness.unresponsive && lateCount <= livenessByProcess.size() * MAX_LATE_SHARE
        ? getTimeouts().getLostWorkerMillis()
        : getTimeouts()
            .getDownMillis(heard, checkMillis - lastJoinMillis <= workerTimeoutMillis.getAsLong());
  }

  /** Overload explains no refused connection, so it does not delay the probe of a driver's host. */
  private boolean needsProbe(Liveness liveness) {
    return isLate(liveness)
        || (liveness.isDriverHost()
            && checkMillis - liveness.heartbeatMillis > getTimeouts().getHostLatenessMillis());
  }

  private void probeWorker(WorkerEntry worker, Liveness liveness) {
    liveness.probing = true;
    liveness.nextProbeMillis = checkMillis + Timeouts.PROBE_MILLIS;
    probeCount++;
    environment.callWorker(
        worker.getInfo(),
        new Message.Ack(),
        getTimeouts().getProbeMillis(),
        reply -> {
          liveness.probing = false;
          probeCount--;
          liveness.unresponsive = reply instanceof Message.Unreachable && isLate(liveness);
          if (needsProbe(liveness) && reply.equals(new Message.Unreachable(false))) {
            declareDown(worker, liveness, "its port refused a connection");
          }
        });
  }

  private void probeHost(WorkerEntry worker, Liveness liveness) {
    liveness.nextHostProbeMillis = Long.MAX_VALUE;
    long nextProbeMillis = checkMillis + Timeouts.PROBE_MILLIS;
    environment.callWorker(
        worker.getInfo(),
        new Message.Ack(),
        getTimeouts().getHostProbeMillis(),
        reply -> {
          // The heartbeats of a large fleet are too rare to confirm a refusal soon.
          boolean firstRefusal =
              liveness.failedHostProbeCount == 0 && reply.equals(new Message.Unreachable(false));
          liveness.nextHostProbeMillis = firstRefusal ? checkMillis : nextProbeMillis;
          nextScanMillis = firstRefusal ? checkMillis : nextScanMillis;
          liveness.hostProbeAnswered = !(reply instanceof Message.Unreachable);
          liveness.failedHostProbeCount =
              liveness.hostProbeAnswered ? 0 : liveness.failedHostProbeCount + 1;
        });
  }

  /**
   * Returns whether a live worker has answered this leader's last probe of it as a driver's host.
   */
  public boolean hasReachableHost() {
    return livenessByProcess.values().stream().anyMatch(liveness -> liveness.hostProbeAnswered);
  }

  /** Returns whether a live worker has failed this leader's last probe of it as a driver's host. */
  public boolean hasFailedHostProbe() {
    return livenessByProcess.values().stream()
        .anyMatch(liveness -> liveness.failedHostProbeCount > 0);
  }

  /** Probes every live worker as a driver's host. One that fails that probe is unreachable. */
  public void probeAllHosts() {
    workers.getEntries().stream()
        .filter(worker -> !worker.down())
        .map(this::getLiveness)
        .forEach(
            liveness ->
                liveness.failedHostProbeCount =
                    Math.max(liveness.failedHostProbeCount, Timeouts.MAX_FAILED_HOST_PROBES - 1));
  }

  /** Returns whether a live worker has answered no probe for about the worker timeout. */
  public boolean isUnreachable(WorkerEntry worker) {
    return isUnreachable(getLiveness(worker));
  }

  private static boolean isUnreachable(Liveness liveness) {
    return liveness.failedHostProbeCount >= Timeouts.MAX_FAILED_HOST_PROBES;
  }

  private void declareDown(WorkerEntry worker, Liveness liveness, String cause) {
    if (!liveness.declaringDown) {
      liveness.declaringDown = true;
      LOG.warn("worker={} is down: {}", worker.getId(), cause);
      appender.appendRecord(
          new CatalogRecord.MarkWorkerDown(worker.getProcess()),
          _ -> livenessByProcess.remove(worker.getProcess(), liveness));
    }
  }

  private Liveness getLiveness(WorkerEntry worker) {
    return livenessByProcess.computeIfAbsent(
        worker.getProcess(),
        _ -> {
          Liveness liveness = new Liveness();
          liveness.heartbeatMillis = environment.getTimeMillis();
          return liveness;
        });
  }

  private boolean isLate(Liveness liveness) {
    long sinceMillis =
        liveness.heartbeat == null
            ? Math.max(liveness.heartbeatMillis, startMillis + Timeouts.FAILOVER_GRACE_MILLIS)
            : liveness.heartbeatMillis;
    return checkMillis - sinceMillis > getTimeouts().getLatenessMillis(liveness.isDriverHost());
  }

  public boolean isLate(WorkerEntry worker) {
    return isLate(getLiveness(worker));
  }

  private boolean isSuspect(Liveness liveness) {
    return isLate(liveness)
        || isUnreachable(liveness)
        || (liveness.heartbeat != null && liveness.heartbeat.slow());
  }

  /** Returns whether a live worker is late or reports that it is slow. */
  public boolean isSuspect(WorkerEntry worker) {
    return isSuspect(getLiveness(worker));
  }

  public WorkerEligibility.LeaderVerdict getVerdict(WorkerEntry worker) {
    if (worker.down()) {
      return new WorkerEligibility.LeaderVerdict(worker.getState(), true, true, true, false);
    }
    Liveness liveness = getLiveness(worker);
    return new WorkerEligibility.LeaderVerdict(
        worker.getState(),
        isLate(liveness),
        isUnreachable(liveness),
        isSuspect(liveness),
        health.findHostingProblem(worker.getInfo()) != null);
  }

  /** Returns whether a live worker neither sends heartbeats nor answers probes. */
  public boolean isUnresponsive(WorkerEntry worker) {
    return getLiveness(worker).unresponsive;
  }

  /** Returns the time since a live worker's last heartbeat, or since this leader first saw it. */
  public long getSilenceMillis(WorkerEntry worker) {
    return Math.max(0, environment.getTimeMillis() - getLiveness(worker).heartbeatMillis);
  }

  public MembershipMessage.@Nullable Heartbeat findHeartbeat(WorkerEntry worker) {
    return worker.down() ? null : getLiveness(worker).heartbeat;
  }

  public List<String> getSuspectIds() {
    return suspectIds;
  }

  /** Returns the addresses of suspect workers, followed by those of workers that are down. */
  public List<String> getSuspectAddresses() {
    return suspectAddresses;
  }

  public List<String> listUnreachableAddresses(WorkerInfo worker) {
    return health.listUnreachableAddresses(worker).limit(MAX_REPORTED_SUSPECTS).toList();
  }

  /** Returns whether most workers report a busy CPU. */
  public boolean isFleetBusy() {
    return 2 * busyCount > livenessByProcess.size();
  }

  /** Returns some idle workers; consecutive calls return different ones in a large fleet. */
  public List<String> sampleIdleIds() {
    List<String> sample = new ArrayList<>();
    while (sample.size() < Math.min(ClusterView.MAX_IDLE_COUNT, idleIds.size())) {
      nextIdleIndex = (nextIdleIndex + 1) % idleIds.size();
      sample.add(idleIds.get(nextIdleIndex));
    }
    return sample;
  }
}
