package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.coordinator.jobs.DriverSupervisor;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import com.bilwater.winnow.server.migration.ChecksumClient;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a {@link ResultRepair} for each result that needs one, and commits its outcome.
 *
 * <p>The log requests a repair when a holder restarts, drains, goes down or reports damage, and
 * keeps the lease of an unfinished one, so a new leader repeats it. The leader also repeats
 * repairs, at growing intervals, while a result lacks replicas or a second zone or rack, or a
 * heartbeat contradicts its manifest.
 *
 * <p>The repair of a result of an earlier release begins with its migration, in which one worker
 * finds the files that reproduce the published digests. The log then requests another repair.
 *
 * <p>Copies to degraded workers are slow, so a separate fallback repair makes them, for one result
 * at a time. It takes no slot of the others, and stops when its result is due for one of them.
 */
public final class RepairSupervisor {

  private static final Logger LOG = LoggerFactory.getLogger(RepairSupervisor.class);
  private static final long MIN_RETRY_DELAY_MILLIS = 1_000;
  private static final long MAX_RETRY_DELAY_MILLIS = 600_000;
  private static final long MAX_FALLBACK_REPAIR_MILLIS = 120_000;
  private static final long SCAN_INTERVAL_MILLIS = 1_000;

  /** What this leader remembers of a result that has needed a repair recently. */
  private static final class RepairState {
    /** Workers outside the manifest that may hold replicas. */
    final Set<String> otherHolderIds = new TreeSet<>();

    /** The draining processes whose replicas the last committed repair has considered. */
    Set<WorkerProcess> listedProcesses = Set.of();

    boolean running;
    boolean retryRequired;

    /** Whether a download waits for the migration. */
    boolean downloadWaiting;

    long endMillis = Long.MIN_VALUE;
    long nextRetryMillis = Long.MIN_VALUE;
    long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
    long lossDeadlineMillis = Long.MAX_VALUE;
    long nextFallbackMillis = Long.MIN_VALUE;
    long fallbackDelayMillis = MIN_RETRY_DELAY_MILLIS;
  }

  /** The running fallback repair. {@code repair} is null until its lease is committed. */
  private record Fallback(long jobId, long deadlineMillis, @Nullable ResultRepair repair) {}

  private final Catalog catalog;
  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final ReplicaTargets targets;
  private final ReplicaCensus census;
  private final ReplicaAudit audit;
  private final RepairThrottle throttle;
  private final Map<Long, RepairState> statesByJobId = new HashMap<>();

  /** The failed exports that this leader has checked. Their manifests may have missed a loss. */
  private final Set<Long> failedExportIds = new HashSet<>();

  /** The results that lacked a replica at the last scan, which a degraded worker may take. */
  private final Set<Long> fallbackJobIds = new TreeSet<>();

  /** The steps of large repairs of which each check runs one. */
  private final Queue<Runnable> laterSteps = new ArrayDeque<>();

  private @Nullable Fallback fallback;
  private int runningCount;
  private int fallbackReplicaCount;
  private Set<WorkerProcess> drainingProcesses = Set.of();
  private long nextScanMillis = Long.MIN_VALUE;

  public RepairSupervisor(
      Catalog catalog,
      LeaderEnvironment environment,
      RecordAppender appender,
      DriverSupervisor drivers,
      FailureDetector detector) {
    this.catalog = catalog;
    this.environment = environment;
    this.appender = appender;
    targets = new ReplicaTargets(catalog.getWorkers(), detector, environment);
    census = new ReplicaCensus(catalog, targets);
    audit =
        new ReplicaAudit(
            catalog, census, environment, targets, drivers, detector, this::isRepairPending);
    throttle = new RepairThrottle(catalog);
  }

  public ReplicaAudit getAudit() {
    return audit;
  }

  /** Returns whether a repair has yet to confirm the manifest of a result that is not lost. */
  private boolean isRepairPending(JobEntry job) {
    return job.getLoss() == null
        && (job.driver().repairRequested()
            || (job.driver().host() != null && !isFallback(job.id())));
  }

