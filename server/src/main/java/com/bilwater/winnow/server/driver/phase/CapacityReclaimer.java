package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerDisk;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes room when a block or replica fits nowhere.
 *
 * <p>Admission covers the plan, but faults add what the plan does not count: duplicate attempts,
 * surplus replicas, recomputed rounds, and free capacity that sits on too few machines. Those are
 * undone at once. If the job still stalls at the cap or on full disks, all output after the
 * earliest incomplete stage is discarded and the stages run one at a time, so the job stores no
 * more than it planned to at that stage.
 */
public final class CapacityReclaimer {
  private static final int MIN_DISK_FAILURES = 16;

  private final JobServices job;

  /**
   * The workers whose full disks have left other jobs no third machine for a result. They stay
   * listed, because a disk that is no longer full is not polled.
   */
  private final Set<WorkerState> contendedWorkers = new HashSet<>();

  private long nextReclaimMillis;
  private long nextDiskCheckMillis;
  private boolean sequential;

  public CapacityReclaimer(JobServices job) {
    this.job = job;
  }

  /** Returns the index of the last stage whose tasks may start. */
  public int getMaxLaunchStageIndex() {
    return sequential ? findFirstIncompleteStageIndex() : Stage.UNFINISHED_INDEX;
  }

  /** Frees disk space for missing second replicas, and while writes fail or most disks are full. */
  public void reclaimDiskSpace() {
    job.storage.thirdReplicaEvictor.evictReplicas();
    job.storage.diskRebalancer.finishMoves();
    checkFreeDiskSpace();
    if (!job.context.hasRecentDiskFailure()) {
      return;
    }
    job.storage.blocks.setDeletionDeferrable(false);
    job.storage.diskRebalancer.startMoves();
    if (job.context.pollDiskFailures(MIN_DISK_FAILURES + job.workers.getRing().size() / 16)) {
      reduceReplication();
      deleteUnplannedBlocks();
      if (job.context.getDiskStallMillis() > Timeouts.STALL_MILLIS) {
        discardLaterStages();
      }
    }
  }

  /** Frees full disks even if no write of this job fails: other jobs may need the space. */
  private void checkFreeDiskSpace() {
    long now = job.context.getTimeMillis();
    if (now < nextDiskCheckMillis) {
      return;
    }
    nextDiskCheckMillis = now + WorkerDisk.FAILURE_BACKOFF_MILLIS;
    List<WorkerState> ring = job.workers.getRing();
    List<WorkerState> fullWorkers = ring.stream().filter(worker -> worker.disk.isFull()).toList();
    boolean otherJobsActive = job.context.environment.getClusterView().activeJobCount() > 1;
    boolean thirdMachineMissing =
        otherJobsActive
            && !fullWorkers.isEmpty()
            && countMachinesWithSpace() < ReplicaCounts.FULL_REPLICAS;
    if (thirdMachineMissing) {
      contendedWorkers.addAll(fullWorkers);
    } else if (!otherJobsActive) {
      contendedWorkers.clear();
    }
    boolean mostDisksFull = 2 * fullWorkers.size() > ring.size();
    if (thirdMachineMissing || mostDisksFull) {
      reduceReplication();
    }
    if (mostDisksFull || !contendedWorkers.isEmpty()) {
      job.storage.replicaRebalancer.deleteSurplusReplicasByDiskSpace();
      job.storage.diskRebalancer.startMovesFrom(contendedWorkers);
    }
  }

  private long countMachinesWithSpace() {
    return job.workers.getRing().stream()
        .filter(worker -> worker.isRetainingReplicas() && !worker.disk.isFull())
        .map(WorkerState::getMachine)
        .distinct()
        .count();
  }

  public void reclaimCapacity() {
    long now = job.context.getTimeMillis();
    if (now < nextReclaimMillis) {
      return;
    }
    nextReclaimMillis = now + DriverContext.TICK_MILLIS;
    job.storage.placement.reportShortage();
    deleteUnplannedBlocks();
    if (!job.storage.placement.isAtCap()) {
      return;
    }
    if (job.storage.replicator.isIdle()) {
      job.storage.replicaRebalancer.rebalanceReplicas();
    }
    if (job.context.getWaitMillis() > Timeouts.STALL_MILLIS) {
      discardLaterStages();
    }
  }

  private void deleteUnplannedBlocks() {
    job.scheduler.releaseUnplannedCapacity();
    job.lineage.retireRecomputedOutputs();
    job.storage.replicaRebalancer.deleteSurplusReplicas();
  }

  private void discardLaterStages() {
    int stageIndex = findFirstIncompleteStageIndex();
    if (!sequential) {
      sequential = true;
      job.context.logEvent("is stalled for lack of storage, and runs one stage at a time");
    }
    job.scheduler.adoption.discardEarlierOutputs();
    job.scheduler.discardTasksAfter(stageIndex);
    for (Stage stage : job.lineage.getStages()) {
      if (stage.getIndex() > stageIndex) {
        stage.getBlocks(OutputKind::isCapped).forEach(job.storage.blocks::retireBlock);
      }
    }
    reduceReplication();
  }

  /**
   * Reduces the input and the manifests to their promised replicas, and postpones the result's
   * third replicas until its shuffle is retired.
   */
  private void reduceReplication() {
    int inputReplicaCount = job.storage.replicator.getInputReplicaCount();
    job.reloader.discardUnneededReloads();
    boolean shuffleRetained =
        !job.commits.isEmpty()
            || job.scheduler.getActiveTasks().stream()
                .anyMatch(task -> task.isFinished() || task.stage.writesBlocks);
    for (Stage stage : job.lineage.getStages()) {
      if (stage.getIndex() == 0 || shuffleRetained) {
        int replicaCount =
            stage.getIndex() == 0 ? inputReplicaCount : ReplicaCounts.MIN_DURABLE_REPLICAS;
        stage.getBlocks(_ -> true).forEach(block -> block.limitReplicas(replicaCount));
      }
    }
    job.storage.blocks.getBlocks().stream()
        .filter(Block::isRaw)
        .forEach(block -> block.limitReplicas(inputReplicaCount));
  }

  private int findFirstIncompleteStageIndex() {
    int stageIndex =
        job.scheduler.getActiveTasks().stream()
            .mapToInt(task -> task.stage.getIndex())
            .reduce(job.lineage.findUncommittedStageIndex(), Math::min);
    for (Stage stage : job.lineage.getStages()) {
      if (stage.getIndex() < stageIndex
          && stage.getBlocks(kind -> !kind.isShuffle()).stream()
              .anyMatch(
                  block ->
                      block.isAvailable()
                          && block.countConfirmedMachines() < ReplicaCounts.MIN_DURABLE_REPLICAS)) {
        return stage.getIndex();
      }
    }
    return stageIndex;
  }
}
