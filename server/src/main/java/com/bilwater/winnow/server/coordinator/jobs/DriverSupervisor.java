package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.admission.DiskQueue;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one driver running for each unfinished job.
 *
 * <p>Every decision is derived from the catalog, so a new leader continues without a handover: it
 * repeats StartDriver for each lease, which is idempotent. Replacing a driver is always safe,
 * because the next epoch fences it. Jobs get slots by priority and age, within each {@link
 * DriverPlacement.SlotClass}.
 */
public final class DriverSupervisor {
  public static final int MAX_ATTEMPT_COUNT = 20;

  private static final long RETRY_DELAY_MILLIS = 250;
  private static final int MOVE_DELAY_FACTOR = 3;
  private static final int MAX_FAILED_START_COUNT = 3;
  private static final int MAX_MISSED_HEARTBEAT_COUNT = 3;

  /** What this leader has observed of the driver that holds one lease. */
  private static final class DriverState {
    long nextStartMillis = Long.MIN_VALUE;
    boolean started;
    int failedStartCount;
    int missedHeartbeatCount;
    long observedMillis;
    @Nullable String failure;
    @Nullable DriverProgress progress;
    int commitCount = -1;

    /** When the driver started, or last committed its input or a round. */
    long commitMillis;

    void recordCommits(JobEntry job, long nowMillis) {
      int count = job.execution().rounds().size() + (job.getState() == JobState.LOADING ? 0 : 1);
      commitMillis = count == commitCount ? commitMillis : nowMillis;
      commitCount = count;
    }
  }

  private final Catalog catalog;
  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final FailureDetector detector;
  private final DriverPlacement placement;
  private final DiskQueue diskQueue;
  private final InputPartitionTable partitions;
  private final Map<WorkerProcess, Map<JobLease, DriverState>> statesByHost = new HashMap<>();
  private final Set<Long> assigningJobIds = new HashSet<>();
  private int activeJobCount;
  private long countedLastJobId;

  public DriverSupervisor(
      Catalog catalog,
      LeaderEnvironment environment,
      RecordAppender appender,
      FailureDetector detector,
      DriverPlacement placement,
      DiskQueue diskQueue) {
    this.catalog = catalog;
    this.environment = environment;
    this.appender = appender;
    this.detector = detector;
    this.placement = placement;
    this.diskQueue = diskQueue;
    partitions = new InputPartitionTable(catalog, detector);
  }

  public void checkDrivers() {
    partitions.updateLoadHosts();
    statesByHost.values().forEach(states -> states.keySet().removeIf(catalog::isRevoked));
    statesByHost.values().removeIf(Map::isEmpty);
    Map<JobEntry, String> causesByJob =
        new TreeMap<>(
            Comparator.comparing(placement::getSlotClass)
                .reversed()
                .thenComparing(JobEntry.QUEUE_ORDER));
    countActiveJobs();
    for (JobEntry job : catalog.getJobs()) {
      if (!isActive(job) || assigningJobIds.contains(job.id())) {
        continue;
      }
      String cause = findAssignmentCause(job);
      if (cause == null) {
        startDriver(job.id());
      } else {
        causesByJob.put(job, cause);
      }
    }
    assignDrivers(causesByJob);
  }

  private void assignDrivers(Map<JobEntry, String> causesByJob) {
    // A large offer that fits no host holds up only the large offers behind it.
    boolean offersBlocked = false;
    boolean slotsFull = false;
    for (Map.Entry<JobEntry, String> entry : causesByJob.entrySet()) {
      JobEntry job = entry.getKey();
      long offerBytes = placement.getOfferBytes(job);
      // A failed driver's offer still counts against its host, so its job must not wait here.
      boolean deferred = offersBlocked && offerBytes > 0 && job.driver().host() == null;
      if (slotsFull || (!deferred && !assignDriver(job, offerBytes, entry.getValue()))) {
        boolean anyHostFits = getMinHostTaskMemoryBytes(job) == 0;
        slotsFull |= anyHostFits && offerBytes == 0;
        offersBlocked |= anyHostFits;
        if (!isDriverRunning(job)) {
          // The drivers that occupy the slots may be waiting for this space.
          diskQueue.releaseReservation(job);
        }
      }
    }
  }

  /** Returns the task memory that the running driver of {@code job} requires of its host, or 0. */
  private long getMinHostTaskMemoryBytes(JobEntry job) {
    DriverProgress progress = findProgress(job);
    return progress != null && progress.minHostTaskMemoryBytes() > 0 && isDriverRunning(job)
        ? progress.minHostTaskMemoryBytes()
        : 0;
  }

  private @Nullable String findHostingProblem(
      JobEntry job, WorkerInfo worker, long minTaskMemoryBytes) {
    return worker.taskMemoryBytes() < minTaskMemoryBytes
        ? worker.id() + " has too little memory for the driver"
        : partitions.findHostingProblem(job, worker);
  }

