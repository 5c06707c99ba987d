package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The workers and machines of the cluster, as one driver sees them. */
final class WorkerTable {
  private static final long MIN_OVERDUE_MILLIS = 400;
  private static final long MAX_OVERDUE_MILLIS = 4000;
  private static final int BUSY_SLOTS_PER_JOB = 4;
  private static final long BUSY_BYTES_PER_SLOT = 48 << 20;
  private static final long UNREADABLE_MILLIS = 2000;

  /** A job that has waited this long, as at a tight cap, uses degraded workers as a last choice. */
  private static final long MAX_EXCLUSION_WAIT_MILLIS = 5000;

  /** How long after a launch the leader's idle sample is considered outdated. */
  private static final long IDLE_SAMPLE_DELAY_MILLIS = 150;

  /**
   * A worker's own report outlasts the wait for the leader's sample, which grows with the fleet.
   */
  private static final long IDLE_REPORT_MILLIS_PER_WORKER = 4;

  private static final long MAX_IDLE_REPORT_MILLIS = 1500;

  private final DriverContext context;
  private final Map<String, WorkerState> workersById = new HashMap<>();
  private final Map<String, MachineLedger> machines = new HashMap<>();
  private final List<WorkerState> ring = new ArrayList<>();
  private final List<WorkerState> workersByIndex = new ArrayList<>();
  private final SpareWorkerCounter spareWorkers = new SpareWorkerCounter(ring);
  private Map<String, WorkerInfo> membership = Map.of();
  private Set<String> degradedWorkerIds = Set.of();
  private boolean degradedWorkersRequired;
  private int upMachineCount;
  private boolean severalRacks;
  private double meanLatencyMillis;

  WorkerTable(DriverContext context) {
    this.context = context;
  }

  /** Applies the host's latest view and the age of unanswered calls. */
  @SuppressWarnings("ReferenceEquality")
  void refreshWorkers() {
    spareWorkers.invalidateCount();
    ClusterView view = context.environment.getClusterView();
    boolean membershipChanged = view.workers() != membership;
    if (membershipChanged) {
      applyMembership(view.workers());
    }
    degradedWorkersRequired |= context.getWaitMillis() > MAX_EXCLUSION_WAIT_MILLIS;
    if (membershipChanged || !degradedWorkerIds.equals(view.degradedWorkerIds())) {
      degradedWorkerIds = view.degradedWorkerIds();
      upMachineCount =
          Math.max(
              countUpMachines(degradedWorkerIds),
              Math.min(Replicator.MIN_DURABLE_REPLICAS, countUpMachines(Set.of())));
    }
    long now = context.getTimeMillis();
    // The threshold follows the latency of the other workers, so overload is not taken for failure.
    long overdueMillis =
        Math.min(MAX_OVERDUE_MILLIS, MIN_OVERDUE_MILLIS + (long) (6 * meanLatencyMillis));
    long idleReportMillis =
        Math.min(MAX_IDLE_REPORT_MILLIS, IDLE_REPORT_MILLIS_PER_WORKER * ring.size());
    for (WorkerState worker : ring) {
      worker.idle =
          worker.idleReportMillis > worker.lastLaunchMillis
              && now - worker.idleReportMillis < idleReportMillis;
      worker.suspectSinceMillis = worker.suspect ? worker.suspectSinceMillis : now;
      boolean late =
          view.suspectWorkerIds().contains(worker.info.id())
              || !view.isReachable(context.environment.getHost(), worker.info);
      boolean degraded = view.degradedWorkerIds().contains(worker.info.id());
      worker.degraded = degraded || now < worker.faultyDiskUntilMillis;
      worker.suspect = late || worker.degraded;
      worker.excluded = degraded && !degradedWorkersRequired;
      long limitMillis = late ? overdueMillis / 2 : 2 * overdueMillis;
      worker.overdue =
          now < worker.unreadableUntilMillis
              || (worker.updateSentMillis >= 0 && now - worker.updateSentMillis > limitMillis);
    }
    for (String id : view.idleWorkerIds()) {
      WorkerState worker = workersById.get(id);
      if (worker != null && now - worker.lastLaunchMillis > IDLE_SAMPLE_DELAY_MILLIS) {
        worker.idle = true;
      }
    }
  }

  private int countUpMachines(Set<String> omittedWorkerIds) {
    return (int)
        membership.values().stream()
            .filter(
                info ->
                    info.state() == WorkerInfo.State.UP && !omittedWorkerIds.contains(info.id()))
            .map(WorkerInfo::machineId)
            .distinct()
            .count();
  }

