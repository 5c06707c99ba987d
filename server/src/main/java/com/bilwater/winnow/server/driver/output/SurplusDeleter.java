package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.Topology;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deletes surplus replicas. A block that cannot be recomputed loses one only after the holders of
 * the remaining replicas have read those and verified their checksums.
 */
final class SurplusDeleter {
  private static final long VERIFICATION_TIMEOUT_MILLIS = 10_000;

  private final DriverContext context;
  private final BlockTable blocks;
  private final Placement placement;
  private int pendingBlockCount;

  SurplusDeleter(DriverContext context, BlockTable blocks, Placement placement) {
    this.placement = placement;
    this.context = context;
    this.blocks = blocks;
  }

  /** Deletes nothing if a verification fails or too many are pending; the caller asks again. */
  void deleteReplicas(Block block, List<Replica> surplusReplicas) {
    if (!block.durable) {
      surplusReplicas.forEach(replica -> blocks.deleteSurplusReplica(block, replica));
      return;
    }
    List<Replica> keptReplicas =
        block.replicas.stream()
            .filter(replica -> block.isConfirmed(replica) && !surplusReplicas.contains(replica))
            .toList();
    if (surplusReplicas.isEmpty()
        || block.verificationPending
        || pendingBlockCount >= context.getRequestLimits().storeCount()) {
      return;
    }
    block.verificationPending = true;
    pendingBlockCount++;
    int targetCount = block.targetReplicaCount;
    verifyReplicas(
        block,
        keptReplicas.iterator(),
        intact -> {
          block.verificationPending = false;
          pendingBlockCount--;
          if (intact
              && block.targetReplicaCount <= targetCount
              && keptReplicas.stream().allMatch(block::isConfirmed)
              && keepsSecondZone(block, keptReplicas)) {
            surplusReplicas.forEach(replica -> blocks.deleteSurplusReplica(block, replica));
          }
        });
  }

  /** A second zone may have returned since the caller chose the surplus. */
  private boolean keepsSecondZone(Block block, List<Replica> keptReplicas) {
    Topology topology = placement.getTopology(block);
    return !topology.hasSeveralZones()
        || ReplicaPlanner.isSpreadSufficient(
            topology,
            keptReplicas.stream().map(replica -> replica.worker.getInfo()).toList(),
            Math.min(block.targetReplicaCount, ReplicaCounts.MIN_DURABLE_REPLICAS));
  }

  private void verifyReplicas(Block block, Iterator<Replica> replicas, Consumer<Boolean> onResult) {
    if (!replicas.hasNext()) {
      onResult.accept(true);
      return;
    }
    Replica replica = replicas.next();
    context.callWorker(
        replica.worker,
        new BlockMessage.VerifyBlock(context.lease.jobId(), block.getId(), block.info.checksum()),
        VERIFICATION_TIMEOUT_MILLIS,
        reply -> {
          if (reply instanceof BlockMessage.BlockVerified) {
            verifyReplicas(block, replicas, onResult);
            return;
          }
          if (DriverContext.hasCode(reply, ErrorCode.BLOCK_UNAVAILABLE)) {
            blocks.deleteReplica(block, replica);
          }
          onResult.accept(false);
        });
  }
}