  /** Migrates a result before those that no client has asked for. */
  public void recordDownload(JobEntry job) {
    StoredResult result = job.getResult();
    if (result != null && result.needsMigration()) {
      getState(job.id()).downloadWaiting = true;
    }
  }

  private boolean isDownloadWaiting(JobEntry job) {
    RepairState state = statesByJobId.get(job.id());
    return state != null && state.downloadWaiting;
  }

  /**
   * Returns the blocks with too few confirmed replicas. None is confirmed until its repair ends.
   */
  public long countUnderReplicatedBlocks() {
    long blockCount = 0;
    for (JobEntry job : catalog.getJobs()) {
      if (job.getResult() != null) {
        blockCount +=
            job.driver().repairRequested() || job.driver().host() != null
                ? census.countBlocks(job)
                : census.countUnderReplicatedBlocks(job);
      }
    }
    return blockCount;
  }

  /**
   * Returns whether {@code process} may have a replica that the job's result needs, although the
   * manifest does not list it.
   */
  public boolean mayDependOn(JobEntry job, WorkerProcess process) {
    RepairState state = statesByJobId.get(job.id());
    return census.isBelowMinimum(job)
        && (state == null
            || job.driver().repairRequested()
            || !state.listedProcesses.contains(process));
  }

  /** Compares the replicas that a worker has after its garbage collection with the manifests. */
  public void recordHeldJobs(String workerId, List<MembershipMessage.HeldJob> heldJobs) {
    for (MembershipMessage.HeldJob heldJob : heldJobs) {
      JobEntry job = catalog.findJob(heldJob.jobId());
      if (job == null || job.getResult() == null || heldJob.blockCount() == 0) {
        continue;
      }
      if (job.driver().epoch() != heldJob.collectedEpoch()) {
        recordPossibleHolder(job.id(), workerId);
        continue;
      }
      int surplusCount = heldJob.blockCount() - census.countReplicas(job, workerId);
      if (surplusCount < 0
          || census.hasSurplusReplicas(job)
          || census.canSpreadBlock(job, workerId)
          || (surplusCount > 0 && (targets.isRetaining(workerId) || job.getLoss() != null))) {
        RepairState state = getState(job.id());
        state.retryRequired = true;
        if (state.otherHolderIds.add(workerId) && job.getLoss() != null) {
          state.nextRetryMillis = Long.MIN_VALUE;
        }
      }
    }
  }

  /**
   * A repair that lacks a block keeps its lease, so no worker collects the job meanwhile. Any
   * worker with files of it may have the block, as after a restore of an older manifest.
   */
  private void recordPossibleHolder(long jobId, String workerId) {
    RepairState state = statesByJobId.get(jobId);
    if (state != null
        && state.lossDeadlineMillis != Long.MAX_VALUE
        && state.otherHolderIds.add(workerId)) {
      state.nextRetryMillis = Long.MIN_VALUE;
    }
  }

  public void checkResults(boolean jobsActive) {
    if (!laterSteps.isEmpty()) {
      laterSteps.remove().run();
    }
    long nowMillis = environment.getTimeMillis();
    if (nowMillis >= nextScanMillis) {
      nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
      scanResults(nowMillis);
    }
    List<JobEntry> waitingJobs =
        catalog.getJobs().stream()
            .filter(job -> isRepairDue(job, nowMillis))
            .sorted(
                Comparator.comparing((JobEntry job) -> !isDownloadWaiting(job))
                    .thenComparing(job -> !job.driver().repairRequested())
                    .thenComparingLong(this::getLastRepairMillis))
            .toList();
    throttle.selectRepairs(waitingJobs, runningCount, jobsActive).forEach(this::acquireLease);
    updateFallbackRepair(nowMillis);
  }

  private void updateFallbackRepair(long nowMillis) {
    if (fallback != null) {
      JobEntry job = catalog.findJob(fallback.jobId());
      ResultRepair repair = fallback.repair();
      if (repair != null && job != null && needsNewRepair(job, getState(job.id()), nowMillis)) {
        getState(job.id()).fallbackDelayMillis = MIN_RETRY_DELAY_MILLIS;
        repair.stopRepair();
      } else if (repair != null && (job == null || nowMillis >= fallback.deadlineMillis())) {
        repair.stopRepair();
      }
      return;
    }
    fallbackJobIds.stream()
        .map(catalog::findJob)
        .filter(job -> job != null && isFallbackDue(job, nowMillis))
        .min(Comparator.comparingLong(job -> getState(job.id()).nextFallbackMillis))
        .ifPresent(
            job -> {
              fallback = new Fallback(job.id(), Long.MAX_VALUE, null);
              acquireLease(job);
            });
  }

