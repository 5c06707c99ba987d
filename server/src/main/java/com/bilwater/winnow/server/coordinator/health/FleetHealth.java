package com.bilwater.winnow.server.coordinator.health;

import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerTable;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Finding;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Severity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one view of the health of the live workers, which the leader derives from their reports. It
 * is soft state: a new leader finds the same faults again within seconds. See
 * journal/degraded-workers.md.
 */
public final class FleetHealth {
  private static final Logger LOG = LoggerFactory.getLogger(FleetHealth.class);
  private static final int WORKERS_PER_EXCLUSION = 5;
  private static final int WORKERS_PER_FAILING_EXCLUSION = 3;
  private static final int MIN_HEALTHY_MACHINES = 2;
  private static final int ASSESSMENTS_PER_PROBE_INTERVAL = 4;
  private static final long MIN_READMISSION_DELAY_MILLIS = 10_000;
  private static final long MAX_READMISSION_DELAY_MILLIS = 60_000;

  /** A fault that returns within this time doubles the delay, since it may show only under load. */
  private static final long RELAPSE_MILLIS = 600_000;

  private final WorkerTable table;
  private final LinkAssessment links = new LinkAssessment();
  private final PathAssessment pathAssessment = new PathAssessment();
  private Map<String, ObservedWorker> workersById = Map.of();
  private Map<String, ObservedWorker> workersByAddress = Map.of();
  private List<ObservedWorker> ring = List.of();
  private List<WorkerInfo> degradedWorkers = List.of();
  private List<String> avoidedWorkerIds = List.of();
  private BrokenPathTable paths = BrokenPathTable.EMPTY;
  private long tableVersion = -1;
  private long nextAssessmentMillis = Long.MIN_VALUE;

  public FleetHealth(WorkerTable table) {
    this.table = table;
  }

  /**
   * Records a heartbeat's report, and whether the worker has {@code stalled} by its own measure.
   */
  public void recordReport(WorkerInfo info, HealthReport report, boolean stalled, long nowMillis) {
    ObservedWorker worker = findWorker(info);
    if (worker == null) {
      return;
    }
    worker.report = report;
    worker.reportMillis = nowMillis;
    if (stalled) {
      worker.stalledUntilMillis = nowMillis + 2L * worker.plan.getTimeoutMillis();
      worker.sentSamples.clear();
      worker.receivedSamples.clear();
    }
    for (HealthReport.Transfer transfer : report.transfers()) {
      ObservedWorker sender = workersByAddress.get(transfer.address());
      if (sender != null) {
        links.recordTransfer(sender, worker, transfer.millis(), nowMillis);
      }
    }
  }

  /** Records that the worker's last report still holds. */
  public void confirmReport(WorkerInfo info, long nowMillis) {
    ObservedWorker worker = findWorker(info);
    if (worker != null) {
      worker.reportMillis = nowMillis;
    }
  }

  /**
   * Updates the view if that is due, and returns a description of each change.
   *
   * @param isStalled whether a worker's process has stopped running, which fails its probes too
   */
  public List<String> assessWorkers(long nowMillis, Predicate<WorkerEntry> isStalled) {
    if (nowMillis < nextAssessmentMillis) {
      return List.of();
    }
    if (tableVersion != table.getVersion()) {
      updateWorkers(nowMillis);
    }
    ProbePlan plan = ring.isEmpty() ? ProbePlan.WITHOUT_PEERS : ring.getFirst().plan;
    nextAssessmentMillis = nowMillis + plan.intervalMillis() / ASSESSMENTS_PER_PROBE_INTERVAL;
    Map<ObservedWorker, Finding> findings = new HashMap<>();
    DiskAssessment disks = new DiskAssessment(ring);
    for (ObservedWorker worker : ring) {
      if (isStalled.test(Objects.requireNonNull(table.findWorker(worker.info.id())))) {
        worker.excusedUntilMillis = nowMillis + plan.getTimeoutMillis() + plan.intervalMillis();
      }
      Finding diskFinding =
          findings.computeIfAbsent(worker, _ -> disks.assessDisk(worker, nowMillis));
      worker.diskAtFault = diskFinding != null || (worker.diskAtFault && worker.finding != null);
    }
    Set<BrokenPath> brokenPaths =
        pathAssessment.assessPaths(ring, workersByAddress, findings, nowMillis);
    links.assessLinks(ring, findings, nowMillis);
    LossAssessment.assessLosses(ring, findings, nowMillis);

    List<String> changes = new ArrayList<>();
    ring.forEach(worker -> applyFinding(worker, findings.get(worker), nowMillis));
    selectDegradedWorkers(nowMillis, changes);
    applyPaths(brokenPaths, nowMillis, changes);
    avoidedWorkerIds =
        ring.stream()
            .filter(worker -> worker.degraded || paths.findPathToAvoid(worker.info) != null)
            .map(worker -> worker.info.id())
            .toList();
    changes.forEach(change -> LOG.warn("{}", change));
    return changes;
  }

