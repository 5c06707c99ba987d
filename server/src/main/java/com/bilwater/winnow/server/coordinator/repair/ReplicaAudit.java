package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.QuarantinePurge;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.coordinator.jobs.DriverSupervisor;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The progress of {@code winnow cluster check}, for which repairs read every replica. It is not
 * logged: a client that finds another check id after a failover starts again.
 */
public final class ReplicaAudit {
  private final Catalog catalog;
  private final ReplicaCensus census;
  private final LeaderEnvironment environment;
  private final ReplicaTargets targets;
  private final DriverSupervisor drivers;
  private final FailureDetector detector;
  private final Predicate<JobEntry> repairPending;
  private final Set<Long> jobIds = new TreeSet<>();
  private final Set<Long> pendingJobIds = new HashSet<>();
  private final Map<Long, UnfinishedJobCheck> checksByJobId = new HashMap<>();
  private long checkId;
  private long startCount;
  private long verifiedReplicaCount;
  private long damagedReplicaCount;

  ReplicaAudit(
      Catalog catalog,
      ReplicaCensus census,
      LeaderEnvironment environment,
      ReplicaTargets targets,
      DriverSupervisor drivers,
      FailureDetector detector,
      Predicate<JobEntry> repairPending) {
    this.repairPending = repairPending;
    this.targets = targets;
    this.drivers = drivers;
    this.detector = detector;
    this.catalog = catalog;
    this.census = census;
    this.environment = environment;
  }

  /**
   * Starts a check of every retained result and unfinished job. A check in progress keeps its id
   * and its counts.
   */
  public ReplicaCheck startCheck() {
    if (getProgress().pendingResultCount() == 0) {
      checkId = Math.max(checkId + 1, environment.getWallClockMillis());
      verifiedReplicaCount = 0;
      damagedReplicaCount = 0;
    }
    catalog.getJobs().stream()
        .filter(ReplicaAudit::mayHaveBlocks)
        .forEach(job -> jobIds.add(job.id()));
    startCount++;
    pendingJobIds.addAll(jobIds);
    checksByJobId.values().forEach(UnfinishedJobCheck::cancelCheck);
    for (long jobId : jobIds) {
      JobEntry job = catalog.getJob(jobId);
      if (!job.isFinished()) {
        checksByJobId.put(jobId, new UnfinishedJobCheck(jobId, environment, this::countReplicas));
      }
    }
    return getProgress();
  }

  /** Returns the state of the latest check, which has id 0 if this leader has started none. */
  public ReplicaCheck getProgress() {
    jobIds.removeIf(jobId -> !mayHaveBlocks(catalog.findJob(jobId)));
    // A job that finishes while it is pending has its result checked by a repair.
    for (long jobId : List.copyOf(checksByJobId.keySet())) {
      if (!jobIds.contains(jobId) || catalog.getJob(jobId).isFinished()) {
        Objects.requireNonNull(checksByJobId.remove(jobId)).cancelCheck();
      }
    }
    List<WorkerInfo> workers = targets.listUpWorkers();
    long oldestHeartbeatMillis = detector.getOldestHeartbeatMillis();
    pendingJobIds.retainAll(jobIds);
    List<String> underReplicatedJobIds = new ArrayList<>();
    List<String> lostJobIds = new ArrayList<>();
    int stalledCount = 0;
    int unconfirmedCount = 0;
    for (long jobId : jobIds) {
      JobEntry job = catalog.getJob(jobId);
      UnfinishedJobCheck check = checksByJobId.get(jobId);
      if (check != null) {
        switch (check.updateState(
            drivers.countUnderReplicatedBlocks(job),
            workers,
            detector.getDiskView(),
            oldestHeartbeatMillis)) {
          case REPLICATED -> pendingJobIds.remove(jobId);
          case UNDER_REPLICATED -> {
            underReplicatedJobIds.add(Long.toString(jobId));
            stalledCount++;
          }
          case PENDING -> {}
        }
      } else if (!isPending(jobId) && repairPending.test(job)) {
        // A holder has restarted or reported damage since its replicas were read.
        unconfirmedCount++;
      } else if (!isPending(jobId) && census.countUnderReplicatedBlocks(job) > 0) {
        (job.getLoss() == null ? underReplicatedJobIds : lostJobIds).add(Long.toString(jobId));
      }
    }
    return new ReplicaCheck(
        checkId,
        jobIds.size(),
        pendingJobIds.size() - stalledCount + unconfirmedCount,
        verifiedReplicaCount,
        damagedReplicaCount,
        underReplicatedJobIds,
        lostJobIds);
  }

  /**
   * Makes the workers delete their quarantined files, which a lost result might still need.
   *
   * @throws WinnowException unless the latest check has ended and found no fault but missing
   *     replicas for which the purge may make room
   */
  public void purgeQuarantines(Consumer<QuarantinePurge> onFinished) {
    ReplicaCheck check = getProgress();
    if (check.id() == 0
        || check.pendingResultCount() > 0
        || check.underReplicatedJobIds().stream().anyMatch(this::preventsPurge)
        || !check.lostJobIds().isEmpty()) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "A purge requires a check that finds no lost block, and no replica that is missing for lack of machines, but the latest one is %s; start the workers that are down, and repeat 'winnow cluster check'"
              .formatted(
                  check.id() == 0
                      ? "not from this leader"
                      : "pending for %d jobs, with the under-replicated jobs %s and the lost jobs %s"
                          .formatted(
                              check.pendingResultCount(),
                              check.underReplicatedJobIds(),
                              check.lostJobIds())));
    }
    new QuarantinePurger(onFinished).startPurge(catalog.getWorkers().getEntries(), environment);
  }

  /**
   * Quarantined files count against the cap and the disks, so only their purge may make room for a
   * missing replica. It cannot if every machine that is up has one already.
   */
  private boolean preventsPurge(String jobId) {
    JobEntry job = catalog.getJob(Long.parseLong(jobId));
    long replicaCount =
        job.isFinished() ? census.getMinReplicaCount(job) : drivers.getMinReplicaCount(job);
    return replicaCount == 0
        || (replicaCount < StoredResult.TARGET_REPLICA_COUNT
            && replicaCount >= targets.getReachableReplicaCount());
  }

  private static boolean mayHaveBlocks(@Nullable JobEntry job) {
    return job != null && (job.isFinished() ? job.getResult() != null : !job.isWaitingForInput());
  }

  private void countReplicas(BlockMessage.ReplicasVerified verified) {
    verifiedReplicaCount += verified.intactReplicaCount();
    damagedReplicaCount += verified.damagedReplicaCount();
  }

  boolean isPending(long jobId) {
    return pendingJobIds.contains(jobId);
  }

  /**
   * Returns the consumer for the committed outcome of a repair that starts now and reads every
   * replica. That repair does not satisfy a later start of the check.
   */
  Consumer<RepairOutcome> createOutcomeConsumer(long jobId) {
    long repairStartCount = startCount;
    return outcome -> recordOutcome(jobId, outcome, repairStartCount);
  }

  private void recordOutcome(long jobId, RepairOutcome outcome, long repairStartCount) {
    if (repairStartCount == startCount) {
      pendingJobIds.remove(jobId);
    }
    verifiedReplicaCount += outcome.verifiedReplicaCount();
    damagedReplicaCount += outcome.damagedReplicaCount();
  }
}