  private boolean isFallbackDue(JobEntry job, long nowMillis) {
    RepairState state = getState(job.id());
    return !state.running
        && nowMillis >= state.nextFallbackMillis
        && !isRepairDue(job, nowMillis)
        && needsFallbackRepair(job);
  }

  private boolean needsFallbackRepair(JobEntry job) {
    StoredResult result = job.getResult();
    return result != null
        && job.driver().host() == null
        && job.getLoss() == null
        && !result.needsMigration()
        && (result.minReplicaCount() < fallbackReplicaCount
            || !result.holderIds().stream().allMatch(targets::canStore));
  }

  private boolean isFallback(long jobId) {
    return fallback != null && fallback.jobId() == jobId;
  }

  private long getLastRepairMillis(JobEntry job) {
    RepairState state = statesByJobId.get(job.id());
    return state == null ? Long.MIN_VALUE : state.endMillis;
  }

  private void scanResults(long nowMillis) {
    census.forgetDeletedJobs();
    statesByJobId.keySet().removeIf(jobId -> catalog.findJob(jobId) == null);
    statesByJobId
        .values()
        .removeIf(
            state ->
                !state.running
                    && !state.retryRequired
                    && nowMillis - MAX_RETRY_DELAY_MILLIS
                        > Math.max(state.nextRetryMillis, state.nextFallbackMillis));
    int replicaCount = targets.getReachableReplicaCount();
    census.refreshTopology();
    fallbackReplicaCount = targets.hasFallbackTarget() ? targets.getFallbackReplicaCount() : 0;
    fallbackJobIds.clear();
    failedExportIds.removeIf(jobId -> catalog.findJob(jobId) == null);
    Set<WorkerProcess> previousProcesses = drainingProcesses;
    drainingProcesses = targets.listDrainingProcesses();
    for (JobEntry job : catalog.getJobs()) {
      StoredResult result = job.getResult();
      if (fallbackReplicaCount > 0 && needsFallbackRepair(job)) {
        fallbackJobIds.add(job.id());
      }
      if (result != null && !drainingProcesses.isEmpty() && census.isBelowMinimum(job)) {
        RepairState state = getState(job.id());
        state.retryRequired |= !state.listedProcesses.containsAll(drainingProcesses);
        if (!previousProcesses.containsAll(drainingProcesses)) {
          state.nextRetryMillis = Long.MIN_VALUE;
          state.retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
        }
      } else if (result != null
          && !drainingProcesses.isEmpty()
          && result.holderIds().stream().anyMatch(targets::isDraining)) {
        // The other holders suffice, because a degraded worker has ceased to count.
        getState(job.id()).retryRequired = true;
      }
      if (result != null
          && job.driver().host() == null
          && (job.getLoss() != null
              || result.needsMigration()
              || (job.getState() == JobState.FAILED && failedExportIds.add(job.id()))
              || result.minReplicaCount() < replicaCount
              || (replicaCount == StoredResult.TARGET_REPLICA_COUNT
                  && !result.holderIds().stream().allMatch(targets::isRetaining)))) {
        getState(job.id()).retryRequired = true;
      }
    }
  }

  private boolean isRepairDue(JobEntry job, long nowMillis) {
    if (job.getResult() == null) {
      return false;
    }
    RepairState state = statesByJobId.get(job.id());
    if (state != null && state.running) {
      return false;
    }
    if (job.driver().repairRequested()) {
      // Each worker of a fleet that restarts requests it again.
      return state == null || nowMillis - MIN_RETRY_DELAY_MILLIS >= state.endMillis;
    }
    if (job.driver().host() != null) {
      return state == null
          || nowMillis >= Math.min(state.nextRetryMillis, state.lossDeadlineMillis);
    }
    return needsNewRepair(job, state, nowMillis);
  }