  /** Returns whether the driver reports progress, as one does that is about to be moved. */
  private boolean isDriverRunning(JobEntry job) {
    WorkerProcess host = job.driver().host();
    WorkerEntry worker = host == null ? null : catalog.getWorkers().findLiveWorker(host);
    return worker != null
        && !detector.isLate(worker)
        && !detector.getHealth().isDegraded(worker.getInfo())
        && findProgress(job) != null
        && getState(worker.getProcess(), job.getLease()).failure == null;
  }

  /** Returns why {@code job} needs a new driver now, or null. */
  private @Nullable String findAssignmentCause(JobEntry job) {
    WorkerProcess host = job.driver().host();
    if (host == null) {
      if (job.export() != null) {
        return "export driver";
      }
      return job.getState() == JobState.LOADING ? "first driver" : "new plan";
    }
    WorkerEntry worker = catalog.getWorkers().findLiveWorker(host);
    if (worker == null) {
      return host.workerId() + " went down or restarted";
    }
    if (detector.isUnreachable(worker)) {
      return host.workerId() + " accepts no requests";
    }
    // Both delays grow with each attempt, so an overloaded cluster cannot exhaust the attempts
    // quickly.
    int attemptCount = job.driver().attemptCount();
    if (detector.isUnresponsive(worker)
        && detector.getSilenceMillis(worker)
            > detector.getTimeouts().getDriverSilenceMillis(attemptCount)) {
      return host.workerId() + " is unresponsive";
    }
    String problem = findHostingProblem(job, worker.getInfo(), getMinHostTaskMemoryBytes(job));
    DriverState state = getState(host, job.getLease());
    state.recordCommits(job, environment.getTimeMillis());
    if (problem != null && isMoveDue(worker.getInfo(), state)) {
      return problem;
    }
    return environment.getTimeMillis() - state.observedMillis
            >= (attemptCount - 1) * RETRY_DELAY_MILLIS
        ? state.failure
        : null;
  }

  /**
   * A move discards the work since the last commit. So a driver on a host with a mild fault moves
   * at its next commit, unless that takes several times as long as the work that it would discard.
   */
  private boolean isMoveDue(WorkerInfo host, DriverState state) {
    OptionalLong faultMillis = detector.getHealth().findMildFaultMillis(host);
    return faultMillis.isEmpty()
        || environment.getTimeMillis() - faultMillis.getAsLong()
            >= MOVE_DELAY_FACTOR * (faultMillis.getAsLong() - state.commitMillis);
  }

  /** Returns false if no driver slot is free. */
  private boolean assignDriver(JobEntry job, long offerBytes, String cause) {
    if (job.driver().attemptCount() >= MAX_ATTEMPT_COUNT) {
      Reason reason =
          new Reason(
              ErrorCode.DRIVER_FAILED,
              "%d consecutive drivers committed nothing; the last cause: %s. See the workers' logs for job=%d"
                  .formatted(MAX_ATTEMPT_COUNT, cause, job.id()));
      appender.proposeRecord(
          new CatalogRecord.ApplyDriverRequest(
              new CatalogMessage.FailJob(job.getLease(), reason, job.execution().counters())));
      return true;
    }
    long minTaskMemoryBytes = getMinHostTaskMemoryBytes(job);
    DriverPlacement.Slot slot =
        placement.reserveSlot(
            job.driver().host(),
            offerBytes,
            placement.getSlotClass(job),
            worker -> findHostingProblem(job, worker, minTaskMemoryBytes));
    if (slot == null) {
      return false;
    }
    assigningJobIds.add(job.id());
    appender.appendRecord(
        new CatalogRecord.AssignDriver(
            new JobLease(job.id(), catalog.getHistory().getNextEpoch(job)), slot.host(), cause),
        _ -> {
          assigningJobIds.remove(job.id());
          placement.releaseSlot(slot);
          startDriver(job.id());
        });
    return true;
  }

  /** Sends a job's committed assignment to its host, unless that is done or in progress. */
  public void startDriver(long jobId) {
    JobEntry job = catalog.findJob(jobId);
    if (job == null || job.isFinished() || job.driver().host() == null) {
      return;
    }
    WorkerProcess host = job.driver().host();
    WorkerEntry worker = catalog.getWorkers().findLiveWorker(host);
    DriverState state = getState(host, job.getLease());
    if (worker != null && !state.started && environment.getTimeMillis() >= state.nextStartMillis) {
      state.nextStartMillis = Long.MAX_VALUE;
      environment.callWorker(
          worker.getInfo(),
          new DriverMessage.StartDriver(
              job.createAssignment(InputMonitor.createPolicy(catalog, job)),
              host.incarnation(),
              catalog.getHistory().catalogId()),
          detector.getTimeouts().getDriverStartMillis(),
          reply -> handleStartReply(host, state, reply));
    }
  }

