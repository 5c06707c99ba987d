package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.round.OutputKind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
final class CapacityReclaimer {
  private static final long STALL_MILLIS = 5000;
  private static final int MIN_DISK_FAILURES = 16;

  private final Engine engine;
  private final DiskRebalancer diskRebalancer;
  private long nextReclaimMillis;
  private long nextDiskCheckMillis;
  private boolean sequential;

  CapacityReclaimer(Engine engine) {
    this.engine = engine;
    diskRebalancer = new DiskRebalancer(engine);
  }

  /** Returns the index of the last stage whose tasks may start. */
  int getMaxLaunchStageIndex() {
    return sequential ? findFirstIncompleteStageIndex() : Stage.UNFINISHED_INDEX;
  }

  /** Frees disk space while writes fail or most disks are full. */
  void reclaimDiskSpace() {
    diskRebalancer.finishMoves();
    checkFreeDiskSpace();
    if (!engine.context.hasRecentDiskFailure()) {
      return;
    }
    engine.blocks.deletionDeferrable = false;
    diskRebalancer.startMoves();
    if (engine.context.diskFailureCount
        >= MIN_DISK_FAILURES + engine.workers.getRing().size() / 16) {
      engine.context.diskFailureCount = 0;
      reduceReplication();
      deleteUnplannedBlocks();
      if (engine.context.getDiskStallMillis() > STALL_MILLIS) {
        discardLaterStages();
      }
    }
  }

  /**
   * Deletes unreserved replicas even if no write of this job fails: other jobs may need the space.
   */
  private void checkFreeDiskSpace() {
    long now = engine.context.getTimeMillis();
    if (now < nextDiskCheckMillis) {
      return;
    }
    nextDiskCheckMillis = now + WorkerState.DISK_FAILURE_BACKOFF_MILLIS;
    List<WorkerState> workers = engine.workers.getRing();
    if (2 * workers.stream().filter(WorkerState::isDiskFull).count() > workers.size()) {
      reduceReplication();
      deleteSurplusReplicas();
    }
  }

  void reclaimCapacity() {
    long now = engine.context.getTimeMillis();
    if (now < nextReclaimMillis) {
      return;
    }
    nextReclaimMillis = now + JobDriver.TICK_MILLIS;
    engine.placement.reportShortage();
    deleteUnplannedBlocks();
    if (!engine.placement.isAtCap()) {
      return;
    }
    if (engine.replicator.isIdle()) {
      rebalanceReplicas();
    }
    if (engine.context.getWaitMillis() > STALL_MILLIS) {
      discardLaterStages();
    }
  }

  private void deleteUnplannedBlocks() {
    engine.scheduler.releaseUnplannedCapacity();
    engine.lineage.retireRecomputedOutputs();
    deleteSurplusReplicas();
  }

  /**
   * Deletes the replicas that hedged copies, returning workers and rebalancing have made surplus.
   */
  private void deleteSurplusReplicas() {
    engine.blocks.deletionDeferrable = false;
    for (Block block : engine.blocks.getBlocks()) {
      if (block.replicas.size() <= block.targetReplicaCount) {
        continue;
      }
      List<Replica> replicas =
          block.replicas.stream()
              .filter(replica -> block.isConfirmed(replica) && replica.worker.isUsable())
              .sorted(
                  Comparator.comparingLong(replica -> replica.worker.machine.getChargedRecords()))
              .toList();
      Map<MachineLedger, Replica> keptReplicas = new HashMap<>();
      for (int index = 0;
          index < replicas.size() && keptReplicas.size() < block.targetReplicaCount;
          index++) {
        keptReplicas.putIfAbsent(replicas.get(index).worker.machine, replicas.get(index));
      }
      if (keptReplicas.size() == block.targetReplicaCount) {
        engine.replicator.deleteSurplus(
            block,
            block.replicas.stream()
                .filter(
                    replica ->
                        replica.state == Replica.State.PRESENT
                            && replica.worker.isUsable()
                            && !keptReplicas.containsValue(replica))
                .toList());
      }
    }
  }

  /**
   * Copies blocks from full machines to the emptiest one, which makes the originals surplus. A
   * block needs room on several machines, so capacity on a single one is of no use.
   */
  private void rebalanceReplicas() {
    Placement placement = engine.placement;
    long blockRecords = placement.getCap().blockRecords();
    WorkerState target = placement.findEmptiestWorker();
    if (target == null) {
      return;
    }
    Set<MachineLedger> relievedMachines = new HashSet<>();
    for (Block block : engine.blocks.getBlocks()) {
      if (block.getCappedRecords() > 0
          && block.replicas.size() == block.targetReplicaCount
          && placement.canStore(target, block.getCappedRecords() + blockRecords)
          && block.replicas.stream()
              .allMatch(
                  replica ->
                      block.isConfirmed(replica)
                          && replica.worker.isUsable()
                          && !replica.worker.machine.equals(target.machine))
          && block.replicas.stream()
              .map(replica -> replica.worker)
              .anyMatch(
                  holder ->
                      placement.isFull(holder)
                          && !holder.deletionPending
                          && relievedMachines.add(holder.machine))) {
        engine.replicator.copyBlock(block, target);
      }
    }
  }

  private void discardLaterStages() {
    int stageIndex = findFirstIncompleteStageIndex();
    if (!sequential) {
      sequential = true;
      engine.context.logEvent("is stalled for lack of storage, and runs one stage at a time");
    }
    engine.scheduler.discardTasksAfter(stageIndex);
    for (Stage stage : engine.lineage.getStages()) {
      if (stage.index > stageIndex) {
        stage.getBlocks(OutputKind::isCapped).forEach(engine.blocks::retireBlock);
      }
    }
    reduceReplication();
  }

  /**
   * Gives up the third replicas of the input and the manifests, and postpones the result's until
   * its shuffle is retired.
   */
  private void reduceReplication() {
    engine.reloader.disableReloads();
    boolean shuffleRetained =
        !engine.commits.isEmpty()
            || engine.scheduler.getActiveTasks().stream().anyMatch(task -> task.output != null);
    for (Stage stage : engine.lineage.getStages()) {
      if (stage.index == 0 || shuffleRetained) {
        stage.getBlocks(_ -> true).forEach(CapacityReclaimer::dropThirdReplica);
      }
    }
    engine.blocks.getBlocks().stream()
        .filter(Block::isRaw)
        .forEach(CapacityReclaimer::dropThirdReplica);
  }

  private static void dropThirdReplica(Block block) {
    block.targetReplicaCount = Math.min(block.targetReplicaCount, Replicator.MIN_DURABLE_REPLICAS);
  }

  private int findFirstIncompleteStageIndex() {
    int stageIndex =
        engine.scheduler.getActiveTasks().stream()
            .mapToInt(task -> task.stage.index)
            .reduce(engine.lineage.findUncommittedStageIndex(), Math::min);
    for (Stage stage : engine.lineage.getStages()) {
      if (stage.index < stageIndex
          && stage.getBlocks(kind -> !kind.isShuffle()).stream()
              .anyMatch(
                  block ->
                      block.isAvailable()
                          && block.countConfirmedMachines() < Replicator.MIN_DURABLE_REPLICAS)) {
        return stage.index;
      }
    }
    return stageIndex;
  }
}
