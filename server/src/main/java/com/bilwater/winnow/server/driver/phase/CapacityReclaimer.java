package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerDisk;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.commit.CommitQueue;
import com.bilwater.winnow.server.driver.input.InputReloader;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.schedule.Lineage;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.List;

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
  private static final long STALL_MILLIS = 5000;
  private static final int MIN_DISK_FAILURES = 16;

  private final DriverContext context;
  private final WorkerTable workers;
  private final JobStorage storage;
  private final TaskScheduler scheduler;
  private final Lineage lineage;
  private final CommitQueue commits;
  private final InputReloader reloader;

  private long nextReclaimMillis;
  private long nextDiskCheckMillis;
  private boolean sequential;

  public CapacityReclaimer(
      DriverContext context,
      WorkerTable workers,
      JobStorage storage,
      TaskScheduler scheduler,
      Lineage lineage,
      CommitQueue commits,
      InputReloader reloader) {
    this.context = context;
    this.workers = workers;
    this.storage = storage;
    this.scheduler = scheduler;
    this.lineage = lineage;
    this.commits = commits;
    this.reloader = reloader;
  }

  /** Returns the index of the last stage whose tasks may start. */
  public int getMaxLaunchStageIndex() {
    return sequential ? findFirstIncompleteStageIndex() : Stage.UNFINISHED_INDEX;
  }

  /** Frees disk space while writes fail or most disks are full. */
  public void reclaimDiskSpace() {
    storage.diskRebalancer.finishMoves();
    checkFreeDiskSpace();
    if (!context.hasRecentDiskFailure()) {
      return;
    }
    storage.blocks.setDeletionDeferrable(false);
    storage.diskRebalancer.startMoves();
    if (context.pollDiskFailures(MIN_DISK_FAILURES + workers.getRing().size() / 16)) {
      reduceReplication();
      deleteUnplannedBlocks();
      if (context.getDiskStallMillis() > STALL_MILLIS) {
        discardLaterStages();
      }
    }
  }

  /**
   * Deletes unreserved replicas even if no write of this job fails: other jobs may need the space.
   */
  private void checkFreeDiskSpace() {
    long now = context.getTimeMillis();
    if (now < nextDiskCheckMillis) {
      return;
    }
    nextDiskCheckMillis = now + WorkerDisk.FAILURE_BACKOFF_MILLIS;
    List<WorkerState> ring = workers.getRing();
    if (2 * ring.stream().filter(worker -> worker.disk.isFull()).count() > ring.size()) {
      reduceReplication();
      storage.replicaRebalancer.deleteSurplusReplicas();
    }
  }

  public void reclaimCapacity() {
    long now = context.getTimeMillis();
    if (now < nextReclaimMillis) {
      return;
    }
    nextReclaimMillis = now + DriverContext.TICK_MILLIS;
    storage.placement.reportShortage();
    deleteUnplannedBlocks();
    if (!storage.placement.isAtCap()) {
      return;
    }
    if (storage.replicator.isIdle()) {
      storage.replicaRebalancer.rebalanceReplicas();
    }
    if (context.getWaitMillis() > STALL_MILLIS) {
      discardLaterStages();
    }
  }

  private void deleteUnplannedBlocks() {
    scheduler.releaseUnplannedCapacity();
    lineage.retireRecomputedOutputs();
    storage.replicaRebalancer.deleteSurplusReplicas();
  }

  private void discardLaterStages() {
    int stageIndex = findFirstIncompleteStageIndex();
    if (!sequential) {
      sequential = true;
      context.logEvent("is stalled for lack of storage, and runs one stage at a time");
    }
    scheduler.discardTasksAfter(stageIndex);
    for (Stage stage : lineage.getStages()) {
      if (stage.getIndex() > stageIndex) {
        stage.getBlocks(OutputKind::isCapped).forEach(storage.blocks::retireBlock);
      }
    }
    reduceReplication();
  }

  /**
   * Gives up the third replicas of the input and the manifests, and postpones the result's until
   * its shuffle is retired.
   */
  private void reduceReplication() {
    reloader.disableReloads();
    boolean shuffleRetained =
        !commits.isEmpty()
            || scheduler.getActiveTasks().stream()
                .anyMatch(task -> task.isFinished() || task.stage.writesBlocks);
    for (Stage stage : lineage.getStages()) {
      if (stage.getIndex() == 0 || shuffleRetained) {
        stage.getBlocks(_ -> true).forEach(CapacityReclaimer::dropThirdReplica);
      }
    }
    storage.blocks.getBlocks().stream()
        .filter(Block::isRaw)
        .forEach(CapacityReclaimer::dropThirdReplica);
  }

  private static void dropThirdReplica(Block block) {
    block.limitReplicas(ReplicaCounts.MIN_DURABLE_REPLICAS);
  }

  private int findFirstIncompleteStageIndex() {
    int stageIndex =
        scheduler.getActiveTasks().stream()
            .mapToInt(task -> task.stage.getIndex())
            .reduce(lineage.findUncommittedStageIndex(), Math::min);
    for (Stage stage : lineage.getStages()) {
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