  private boolean needsNewRepair(JobEntry job, @Nullable RepairState state, long nowMillis) {
    return job.driver().repairRequested()
        || audit.isPending(job.id())
        || (state != null && state.retryRequired && nowMillis >= state.nextRetryMillis);
  }

  private void acquireLease(JobEntry job) {
    RepairState state = getState(job.id());
    JobLease lease = new JobLease(job.id(), catalog.getHistory().getNextEpoch(job));
    state.running = true;
    state.downloadWaiting = false;
    if (job.driver().repairRequested() || state.endMillis == Long.MIN_VALUE) {
      state.listedProcesses = Set.of();
      state.retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
    }
    runningCount += isFallback(job.id()) ? 0 : 1;
    appender.appendRecord(
        new CatalogRecord.StartRepair(lease),
        rejection -> {
          JobEntry entry = catalog.findJob(job.id());
          StoredResult result = entry == null ? null : entry.getResult();
          if (rejection == null && result != null) {
            startRepair(lease, result, state);
          } else {
            endRepair(lease.jobId(), state);
          }
        });
  }

  private void startRepair(JobLease lease, StoredResult result, RepairState state) {
    LOG.info("job={} epoch={} The leader repairs its result", lease.jobId(), lease.epoch());
    Set<String> workerIds = new LinkedHashSet<>(result.holderIds());
    workerIds.addAll(state.otherHolderIds);
    // Repairs and export drivers stop listing a holder after a read error, but it keeps the file.
    if (result.minReplicaCount() == 0) {
      targets.listUpWorkers().forEach(worker -> workerIds.add(worker.id()));
    }
    if (census.isBelowMinimum(catalog.getJob(lease.jobId()))) {
      targets.listDrainingProcesses().stream()
          .map(WorkerProcess::workerId)
          .sorted()
          .forEach(workerIds::add);
    }
    state.retryRequired &= isFallback(lease.jobId());
    ResultManifest manifest = result.decodeManifest();
    List<WorkerInfo> workers =
        workerIds.stream().map(targets::findAnsweringWorker).filter(Objects::nonNull).toList();
    if (!result.needsMigration() || workers.isEmpty()) {
      repairReplicas(lease, manifest, workerIds, state);
      return;
    }
    // Each attempt has another epoch, so a faulty worker does not get them all.
    WorkerInfo searcher = workers.get(Math.floorMod(lease.jobId() + lease.epoch(), workers.size()));
    ChecksumClient.findChecksums(
        new MigrationMessage.FindChecksums(
            lease,
            0,
            workers.stream().map(WorkerInfo::address).toList(),
            new MigrationMessage.ResultBlocks(manifest)),
        (request, timeoutMillis, onReply) ->
            environment.callWorker(searcher, request, timeoutMillis, onReply),
        checksums -> {
          List<ResultManifest.Replicas> blocks = ChecksumClient.applyChecksums(manifest, checksums);
          JobEntry job = catalog.findJob(lease.jobId());
          if (job == null) {
            endRepair(lease.jobId(), state);
          } else if (blocks.isEmpty()) {
            repairReplicas(lease, manifest, workerIds, state);
          } else {
            appender.appendRecord(
                new CatalogRecord.FinishRepair(lease, blocks, job.getLoss(), true),
                _ -> endRepair(lease.jobId(), state));
          }
        });
  }

  private void repairReplicas(
      JobLease lease, ResultManifest manifest, Set<String> workerIds, RepairState state) {
    ResultRepair.Mode mode = selectMode(lease.jobId());
    Consumer<RepairOutcome> onCommitted =
        mode == ResultRepair.Mode.AUDIT ? audit.createOutcomeConsumer(lease.jobId()) : _ -> {};
    ResultRepair repair =
        new ResultRepair(
            lease,
            manifest,
            mode,
            catalog.getJob(lease.jobId()).driver().stoppedWorkers(),
            environment,
            targets,
            laterSteps::add,
            outcome -> commitOutcome(lease, outcome, state, onCommitted));
    if (mode == ResultRepair.Mode.FALLBACK) {
      fallback =
          new Fallback(
              lease.jobId(), environment.getTimeMillis() + MAX_FALLBACK_REPAIR_MILLIS, repair);
    }
    repair.startRepair(workerIds);
  }

