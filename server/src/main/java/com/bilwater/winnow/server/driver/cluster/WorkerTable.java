package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.StoppedWorker;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.transport.Addresses;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.policy.Topology;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import com.bilwater.winnow.server.policy.WorkerHealth;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The workers and machines of the cluster, as one driver sees them. */
public final class WorkerTable {
  private static final int MIN_CREDIBLE_SUSPECTS = 16;
  private static final int WORKERS_PER_CREDIBLE_SUSPECT = 8;
  private static final int WORKERS_PER_CHEAP_PASS = 64;
  private static final int SCANNED_WORKERS_PER_MILLI = 4;
  private static final long LOOPBACK_BYTES_PER_MILLI = 2_000_000;

  /**
   * Under contention a transfer takes about 4 ms of CPU time per MB from other tasks, and an idle
   * worker has no idle core. It is then worth only a wait that is many times longer.
   */
  private static final long CONTENDED_BYTES_PER_MILLI = 10_000;

  private static final int WORKERS_PER_IDLE_WORKER = 2;
  private static final int MAX_NAMED_WORKERS = 8;

  private final DriverContext context;
  private final Map<String, WorkerState> workersById = new HashMap<>();
  private final Map<String, MachineLedger> machines = new HashMap<>();
  private final List<WorkerState> ring = new ArrayList<>();
  private final List<WorkerState> workersByIndex = new ArrayList<>();
  private final SpareWorkerCounter spareWorkers = new SpareWorkerCounter(ring);

  /** The draining workers that this driver treats as up, because the job stalled without them. */
  private final Set<String> requiredDrainingIds = new HashSet<>();

  private final ChurnMeter churn = new ChurnMeter();
  private final BitSet responsiveWorkers = new BitSet();
  private Map<String, WorkerInfo> membership = Map.of();
  private Set<String> degradedWorkerIds = Set.of();
  private DiskView disks = DiskView.EMPTY;
  private boolean degradedWorkersRequired;
  private int upMachineCount;
  private int storageMachineCount;
  private int degradedWorkerCount;
  private int degradationCount;
  private int moveCount;
  private Topology topology = Topology.create(List.of());

  /** Empty until they are needed, and after each change of the membership. */
  private List<ClusterLimits> memberTiers = List.of();

  private boolean severalMemberZones;
  private boolean sharedMachines;
  private boolean fullPass;
  private long nextFullPassMillis;
  private double meanLatencyMillis;

  public WorkerTable(DriverContext context) {
    this.context = context;
  }

  /** Applies the host's latest view and the age of unanswered calls. */
  @SuppressWarnings("ReferenceEquality")
  public void refreshWorkers() {
    spareWorkers.invalidateCount();
    ClusterView view = context.environment.getClusterView();
    boolean membershipChanged = addRequiredDrainingWorkers() || view.workers() != membership;
    boolean disksChanged = view.disks().fingerprint() != disks.fingerprint();
    disks = view.disks();
    fullPass = membershipChanged || disksChanged || context.getTimeMillis() >= nextFullPassMillis;
    if (!fullPass) {
      return;
    }
    nextFullPassMillis =
        context.getTimeMillis()
            + Math.clamp(
                (ring.size() - WORKERS_PER_CHEAP_PASS) / SCANNED_WORKERS_PER_MILLI,
                0,
                DriverContext.TICK_MILLIS / 2);
    if (membershipChanged) {
      applyMembership(view.workers());
    }
    if (membershipChanged || disksChanged) {
      // Only the leader's verdicts count: a zone that just this driver cannot reach is not lost.
      topology =
          topology.withStorageWorkers(
              info ->
                  WorkerEligibility.canStoreReplicas(info, disks.getFault(info.id()).failing()));
    }
    degradedWorkersRequired |= context.getWaitMillis() > Timeouts.STALL_MILLIS;
    if (membershipChanged || disksChanged || !degradedWorkerIds.equals(view.degradedWorkerIds())) {
      degradedWorkerIds = view.degradedWorkerIds();
      upMachineCount =
          Math.max(
              countUpMachines(this::isFaulty),
              Math.min(ReplicaCounts.MIN_DURABLE_REPLICAS, countUpMachines(_ -> false)));
    }
    long now = context.getTimeMillis();
    long overdueMillis = getOverdueMillis();
    degradedWorkerCount = 0;
    for (WorkerState worker : ring) {
      worker.updateDiskFault(disks.getFault(worker.getInfo().id()));
      boolean wasDegraded = worker.isDegraded();
      boolean late = isLate(view, worker);
      boolean degraded = degradedWorkerIds.contains(worker.getInfo().id());
      WorkerHealth verdict = late ? WorkerHealth.LATE : WorkerHealth.HEALTHY;
      worker.assessHealth(
          degraded ? WorkerHealth.DEGRADED : verdict,
          degraded && !degradedWorkersRequired,
          late ? overdueMillis / 2 : 2 * overdueMillis,
          now);
      degradedWorkerCount += worker.isDegraded() ? 1 : 0;
      boolean silenced = responsiveWorkers.get(worker.index) && !worker.isResponsive();
      responsiveWorkers.set(worker.index, worker.isResponsive());
      degradationCount += silenced || (worker.isDegraded() && !wasDegraded) ? 1 : 0;
      worker.setFallbackTarget(
          degraded
              && upMachineCount < ReplicaCounts.FULL_REPLICAS
              && !worker.getDiskFault().failing()
              && view.isReachable(context.environment.getHost(), worker.getInfo())
              && !worker.copyProgress.isStalled(now));
    }
    storageMachineCount =
        upMachineCount < ReplicaCounts.FULL_REPLICAS
            ? countUpMachines(
                worker -> isFaulty(worker) && (!worker.isFallbackTarget() || worker.isLost()))
            : upMachineCount;
  }

