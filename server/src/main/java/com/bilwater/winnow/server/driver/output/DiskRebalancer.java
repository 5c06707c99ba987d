package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.MachineLedger;
import com.bilwater.winnow.server.driver.cluster.WorkerDisk;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves replicas off full disks while a block lacks a machine for its next replica, and off the
 * disks that other jobs need.
 *
 * <p>If the job fits the disks and such a block fits nowhere, the free space is on the machines
 * that already hold the block. Those take other blocks from the full disks, about as many bytes as
 * wait for a replica. The original is deleted only after its copy is confirmed.
 */
public final class DiskRebalancer {
  private record Move(Block block, Replica source, Replica target) {}

  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final Replicator replicator;
  private final List<Move> moves = new ArrayList<>();
  private long nextStartMillis;

  DiskRebalancer(
      DriverContext context, WorkerTable workers, BlockTable blocks, Replicator replicator) {
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
    this.replicator = replicator;
  }

  /** Starts a batch of moves, unless the disks that the last one freed have yet to be retried. */
  public void startMoves() {
    long now = context.getTimeMillis();
    if (now < nextStartMillis) {
      return;
    }
    List<Block> unplaceable = replicator.findUnplaceableBlocks(_ -> true);
    if (unplaceable.isEmpty()) {
      nextStartMillis = now + DriverContext.TICK_MILLIS;
      return;
    }
    nextStartMillis = now + WorkerDisk.FAILURE_BACKOFF_MILLIS;
    List<MachineLedger> targetMachines =
        unplaceable.getFirst().getHolders().stream().map(holder -> holder.getMachine()).toList();
    List<WorkerState> targets =
        workers.getRing().stream()
            .filter(worker -> targetMachines.contains(worker.getMachine()))
            .sorted(Comparator.comparingLong(worker -> -worker.disk.estimateFreeBytes()))
            .toList();
    long remainingBytes = Block.countBytes(unplaceable);
    for (WorkerState target : targets) {
      for (Block block : blocks.getBlocks()) {
        if (remainingBytes <= 0) {
          return;
        }
        Replica source =
            replicator.canCopyBlock(block, target)
                ? findSource(
                    block,
                    target,
                    holder -> holder.disk.isFull() && !targetMachines.contains(holder.getMachine()))
                : null;
        if (source != null) {
          moves.add(new Move(block, source, replicator.copyBlock(block, target)));
          remainingBytes -= block.info.byteCount();
        }
      }
    }
  }

  /** Moves the accepted input from {@code sources} to disks with over twice their free space. */
  public void startMovesFrom(Set<WorkerState> sources) {
    if (sources.isEmpty() || !moves.isEmpty()) {
      return;
    }
    for (WorkerState target : workers.getRing()) {
      if (sources.contains(target) || target.disk.isFull()) {
        continue;
      }
      for (Block block : blocks.getBlocks()) {
        Replica source =
            block.accepted && replicator.canCopyBlock(block, target)
                ? findSource(
                    block,
                    target,
                    holder ->
                        sources.contains(holder)
                            && Math.max(0, holder.disk.estimateFreeBytes()) + WriteGrant.BLOCK_BYTES
                                < target.disk.estimateFreeBytes() / 2)
                : null;
        if (source != null) {
          moves.add(new Move(block, source, replicator.copyBlock(block, target)));
        }
      }
    }
  }

  /** Returns a movable replica of {@code block} whose holder matches {@code filter}. */
  private @Nullable Replica findSource(
      Block block, WorkerState target, Predicate<WorkerState> filter) {
    // The cap counts uploaded chunks on the machines that the upload chose.
    boolean pinned = block.isRaw() && context.assignment.maxInputFraction() < 1;
    if (block.retired || pinned || !isSettled(block, block.targetReplicaCount)) {
      return null;
    }
    return block.replicas.stream()
        .filter(replica -> isUsable(block, replica) && filter.test(replica.worker))
        .filter(replica -> replicator.canMoveReplica(block, replica.worker, target))
        .findFirst()
        .orElse(null);
  }

  /** Deletes the source replica of each move whose copy is confirmed. */
  public void finishMoves() {
    for (Move move : moves) {
      Block block = move.block();
      if (!move.target().requestPending && isSettled(block, block.targetReplicaCount + 1)) {
        replicator.deleteSurplus(block, List.of(move.source()));
      }
    }
    moves.removeIf(move -> !move.target().requestPending);
  }

  /**
   * Returns whether {@code machineCount} machines have a usable replica, and no copy is pending.
   */
  private static boolean isSettled(Block block, int machineCount) {
    return block.replicas.stream().noneMatch(replica -> replica.requestPending)
        && block.replicas.stream()
                .filter(replica -> isUsable(block, replica))
                .map(replica -> replica.worker.getMachine())
                .distinct()
                .count()
            >= machineCount;
  }

  private static boolean isUsable(Block block, Replica replica) {
    return block.isConfirmed(replica) && replica.worker.isUsable();
  }
}