  private ResultRepair.Mode selectMode(long jobId) {
    if (isFallback(jobId)) {
      return ResultRepair.Mode.FALLBACK;
    }
    return audit.isPending(jobId) ? ResultRepair.Mode.AUDIT : ResultRepair.Mode.ORDINARY;
  }

  private void commitOutcome(
      JobLease lease,
      RepairOutcome outcome,
      RepairState state,
      Consumer<RepairOutcome> onCommitted) {
    ResultManifest.Replicas unavailableBlock = outcome.unavailableBlock();
    long nowMillis = environment.getTimeMillis();
    state.lossDeadlineMillis =
        unavailableBlock == null
            ? Long.MAX_VALUE
            : Math.min(state.lossDeadlineMillis, nowMillis + Timeouts.RESTART_MILLIS);
    if (unavailableBlock != null
        && !unavailableBlock.workerIds().isEmpty()
        && nowMillis < state.lossDeadlineMillis
        && !isLossReported(lease.jobId())) {
      outcome.changedBlocks().forEach(block -> state.otherHolderIds.addAll(block.workerIds()));
      endRepair(lease.jobId(), state);
      return;
    }
    Reason loss = describeLoss(outcome);
    appender.appendRecord(
        new CatalogRecord.FinishRepair(
            lease, outcome.changedBlocks().isEmpty() ? null : outcome.changedBlocks(), loss, true),
        rejection -> {
          if (rejection == null && loss == null) {
            state.otherHolderIds.clear();
          }
          if (rejection == null) {
            state.listedProcesses = outcome.drainingProcesses();
            onCommitted.accept(outcome);
          }
          if (!outcome.changedBlocks().isEmpty()) {
            state.nextFallbackMillis = Long.MIN_VALUE;
            state.fallbackDelayMillis = MIN_RETRY_DELAY_MILLIS;
          }
          endRepair(lease.jobId(), state);
        });
  }

  private boolean isLossReported(long jobId) {
    JobEntry job = catalog.findJob(jobId);
    return job != null && job.getLoss() != null;
  }

  /** A manifest omits a holder after a read error, so a silent worker may have any block. */
  private static @Nullable Reason describeLoss(RepairOutcome outcome) {
    ResultManifest.Replicas block = outcome.unavailableBlock();
    if (block == null) {
      return null;
    }
    if (!block.block().hasChecksum()) {
      return new Reason(
          ErrorCode.RESULT_LOST,
          "The files on the workers that answer do not reproduce the digest that an earlier release"
              + " has published; restore any workers that are down, check the workers' mounts, or"
              + " submit the job again");
    }
    return new Reason(
        ErrorCode.RESULT_LOST,
        block.workerIds().isEmpty()
            ? "No worker that answers has an intact replica of result block %x; restore any workers that are down, check the workers' mounts, or submit the job again"
                .formatted(block.block().blockId())
            : "Result block %x is only on the workers %s, which do not answer or cannot read it; restore one of them, or submit the job again"
                .formatted(block.block().blockId(), block.workerIds()));
  }

  private void endRepair(long jobId, RepairState state) {
    state.running = false;
    state.endMillis = environment.getTimeMillis();
    if (isFallback(jobId)) {
      fallback = null;
      state.nextFallbackMillis = state.endMillis + state.fallbackDelayMillis;
      state.fallbackDelayMillis = increaseDelay(state.fallbackDelayMillis);
    } else {
      runningCount--;
      state.nextRetryMillis = state.endMillis + state.retryDelayMillis;
      state.retryDelayMillis = increaseDelay(state.retryDelayMillis);
    }
  }

  private static long increaseDelay(long delayMillis) {
    return Math.min(MAX_RETRY_DELAY_MILLIS, delayMillis * 3 / 2);
  }

  private RepairState getState(long jobId) {
    return statesByJobId.computeIfAbsent(jobId, _ -> new RepairState());
  }
}