  /**
   * Returns whether {@code worker} is in a cluster on one host, whose cores several jobs keep in
   * use. See journal/night-data-path.md.
   */
  public boolean isContended(WorkerState worker) {
    ClusterView view = context.environment.getClusterView();
    return view.busy()
        && view.activeJobCount() > 1
        && view.idleWorkerIds().size()
            < Math.min(ClusterView.MAX_IDLE_COUNT, ring.size() / WORKERS_PER_IDLE_WORKER)
        && Addresses.isLoopback(worker.getInfo().address());
  }

  /** Returns the wait that costs as much as sending {@code byteCount} from {@code worker}. */
  public long estimateTransferMillis(WorkerState worker, long byteCount) {
    if (!Addresses.isLoopback(worker.getInfo().address())) {
      return byteCount / NetworkModel.LINK_BYTES_PER_MILLI;
    }
    return byteCount / (isContended(worker) ? CONTENDED_BYTES_PER_MILLI : LOOPBACK_BYTES_PER_MILLI);
  }

  /** Returns whether the leader finds {@code worker} degraded, or its disk failing. */
  public boolean isFaulty(WorkerState worker) {
    String id = worker.getInfo().id();
    return degradedWorkerIds.contains(id) || disks.getFault(id).failing();
  }

  /** Returns whether a stalled job has just been given workers whose drain waits for it. */
  private boolean addRequiredDrainingWorkers() {
    return context.hasWaitedForCapacity(Timeouts.RELAXED_PLACEMENT_MILLIS)
        && requiredDrainingIds.addAll(
            ring.stream()
                .filter(this::isDrainWaiting)
                .map(worker -> worker.getInfo().id())
                .toList());
  }

  /** The leader reports a worker as drained only once this is false for every unfinished job. */
  private boolean isDrainWaiting(WorkerState worker) {
    Long drainJobId = worker.getInfo().drainJobId();
    return drainJobId != null
        && context.lease.jobId() <= drainJobId
        && (worker.disk.hasReplicas() || precedesDrain(worker.getInfo()));
  }

  private boolean precedesDrain(WorkerInfo info) {
    return WorkerEligibility.isDrainWaitingFor(
        info, context.lease.jobId(), context.assignment.spec(), context.assignment.startMillis());
  }

  private WorkerInfo ignoreDrainIfRequired(WorkerInfo info) {
    return info.state() == WorkerInfo.State.DRAINING && requiredDrainingIds.contains(info.id())
        ? info.withState(WorkerInfo.State.UP)
        : info;
  }

  /**
   * Returns whether this pass has assessed every worker. In a large cluster most passes only react
   * to their events, and leave timeouts and polls to the next such pass.
   */
  public boolean isFullPass() {
    return fullPass;
  }

  /**
   * When many workers are suspects at once, the leader is more likely to be slow than they are. The
   * driver then relies on its own calls, and does not move their scans away from their input.
   */
  private boolean isLate(ClusterView view, WorkerState worker) {
    int maxSuspectCount =
        Math.clamp(
            ring.size() / WORKERS_PER_CREDIBLE_SUSPECT,
            MIN_CREDIBLE_SUSPECTS,
            ClusterView.MAX_SUSPECT_COUNT - 1);
    return (view.suspectWorkerIds().size() <= maxSuspectCount
            && view.suspectWorkerIds().contains(worker.getInfo().id()))
        || !view.isReachable(context.environment.getHost(), worker.getInfo());
  }

  private int countUpMachines(Predicate<WorkerState> isOmitted) {
    return (int)
        ring.stream()
            .filter(isOmitted.negate())
            .map(WorkerState::getInfo)
            .filter(WorkerEligibility::isInService)
            .map(WorkerInfo::machineId)
            .distinct()
            .count();
  }