  private void updateWorkers(long nowMillis) {
    tableVersion = table.getVersion();
    List<ObservedWorker> workers = new ArrayList<>();
    for (WorkerEntry entry : table.getEntries()) {
      if (!entry.down()) {
        ObservedWorker worker = findWorker(entry.getInfo());
        workers.add(worker != null ? worker : new ObservedWorker(entry.getInfo(), nowMillis));
      }
    }
    // Probes of a previous process at the same address may still be failing.
    workers.stream()
        .filter(worker -> worker.firstSeenMillis == nowMillis)
        .forEach(
            worker ->
                worker.excusedUntilMillis = nowMillis + ProbePlan.WITHOUT_PEERS.getTimeoutMillis());
    workers.sort(Comparator.comparing(worker -> worker.info, WorkerInfo.RING_ORDER));
    ring = workers;
    workersById =
        ring.stream().collect(Collectors.toMap(worker -> worker.info.id(), worker -> worker));
    workersByAddress =
        ring.stream()
            .collect(
                Collectors.toMap(
                    worker -> worker.info.address(), worker -> worker, (first, _) -> first));
    ProbePlanner.assignPlans(ring);
  }

  private static void applyFinding(
      ObservedWorker worker, @Nullable Finding finding, long nowMillis) {
    long healthyMillis = nowMillis - worker.findingMillis;
    if (finding != null) {
      if (worker.finding == null) {
        worker.readmissionDelayMillis =
            healthyMillis < RELAPSE_MILLIS
                ? Math.min(MAX_READMISSION_DELAY_MILLIS, 2 * worker.readmissionDelayMillis)
                : MIN_READMISSION_DELAY_MILLIS;
      }
      worker.finding = finding;
      worker.findingMillis = nowMillis;
    } else if (healthyMillis >= worker.readmissionDelayMillis) {
      worker.finding = null;
    }
  }

  /**
   * Excludes at most a fifth of the workers, or a third if they cannot work at all, and never so
   * many that replicas cannot be placed.
   */
  private void selectDegradedWorkers(long nowMillis, List<String> changes) {
    List<ObservedWorker> candidates =
        ring.stream()
            .filter(worker -> worker.finding != null)
            .sorted(
                Comparator.comparing(
                        (ObservedWorker worker) ->
                            !Objects.requireNonNull(worker.finding).isFailing())
                    .thenComparing(worker -> !worker.degraded))
            .toList();
    Set<ObservedWorker> selected = new LinkedHashSet<>();
    for (ObservedWorker candidate : candidates) {
      if (selected.size()
          >= Math.ceilDiv(
              ring.size(),
              Objects.requireNonNull(candidate.finding).isFailing()
                  ? WORKERS_PER_FAILING_EXCLUSION
                  : WORKERS_PER_EXCLUSION)) {
        break;
      }
      selected.add(candidate);
      if (ring.stream()
              .filter(worker -> !selected.contains(worker) && table.isUp(worker.info.id()))
              .map(worker -> worker.info.machineId())
              .distinct()
              .limit(MIN_HEALTHY_MACHINES)
              .count()
          < MIN_HEALTHY_MACHINES) {
        selected.remove(candidate);
      }
    }
    for (ObservedWorker worker : ring) {
      if (worker.degraded != selected.contains(worker)) {
        worker.degraded = !worker.degraded;
        worker.degradedSinceMillis = nowMillis;
        changes.add(
            worker.info.id()
                + (worker.degraded
                    ? " is degraded: " + Objects.requireNonNull(worker.finding).reason()
                    : " is readmitted"));
      }
    }
    degradedWorkers = selected.stream().map(worker -> worker.info).toList();
  }

