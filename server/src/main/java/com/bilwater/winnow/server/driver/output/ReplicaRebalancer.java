package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.MachineLedger;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.Topology;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Frees capacity under the input-fraction cap without losing a required replica. */
public final class ReplicaRebalancer {
  private final BlockTable blocks;
  private final Placement placement;
  private final Replicator replicator;

  ReplicaRebalancer(BlockTable blocks, Placement placement, Replicator replicator) {
    this.blocks = blocks;
    this.placement = placement;
    this.replicator = replicator;
  }

  /**
   * Deletes the replicas that hedged copies, returning workers and rebalancing have made surplus.
   */
  public void deleteSurplusReplicas() {
    deleteSurplusReplicas(worker -> worker.getMachine().getChargedRecords());
  }

  /** Like {@link #deleteSurplusReplicas()}, but frees the disks with the least free space. */
  public void deleteSurplusReplicasByDiskSpace() {
    deleteSurplusReplicas(worker -> -worker.disk.estimateFreeBytes());
  }

  private void deleteSurplusReplicas(ToLongFunction<WorkerState> getFillLevel) {
    blocks.setDeletionDeferrable(false);
    for (Block block : blocks.getBlocks()) {
      if (block.replicas.size() <= block.targetReplicaCount) {
        continue;
      }
      List<WorkerInfo> holders =
          block.replicas.stream()
              .filter(replica -> block.isConfirmed(replica) && replica.worker.isUsable())
              .map(replica -> replica.worker)
              .sorted(Comparator.comparingLong(getFillLevel))
              .map(WorkerState::getInfo)
              .toList();
      Topology topology = placement.getTopology(block);
      if (ReplicaPlanner.isSpreadSufficient(topology, holders, block.targetReplicaCount)) {
        List<WorkerInfo> surplus =
            ReplicaPlanner.listSurplus(topology, holders, block.targetReplicaCount);
        replicator.deleteSurplus(
            block,
            block.replicas.stream()
                .filter(
                    replica -> replica.state == Replica.State.PRESENT && replica.worker.isUsable())
                .filter(
                    replica ->
                        !block.isConfirmed(replica) || surplus.contains(replica.worker.getInfo()))
                .toList());
      }
    }
  }

  /**
   * Reduces {@code block} to its oldest usable replica, because a running reader may have started
   * before the others existed.
   */
  public void deleteLaterReplicas(Block block) {
    block.limitReplicas(1);
    List<Replica> replicas =
        block.replicas.stream()
            .dropWhile(replica -> !block.isConfirmed(replica) || !replica.worker.isUsable())
            .skip(1)
            .filter(replica -> replica.state != Replica.State.DELETING)
            .toList();
    replicator.deleteSurplus(block, replicas);
  }

  /**
   * Copies blocks from full machines to the emptiest one, which makes the originals surplus. A
   * block needs room on several machines, so capacity on a single one is of no use.
   */
  public void rebalanceReplicas() {

    long blockRecords = placement.getCap().blockRecords();
    WorkerState target = placement.findEmptiestWorker();
    if (target == null) {
      return;
    }
    Set<MachineLedger> relievedMachines = new HashSet<>();
    for (Block block : blocks.getBlocks()) {
      if (block.getCappedRecords() > 0
          && block.replicas.size() == block.targetReplicaCount
          && placement.canStore(target, block.getCappedRecords() + blockRecords)
          && block.replicas.stream()
              .allMatch(
                  replica ->
                      block.isConfirmed(replica)
                          && replica.worker.isUsable()
                          && !replica.worker.getMachine().equals(target.getMachine()))
          && block.replicas.stream()
              .map(replica -> replica.worker)
              .anyMatch(
                  holder ->
                      placement.isFull(holder)
                          && !blocks.isDeletionPending(holder)
                          && replicator.canMoveReplica(block, holder, target)
                          && relievedMachines.add(holder.getMachine()))) {
        replicator.copyBlock(block, target);
      }
    }
  }
}