  private void applyMembership(Map<String, WorkerInfo> workers) {
    membership = workers;
    memberTiers = List.of();
    for (WorkerInfo info : workers.values()) {
      WorkerState knownWorker = workersById.get(info.id());
      if (knownWorker == null) {
        WorkerState worker =
            new WorkerState(
                ring.size(),
                info,
                getMachine(info),
                disks.getFault(info.id()),
                context.lease.epoch() == 1);
        StoppedWorker.findRecordCount(context.assignment.stoppedWorkers(), info)
            .ifPresent(worker::chargeLoggedRecords);
        workersById.put(info.id(), worker);
        ring.add(worker);
        workersByIndex.add(worker);
      } else if (!knownWorker.getInfo().machineId().equals(info.machineId())) {
        knownWorker.moveToMachine(getMachine(info));
        moveCount++;
      }
    }
    topology = Topology.create(workers.values());
    severalMemberZones = topology.withStorageWorkers(_ -> true).hasSeveralZones();
    sharedMachines =
        workers.values().stream().map(WorkerInfo::machineId).distinct().count() < workers.size();
    ring.sort(Comparator.comparing(WorkerState::getInfo, WorkerInfo.RING_ORDER));
    for (WorkerState worker : ring) {
      WorkerInfo known = worker.getInfo();
      WorkerInfo info = workers.get(known.id());
      if (!worker.isDown()
          && info != null
          && (info.state() == WorkerInfo.State.DOWN || info.incarnation() != known.incarnation())) {
        churn.recordLoss(context.getTimeMillis());
      }
      worker.updateMembership(
          info == null ? known.withState(WorkerInfo.State.DOWN) : ignoreDrainIfRequired(info));
      if (info == null) {
        worker.releaseEarlierRecords();
      }
    }
  }

  private MachineLedger getMachine(WorkerInfo worker) {
    return machines.computeIfAbsent(worker.machineId(), _ -> new MachineLedger(spareWorkers));
  }

  /** Returns how often a worker has restarted with another machine id. */
  public int getMoveCount() {
    return moveCount;
  }

  /** Returns all workers in an order that every driver shares. */
  public List<WorkerState> getRing() {
    return ring;
  }

  public @Nullable WorkerState findById(String id) {
    return workersById.get(id);
  }

  /** Returns whether this driver cannot reach most of the workers that the leader finds healthy. */
  public boolean isMajorityUnreachable() {
    int unreachableSurplus = 0;
    for (WorkerState worker : ring) {
      if (!worker.isDown()
          && !isLate(context.environment.getClusterView(), worker)
          && !degradedWorkerIds.contains(worker.getInfo().id())) {
        unreachableSurplus += worker.isLost() ? 1 : -1;
      }
    }
    return unreachableSurplus > 0;
  }

  /** Returns the number of usable workers on machines charged at most {@code maxChargedRecords}. */
  public int countSpareWorkers(long maxChargedRecords) {
    return spareWorkers.countWorkers(maxChargedRecords);
  }

  /** Returns whether a stage of {@code taskCount} tasks leaves most workers without one. */
  public boolean isNarrowStage(int taskCount) {
    return taskCount <= Math.max(1, ring.size() / 4);
  }

  /** Returns the worker whose index is the locality group {@code index}, if there is one. */
  public @Nullable WorkerState findByIndex(int index) {
    return index >= 0 && index < workersByIndex.size() ? workersByIndex.get(index) : null;
  }

  /** Returns false if the leader knows that the two workers cannot reach each other. */
  public boolean isReachable(WorkerState worker, WorkerState other) {
    return !hasBrokenPaths()
        || context.environment.getClusterView().isReachable(worker.getInfo(), other.getInfo());
  }

  public boolean hasBrokenPaths() {
    return !context.environment.getClusterView().brokenPaths().isEmpty();
  }

  public int countDegradedWorkers() {
    return degradedWorkerCount;
  }

  /** Returns whether workers fail so often that the next failure probably hits a running stage. */
  public boolean isChurning() {
    return churn.isChurning(ring.size(), context.getTimeMillis());
  }

  /** Returns how often a worker has become degraded or unresponsive. */
  public int getDegradationCount() {
    return degradationCount;
  }

  /** Returns the fingerprint of the {@link DiskView} that the workers reflect. */
  public long getFingerprint() {
    return disks.fingerprint();
  }

  public int getUpMachineCount() {
    return upMachineCount;
  }

  /** Returns the number of machines that are healthy or have a reachable fallback target. */
  public int getStorageMachineCount() {
    return storageMachineCount;
  }

  public Topology getTopology() {
    return topology;
  }