  private void applyPaths(Set<BrokenPath> brokenPaths, long nowMillis, List<String> changes) {
    if (!brokenPaths.equals(paths.getPaths())) {
      brokenPaths.stream()
          .filter(path -> !paths.getPaths().contains(path))
          .forEach(path -> changes.add(path.toString()));
      paths.getPaths().stream()
          .filter(path -> !brokenPaths.contains(path))
          .forEach(
              path -> changes.add("the path between " + path.describeEnds() + " is back in use"));
    }
    paths =
        brokenPaths.isEmpty()
            ? BrokenPathTable.EMPTY
            : new BrokenPathTable(
                brokenPaths,
                ring,
                worker -> worker.finding == null && !worker.isExcused(nowMillis));
  }

  private @Nullable ObservedWorker findWorker(WorkerInfo info) {
    ObservedWorker worker = workersById.get(info.id());
    return worker != null && worker.info.incarnation() == info.incarnation() ? worker : null;
  }

  public ProbePlan getProbePlan(WorkerInfo info) {
    ObservedWorker worker = findWorker(info);
    return worker == null ? ProbePlan.WITHOUT_PEERS : worker.plan;
  }

  public List<WorkerInfo> getDegradedWorkers() {
    return degradedWorkers;
  }

  /**
   * Returns the workers that drivers should not use: the degraded ones, and those on a broken path
   * without a relay.
   */
  public List<String> getAvoidedWorkerIds() {
    return avoidedWorkerIds;
  }

  /** Returns whether the worker's disk fails or hangs, whether or not it is excluded. */
  public boolean hasFailingDisk(WorkerInfo info) {
    ObservedWorker worker = findWorker(info);
    return worker != null && worker.diskFailing;
  }

  /** Returns whether the worker's disk has had a fault since the worker was last healthy. */
  public boolean hasSlowDisk(WorkerInfo info) {
    ObservedWorker worker = findWorker(info);
    return worker != null && worker.diskAtFault;
  }

  public boolean isDegraded(WorkerInfo info) {
    return isDegradedSince(info, Long.MAX_VALUE);
  }

  /** Returns whether the worker has been degraded from {@code timeMillis} or earlier until now. */
  public boolean isDegradedSince(WorkerInfo info, long timeMillis) {
    ObservedWorker worker = degradedWorkers.isEmpty() ? null : findWorker(info);
    return worker != null && worker.degraded && worker.degradedSinceMillis <= timeMillis;
  }

  /** Returns since when {@code info} is degraded, if its fault is mild. */
  public OptionalLong findMildFaultMillis(WorkerInfo info) {
    ObservedWorker worker = findWorker(info);
    return worker != null
            && worker.degraded
            && Objects.requireNonNull(worker.finding).severity() == Severity.MILD
        ? OptionalLong.of(worker.degradedSinceMillis)
        : OptionalLong.empty();
  }

  public Set<BrokenPath> getBrokenPaths() {
    return paths.getPaths();
  }

  /** Returns the broken paths that no relay bridges. */
  public Set<BrokenPath> getUnusablePaths() {
    return paths.getUnusablePaths();
  }

  /** Returns the relay for each address that a broken path separates from {@code worker}. */
  public Map<String, String> selectRelays(WorkerInfo worker) {
    return paths.selectRelays(worker);
  }

  /** Returns the addresses that {@code worker} reaches neither directly nor through a relay. */
  public Stream<String> listUnreachableAddresses(WorkerInfo worker) {
    return paths.listUnreachableAddresses(worker);
  }

  /** Returns why {@code worker} should host no driver or download, or null. */
  public @Nullable String findHostingProblem(WorkerInfo worker) {
    if (isDegraded(worker)) {
      return worker.id() + " is degraded: " + findReason(worker);
    }
    BrokenPath path = paths.findPathToAvoid(worker);
    return path == null ? null : worker.id() + " is on a broken path: " + path;
  }

  /** Returns the worker's fault, whether or not it is excluded, or else a broken path, or null. */
  public @Nullable String findReason(WorkerInfo info) {
    ObservedWorker worker = findWorker(info);
    if (worker != null && worker.finding != null) {
      return worker.finding.reason()
          + (worker.degraded
              ? ""
              : "; it stays in use, because too few other workers would remain");
    }
    return worker == null ? null : Objects.toString(paths.findPath(info), null);
  }
}