  private void handleStartReply(WorkerProcess host, DriverState state, Message reply) {
    if (state.started) {
      return;
    }
    state.observedMillis = environment.getTimeMillis();
    if (reply instanceof Message.Failure(Reason reason)) {
      state.failure = host.workerId() + " rejected the driver: " + reason.message();
    } else if (!(reply instanceof Message.Unreachable)) {
      state.started = true;
    } else if (++state.failedStartCount < MAX_FAILED_START_COUNT) {
      state.nextStartMillis = state.observedMillis + RETRY_DELAY_MILLIS;
    } else {
      state.failure = host.workerId() + " is unreachable from the leading coordinator";
    }
  }

  /** Records the drivers in a heartbeat, and notices those that are missing from it. */
  public void recordProgress(WorkerProcess host, List<DriverProgress> drivers) {
    long nowMillis = environment.getTimeMillis();
    Map<JobLease, DriverState> states = statesByHost.getOrDefault(host, Map.of());
    states.values().forEach(state -> state.missedHeartbeatCount += state.started ? 1 : 0);
    for (DriverProgress progress : drivers) {
      DriverState state = states.get(progress.lease());
      JobEntry job = catalog.findJob(progress.lease().jobId());
      if (state != null && job != null) {
        state.started = true;
        state.missedHeartbeatCount = 0;
        state.observedMillis = nowMillis;
        state.failure = null;
        state.progress = progress;
        if (progress.shortage() != null) {
          partitions.recordShortage(job, host, progress.shortage());
        }
        if (job.getState() == JobState.ACCEPTED && progress.waitingFor() == null) {
          appender.proposeRecord(new CatalogRecord.MarkJobRunning(job.id()));
        }
      }
    }
    for (DriverState state : states.values()) {
      if (state.missedHeartbeatCount >= MAX_MISSED_HEARTBEAT_COUNT
          && nowMillis - state.observedMillis >= RETRY_DELAY_MILLIS) {
        state.failure = "the driver on " + host.workerId() + " stopped";
      }
    }
  }

  /** Returns the latest report of the job's current driver, or null. */
  public @Nullable DriverProgress findProgress(JobEntry job) {
    WorkerProcess host = job.driver().host();
    return host == null ? null : getState(host, job.getLease()).progress;
  }

  /**
   * Returns how many of the blocks that an unfinished job cannot recompute lack a replica. The
   * count is unknown unless the driver has seen the current membership and disk faults.
   */
  public OptionalInt countUnderReplicatedBlocks(JobEntry job) {
    if (job.getState() == JobState.LOADING && job.driver().host() == null) {
      return OptionalInt.of(0);
    }
    DriverProgress.ReplicaReport report = findReplicaReport(job);
    return report == null
        ? OptionalInt.empty()
        : OptionalInt.of(report.underReplicatedBlockCount());
  }

  /** Returns the fewest replicas of one of those blocks, or 0 if that is unknown. */
  public int getMinReplicaCount(JobEntry job) {
    DriverProgress.ReplicaReport report = findReplicaReport(job);
    return report == null ? 0 : report.minReplicaCount();
  }

  private DriverProgress.@Nullable ReplicaReport findReplicaReport(JobEntry job) {
    DriverProgress progress = findProgress(job);
    DriverProgress.ReplicaReport report = progress == null ? null : progress.replicaReport();
    return report != null && report.fingerprint() == detector.getDiskView().fingerprint()
        ? report
        : null;
  }

  /** Returns whether the host of the job's driver is live and accepts requests. */
  public boolean hasDriver(JobEntry job) {
    WorkerProcess host = job.driver().host();
    WorkerEntry worker = host == null ? null : catalog.getWorkers().findLiveWorker(host);
    return worker != null && !detector.isUnreachable(worker);
  }

  /** Returns the worker that jobs without a driver lack, or null if they only lack a slot. */
  public @Nullable String describeMissingHost() {
    if (!catalog.getWorkers().hasWorkerUp()) {
      return "a worker that is up";
    }
    return catalog.getWorkers().getEntries().stream()
            .map(detector::getVerdict)
            .anyMatch(WorkerEligibility::canHostDrivers)
        ? null
        : "a worker that accepts requests from the leading coordinator";
  }

  public boolean isDriverHost(WorkerProcess process) {
    return statesByHost.containsKey(process);
  }

  private DriverState getState(WorkerProcess host, JobLease lease) {
    return statesByHost
        .computeIfAbsent(host, _ -> new HashMap<>())
        .computeIfAbsent(lease, _ -> new DriverState());
  }

  static boolean isActive(JobEntry job) {
    return !job.isFinished() && !job.isWaitingForInput();
  }

  private void countActiveJobs() {
    activeJobCount = (int) catalog.getJobs().stream().filter(DriverSupervisor::isActive).count();
    countedLastJobId = catalog.getLastJobId();
  }

  /**
   * Returns the number of jobs that required a driver at the last check or submission. The first
   * drivers of a batch choose their widths from it before the next check.
   */
  public int getActiveJobCount() {
    if (countedLastJobId != catalog.getLastJobId()) {
      countActiveJobs();
    }
    return activeJobCount;
  }
}
