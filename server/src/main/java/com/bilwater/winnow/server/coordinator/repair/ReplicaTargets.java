package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.catalog.WorkerTable;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.TargetCondition;
import com.bilwater.winnow.server.policy.Topology;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The workers that can keep replicas of results, and the order in which repairs try them. */
final class ReplicaTargets {
  /** After this time, the replicas of a degraded worker are moved to others. */
  static final long DEGRADED_RETENTION_MILLIS = 60_000;

  private static final int FILL_LEVEL_COUNT = 20;

  private final WorkerTable workers;
  private final LeaderEnvironment environment;
  private final FailureDetector detector;
  private final Map<String, List<WorkerInfo>> workersByMachineId = new HashMap<>();
  private List<WorkerInfo> ring = List.of();
  private Topology topology = Topology.create(List.of());
  private long ringVersion = -1;

  ReplicaTargets(WorkerTable workers, FailureDetector detector, LeaderEnvironment environment) {
    this.environment = environment;
    this.workers = workers;
    this.detector = detector;
  }

  /** Returns a worker unless it is down, or neither sends heartbeats nor answers probes. */
  @Nullable WorkerInfo findAnsweringWorker(String workerId) {
    WorkerEntry worker = workers.findWorker(workerId);
    return worker == null || worker.down() || detector.isUnresponsive(worker)
        ? null
        : worker.getInfo();
  }

  boolean isLive(WorkerInfo worker) {
    return workers.findLiveWorker(new WorkerProcess(worker.id(), worker.incarnation())) != null;
  }

  boolean isMember(String workerId) {
    WorkerEntry worker = workers.findWorker(workerId);
    return worker != null && worker.mode() != WorkerEntry.Mode.REMOVED;
  }

  boolean isDraining(String workerId) {
    WorkerEntry worker = workers.findWorker(workerId);
    return worker != null && worker.mode() == WorkerEntry.Mode.DRAINING;
  }

  List<WorkerInfo> listUpWorkers() {
    return getRing().stream().filter(WorkerEligibility::isInService).toList();
  }

  Set<WorkerProcess> listDrainingProcesses() {
    return getRing().stream()
        .filter(worker -> worker.state() == WorkerInfo.State.DRAINING)
        .map(worker -> new WorkerProcess(worker.id(), worker.incarnation()))
        .collect(Collectors.toSet());
  }

  /** Returns whether the worker is up and its disk works, although it may be degraded. */
  boolean canStore(String workerId) {
    WorkerEntry worker = workers.findWorker(workerId);
    return worker != null
        && WorkerEligibility.canStoreReplicas(
            worker.getInfo(), detector.getHealth().hasFailingDisk(worker.getInfo()));
  }

  /** Returns whether a degraded worker can store replicas. */
  boolean hasFallbackTarget() {
    return detector.getHealth().getDegradedWorkers().stream()
        .anyMatch(worker -> canStore(worker.id()));
  }

  /** Returns the replicas per block that the workers allow now, including degraded ones. */
  int getFallbackReplicaCount() {
    return countMachines(worker -> canStore(worker.id()));
  }

  /** Returns whether the worker's replicas count toward a block's replication. */
  boolean isRetaining(String workerId) {
    WorkerEntry worker = workers.findWorker(workerId);
    return worker != null
        && canStore(workerId)
        && !detector
            .getHealth()
            .isDegradedSince(
                worker.getInfo(), environment.getTimeMillis() - DEGRADED_RETENTION_MILLIS);
  }

  /** Returns the used part of the worker's disk in twentieths, so that similar disks are equal. */
  int getFillLevel(String workerId) {
    WorkerEntry worker = workers.findWorker(workerId);
    MembershipMessage.Heartbeat heartbeat = worker == null ? null : detector.findHeartbeat(worker);
    if (heartbeat == null) {
      return 0;
    }
    double storedBytes = (double) heartbeat.usage().storedBytes();
    return (int)
        (FILL_LEVEL_COUNT * storedBytes / (1 + storedBytes + heartbeat.usage().freeDiskBytes()));
  }

  /** Returns the replicas per block that the workers allow now. */
  int getReachableReplicaCount() {
    return countMachines(worker -> isRetaining(worker.id()));
  }