  private void applyMembership(Map<String, WorkerInfo> workers) {
    membership = workers;

    for (WorkerInfo info : workers.values()) {
      WorkerState worker = workersById.get(info.id());
      if (worker == null) {
        MachineLedger machine =
            machines.computeIfAbsent(info.machineId(), _ -> new MachineLedger(spareWorkers));
        worker = new WorkerState(ring.size(), info, machine, context.lease.epoch() == 1);
        worker.driverHost = info.id().equals(context.environment.getHost().id());
        workersById.put(info.id(), worker);
        if (!worker.inventoried) {
          machine.unaccountedWorkers.add(worker);
        }
        ring.add(worker);
        workersByIndex.add(worker);
      } else if (worker.info.incarnation() != info.incarnation() || worker.isDown()) {
        worker.inventoried = false;
      }
      worker.info = info;
    }

    severalRacks = workers.values().stream().map(WorkerInfo::rack).distinct().count() > 1;
    ring.sort(Comparator.comparing(worker -> worker.info, WorkerInfo.RING_ORDER));
    for (int index = 0; index < ring.size(); index++) {
      WorkerState worker = ring.get(index);
      worker.ringIndex = index;
      if (!workers.containsKey(worker.info.id())) {
        worker.info = worker.info.withState(WorkerInfo.State.DOWN);
      }
    }
  }

  /** Returns all workers in an order that every driver shares, which defines the copysets. */
  List<WorkerState> getRing() {
    return ring;
  }

  @Nullable WorkerState findById(String id) {
    return workersById.get(id);
  }

  /**
   * Returns how many slots a job with {@code inputBytes} should use at most. Each task has a fixed
   * cost, so spreading a job thinly pays only while cores would otherwise be idle.
   */
  int chooseMaxSlotCount(long inputBytes) {
    int otherJobCount = context.environment.getClusterView().activeJobCount() - 1;
    boolean busy = otherJobCount * BUSY_SLOTS_PER_JOB >= getClusterLimits().slotCount();
    return busy
        ? Math.clamp(Math.ceilDiv(inputBytes, BUSY_BYTES_PER_SLOT), 1, Integer.MAX_VALUE)
        : Integer.MAX_VALUE;
  }

  /** Returns whether this driver cannot reach most of the workers that the leader finds healthy. */
  boolean isMajorityUnreachable() {
    int unreachableSurplus = 0;
    for (WorkerState worker : ring) {
      if (!worker.isDown() && !worker.suspect) {
        unreachableSurplus += worker.unreachable ? 1 : -1;
      }
    }
    return unreachableSurplus > 0;
  }

  /** Returns the number of usable workers on machines charged at most {@code maxChargedRecords}. */
  int countSpareWorkers(long maxChargedRecords) {
    return spareWorkers.countWorkers(maxChargedRecords);
  }

  /** Returns whether a stage of {@code taskCount} tasks leaves most workers without one. */
  boolean isNarrowStage(int taskCount) {
    return taskCount <= Math.max(1, ring.size() / 4);
  }

  /** Returns the worker whose index is the locality group {@code index}, if there is one. */
  @Nullable WorkerState findByIndex(int index) {
    return index >= 0 && index < workersByIndex.size() ? workersByIndex.get(index) : null;
  }

  /** Returns false if the leader knows that the two workers cannot reach each other. */
  boolean isReachable(WorkerState worker, WorkerState other) {
    return !hasBrokenPaths()
        || context.environment.getClusterView().isReachable(worker.info, other.info);
  }

  boolean hasBrokenPaths() {
    return !context.environment.getClusterView().brokenPaths().isEmpty();
  }

  int getUpMachineCount() {
    return upMachineCount;
  }

  boolean hasSeveralRacks() {
    return severalRacks;
  }

  /** Returns false for a worker that an operator has removed. */
  boolean isMember(WorkerState worker) {
    return membership.containsKey(worker.info.id());
  }

  void recordLatency(long latencyMillis) {
    meanLatencyMillis += (Math.min(latencyMillis, 1000) - meanLatencyMillis) / 16;
  }

  /** Treats {@code worker} as unresponsive for a while, because a peer cannot read from it. */
  void markUnreadable(WorkerState worker) {
    worker.unreadableUntilMillis = context.getTimeMillis() + UNREADABLE_MILLIS;
  }

  /** Returns the limits of the widest memory tier. */
  ClusterLimits getClusterLimits() {
    return listMemoryTiers().getFirst();
  }

  /** Returns the limits that a plan may choose from; see {@link MemoryTiers}. */
  List<ClusterLimits> listMemoryTiers() {
    return MemoryTiers.listLimits(
        membership.values(),
        Objects.requireNonNullElse(context.assignment.spec().taskMemoryBytes(), Long.MAX_VALUE),
        context.assignment.maxInputFraction());
  }
}