  /** Returns the state of a member of {@link #getTopology}. */
  public WorkerState getState(WorkerInfo member) {
    return Objects.requireNonNull(workersById.get(member.id()));
  }

  /** Returns whether the cluster has several zones, of which at most one can store replicas. */
  public boolean isReducedToOneZone() {
    return severalMemberZones && !topology.hasSeveralZones();
  }

  /** Returns false for a worker that an operator has removed. */
  public boolean isMember(WorkerState worker) {
    return membership.containsKey(worker.getInfo().id());
  }

  /** Returns a timeout that follows the workers' latency, so overload is not taken for failure. */
  public long getOverdueMillis() {
    return Timeouts.getOverdueMillis(meanLatencyMillis);
  }

  public void recordLatency(long latencyMillis) {
    meanLatencyMillis += (Math.min(latencyMillis, 1000) - meanLatencyMillis) / 16;
  }

  /** Treats {@code worker} as unresponsive for a while, because a peer cannot read from it. */
  public void markUnreadable(WorkerState worker) {
    worker.recordUnreadable(context.getTimeMillis());
  }

  /** Returns the limits of the widest memory tier. */
  public ClusterLimits getClusterLimits() {
    return listMemoryTiers().getFirst();
  }

  /** Returns the limits that a plan may choose from; see {@link MemoryTiers}. */
  public List<ClusterLimits> listMemoryTiers() {
    if (memberTiers.isEmpty()) {
      memberTiers = listMemoryTiers(this::isMember, 0);
    }
    return memberTiers;
  }

  /** Returns the tiers of the matching workers, or none if they cannot store a job's input. */
  public List<ClusterLimits> listDurableMemoryTiers(Predicate<WorkerState> filter) {
    List<ClusterLimits> tiers = listMemoryTiers(filter);
    return tiers.getFirst().machineCount() < ReplicaCounts.MIN_DURABLE_REPLICAS ? List.of() : tiers;
  }

  /** Returns whether some machine has several workers. */
  public boolean hasSharedMachines() {
    return sharedMachines;
  }

  /**
   * Returns the unlisted workers whose unknown files keep the rest of their machines from storing.
   */
  private List<WorkerState> listBlockingWorkers() {
    if (!sharedMachines || context.assignment.maxInputFraction() >= 1) {
      return List.of();
    }
    Set<MachineLedger> upMachines = new HashSet<>();
    ring.stream()
        .filter(worker -> !worker.isLost() && worker.isRecordCountKnown())
        .forEach(worker -> upMachines.add(worker.getMachine()));
    return ring.stream()
        .filter(worker -> !worker.isRecordCountKnown())
        .filter(worker -> upMachines.contains(worker.getMachine()))
        .toList();
  }

  /** Returns a clause for the subject of a wait that names such workers, or an empty string. */
  public String describeBlockingWorkers() {
    List<String> ids =
        listBlockingWorkers().stream()
            .limit(MAX_NAMED_WORKERS)
            .map(worker -> worker.getInfo().id())
            .toList();
    return ids.isEmpty()
        ? ""
        : ", but the machines of %s count as full until those workers return or 'winnow cluster remove' removes them"
            .formatted(ids);
  }

  /** Returns the tiers of the workers that match {@code filter} and can store now. */
  public List<ClusterLimits> listMemoryTiers(Predicate<WorkerState> filter) {
    return listMemoryTiers(
        filter,
        (int) listBlockingWorkers().stream().map(WorkerState::getMachine).distinct().count());
  }

  /**
   * A stopped worker's files can fill a machine that is otherwise up, so one machine is reserved if
   * any has several workers, or the {@code fullMachineCount} that count as full. So are the
   * machines of a zone that outnumbers all others together.
   */
  private List<ClusterLimits> listMemoryTiers(Predicate<WorkerState> filter, int fullMachineCount) {
    // A worker whose drain waits for this job counts like one that is down.
    List<WorkerInfo> workers =
        ring.stream()
            .filter(filter)
            .map(WorkerState::getInfo)
            .map(info -> precedesDrain(info) ? info.withState(info.state()) : info)
            .toList();
    int reservedCount =
        (sharedMachines ? Math.max(1, fullMachineCount) : 0)
            + (severalMemberZones
                ? ReplicaPlanner.countUnmatchedMachines(
                    workers.stream().filter(worker -> worker.drainJobId() == null).toList())
                : 0);
    return MemoryTiers.listLimits(
            workers,
            Objects.requireNonNullElse(context.assignment.spec().taskMemoryBytes(), Long.MAX_VALUE),
            context.assignment.maxInputFraction())
        .stream()
        .map(
            limits ->
                limits.withReservedMachines(limits.maxInputFraction() < 1 ? reservedCount : 0))
        .toList();
  }
}