  /** Returns the replicas per block that the workers allow when all are up. */
  int getFullReplicaCount() {
    return countMachines(_ -> true);
  }

  /**
   * Returns the topology in which a zone or rack counts if it retains replicas. Takes O(n) time.
   */
  Topology createTopology() {
    return getUpTopology().withStorageWorkers(worker -> isRetaining(worker.id()));
  }

  /** Returns whether a worker outside its zone or rack retains replicas and can copy from it. */
  boolean canReachAnotherDomain(Topology topology, String workerId) {
    WorkerInfo source = findAnsweringWorker(workerId);
    return source != null
        && getRing().stream()
            .filter(worker -> !ReplicaPlanner.isConfined(topology, List.of(source, worker)))
            .anyMatch(worker -> isReachable(source, worker) && isRetaining(worker.id()));
  }

  /** Returns whether the workers reach each other, directly or through a relay. */
  boolean isReachable(WorkerInfo worker, WorkerInfo other) {
    return BrokenPath.isReachable(detector.getHealth().getUnusablePaths(), worker, other);
  }

  /** Returns the topology in which a zone counts if it has a worker that is up, however faulty. */
  Topology getUpTopology() {
    var _ = getRing();
    return topology;
  }

  /** Returns those of {@code workerIds} that the catalog knows. */
  List<WorkerInfo> listWorkers(List<String> workerIds) {
    return workerIds.stream()
        .map(workers::findWorker)
        .filter(Objects::nonNull)
        .map(WorkerEntry::getInfo)
        .toList();
  }

  private int countMachines(Predicate<WorkerInfo> filter) {
    return (int)
        getRing().stream()
            .filter(filter)
            .map(WorkerInfo::machineId)
            .distinct()
            .limit(StoredResult.TARGET_REPLICA_COUNT)
            .count();
  }

  List<WorkerInfo> listWorkersOfMachine(WorkerInfo worker) {
    var _ = getRing();
    return workersByMachineId.getOrDefault(worker.machineId(), List.of());
  }

  /**
   * Returns the best target for a copy from {@code origin} that passes {@code filter} and has
   * space.
   *
   * @param degraded whether to select among the degraded workers instead of the healthy ones
   */
  @Nullable WorkerInfo selectTarget(
      Topology topology,
      WorkerInfo origin,
      List<WorkerInfo> holders,
      long byteCount,
      boolean degraded,
      Predicate<WorkerInfo> filter) {
    Function<WorkerInfo, TargetCondition> getCondition =
        member -> {
          WorkerEntry worker = workers.findWorker(member.id());
          if (worker == null
              || !canStore(member.id())
              || detector.isUnresponsive(worker)
              || detector.getHealth().isDegraded(worker.getInfo()) != degraded) {
            return TargetCondition.INELIGIBLE;
          }
          MembershipMessage.Heartbeat heartbeat = detector.findHeartbeat(worker);
          if ((heartbeat != null && heartbeat.usage().freeDiskBytes() < byteCount)
              || !filter.test(worker.getInfo())) {
            return TargetCondition.INELIGIBLE;
          }
          if (!isReachable(origin, member)) {
            return TargetCondition.UNREACHABLE;
          }
          return detector.isSuspect(worker) ? TargetCondition.SLOW : TargetCondition.HEALTHY;
        };
    return ReplicaPlanner.listCandidates(topology, origin, holders, getCondition, 1).stream()
        .findFirst()
        .map(member -> findAnsweringWorker(member.id()))
        .orElse(null);
  }

  /** Returns the workers that have not been removed. */
  private List<WorkerInfo> getRing() {
    if (ringVersion != workers.getVersion()) {
      ringVersion = workers.getVersion();
      ring =
          workers.getEntries().stream()
              .filter(worker -> worker.mode() != WorkerEntry.Mode.REMOVED)
              .map(WorkerEntry::getInfo)
              .sorted(WorkerInfo.RING_ORDER)
              .toList();
      topology = Topology.create(ring);
      workersByMachineId.clear();
      workersByMachineId.putAll(
          ring.stream().collect(Collectors.groupingBy(WorkerInfo::machineId)));
    }
    return ring;
  }
}
