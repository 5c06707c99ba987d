package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.coordinator.jobs.DriverSupervisor;
import com.bilwater.winnow.server.coordinator.repair.RepairSupervisor;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The workers as an operator sees them: the catalog's entries with their liveness and usage. */
public final class FleetView {
  private static final MembershipMessage.WorkerUsage UNKNOWN_USAGE =
      new MembershipMessage.WorkerUsage(0, 0, 0, 0, 0, 0, "", 0);

  /** Orders "worker-2" before "worker-10". */
  private static final Comparator<WorkerEntry> ID_ORDER =
      Comparator.comparing(
          WorkerEntry::getId,
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

  private final Catalog catalog;
  private final FailureDetector detector;
  private final DriverSupervisor supervisor;
  private final RepairSupervisor repairs;
  private int downloadRotation;

  FleetView(
      Catalog catalog,
      FailureDetector detector,
      DriverSupervisor supervisor,
      RepairSupervisor repairs) {
    this.repairs = repairs;
    this.catalog = catalog;
    this.detector = detector;
    this.supervisor = supervisor;
  }

  public Set<BrokenPath> getBrokenPaths() {
    return detector.getHealth().getBrokenPaths();
  }

  /** Returns every worker that has not been removed. */
  public List<ClusterStatus.Node> listWorkers() {
    return catalog.getWorkers().getEntries().stream()
        .filter(worker -> worker.mode() != WorkerEntry.Mode.REMOVED)
        .sorted(ID_ORDER)
        .map(this::describeWorker)
        .toList();
  }

  private ClusterStatus.Node describeWorker(WorkerEntry worker) {
    MembershipMessage.RegisterWorker registration = worker.registration();
    MembershipMessage.Heartbeat heartbeat = detector.findHeartbeat(worker);
    MembershipMessage.WorkerUsage usage = heartbeat == null ? UNKNOWN_USAGE : heartbeat.usage();
    WorkerInfo info = worker.getInfo();
    JobEntry dependentJob = null;
    boolean drained = false;
    if (info.state() == WorkerInfo.State.DRAINING && heartbeat != null) {
      dependentJob = findDependentJob(worker, heartbeat);
      drained = dependentJob == null && usage.runningTaskCount() + usage.queuedTaskCount() == 0;
    }
    String reason = worker.down() ? null : findReason(info);
    if (dependentJob != null) {
      reason =
          (reason == null ? "" : reason + "; ") + "job " + dependentJob.id() + " depends on it";
    }
    boolean degraded = info.state() == WorkerInfo.State.UP && detector.getHealth().isDegraded(info);
    return new ClusterStatus.Node(
        info.id(),
        "worker",
        drained ? "DRAINED" : degraded ? "DEGRADED" : info.state().name(),
        false,
        registration.pid(),
        registration.dataDirectory(),
        info.address(),
        info.machineId(),
        info.rack(),
        registration.version(),
        registration.memoryBytes(),
        usage.peakResidentBytes(),
        usage.storedBytes(),
        usage.freeDiskBytes(),
        worker.down() ? -1 : detector.getSilenceMillis(worker) / 1e3,
        reason,
        usage.credentialsId(),
        info.zone());
  }

  private @Nullable String findReason(WorkerInfo info) {
    String healthReason = detector.getHealth().findReason(info);
    return healthReason != null || info.diskChanges().isEmpty()
        ? healthReason
        : info.diskChanges().getLast().describeChange()
            + "; run 'winnow cluster confirm-workers' once no worker:// part is missing";
  }

  /**
   * Returns a job whose driver, result, plan or input depends on the draining {@code worker}. One
   * that was submitted after the drain can have blocks there, if its driver learned of the drain
   * late.
   */
  private @Nullable JobEntry findDependentJob(
      WorkerEntry worker, MembershipMessage.Heartbeat heartbeat) {
    boolean storing = heartbeat.usage().storedBytes() > 0;
    WorkerInfo info = worker.getInfo();
    Set<Long> storedJobIds =
        heartbeat.heldJobs().stream()
            .filter(heldJob -> heldJob.blockCount() > 0)
            .map(MembershipMessage.HeldJob::jobId)
            .collect(Collectors.toSet());
    for (JobEntry job : catalog.getJobs()) {
      StoredResult result = job.getResult();
      boolean started = !job.isFinished() && !job.isWaitingForInput();
      long startMillis = started ? job.submission().getStartTime().clusterMillis() : Long.MAX_VALUE;
      if (worker.getProcess().equals(job.driver().host())
          || (result != null && result.isHeldBy(worker.getId()))
          || (result != null && storing && repairs.mayDependOn(job, worker.getProcess()))
          || (started && storedJobIds.contains(job.id()))
          || (started && storing && job.id() <= worker.drainJobId() && mayLackReplicas(job))
          || (!job.isFinished()
              && WorkerEligibility.isDrainWaitingFor(
                  info, job.id(), job.submission().spec(), startMillis))) {
        return job;
      }
    }
    return null;
  }

  /** The heartbeats of a restarted worker may omit such a job until its driver has listed it. */
  private boolean mayLackReplicas(JobEntry job) {
    return job.getState() != JobState.LOADING
        && supervisor.countUnderReplicatedBlocks(job).orElse(1) > 0;
  }

  /**
   * Returns the number of blocks, of jobs and results, with too few confirmed replicas. An accepted
   * job whose replication is unknown counts as one block.
   */
  public long countUnderReplicatedBlocks() {
    long blockCount = repairs.countUnderReplicatedBlocks();
    for (JobEntry job : catalog.getJobs()) {
      if (!job.isFinished()) {
        DriverProgress progress = supervisor.findProgress(job);
        int unknownCount = job.getState() == JobState.LOADING ? 0 : 1;
        blockCount +=
            Math.max(
                progress == null ? 0 : progress.underReplicatedBlockCount(),
                supervisor.countUnderReplicatedBlocks(job).orElse(unknownCount));
      }
    }
    return blockCount;
  }

  /**
   * Returns the workers to serve {@code result}, if possible healthy holders that reach their
   * peers. Each call rotates them. There is only one per machine, which limits the records that its
   * downloads buffer.
   */
  public List<WorkerInfo> listDownloadWorkers(StoredResult result) {
    TreeMap<Integer, List<WorkerEntry>> workersByCost =
        catalog.getWorkers().getEntries().stream()
            .filter(worker -> !worker.down())
            .collect(
                Collectors.groupingBy(
                    worker ->
                        (WorkerEligibility.isPreferredForDownloads(detector.getVerdict(worker))
                                ? 0
                                : 2)
                            + (result.isHeldBy(worker.getId()) ? 0 : 1),
                    TreeMap::new,
                    Collectors.toList()));
    if (workersByCost.isEmpty()) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE, "No worker is available to serve the result; retry later");
    }
    Map<String, WorkerEntry> workersByMachineId = new LinkedHashMap<>();
    for (WorkerEntry worker : workersByCost.firstEntry().getValue()) {
      workersByMachineId.putIfAbsent(worker.getInfo().machineId(), worker);
    }
    List<WorkerEntry> candidates = new ArrayList<>(workersByMachineId.values());
    Collections.rotate(candidates, -Math.floorMod(downloadRotation++, candidates.size()));
    return candidates.stream().map(WorkerEntry::getInfo).toList();
  }
}
