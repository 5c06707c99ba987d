package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Charges machines for the files that are no replicas, because a read or an unlink has failed, or
 * because they are quarantined.
 */
final class UnusableFiles {
  /** {@code sequence} is above the id of every request that preceded the charge. */
  private record Charge(long recordCount, long sequence, boolean quarantined) {}

  private final DriverContext context;
  private final Map<Long, Block> blocksById;
  private final Map<WorkerState, Map<Long, Charge>> chargesByWorker = new LinkedHashMap<>();

  UnusableFiles(DriverContext context, Map<Long, Block> blocksById) {
    this.context = context;
    this.blocksById = blocksById;
  }

  /** Sets the charge for a block's files. A {@code recordCount} of 0 stands for the block's own. */
  void chargeFiles(WorkerState worker, long blockId, long recordCount, boolean quarantined) {
    Block block = blocksById.get(blockId);
    Map<Long, Charge> charges = chargesByWorker.computeIfAbsent(worker, _ -> new HashMap<>());
    long previousCount = charges.getOrDefault(blockId, new Charge(0, 0, false)).recordCount();
    long chargedCount =
        Math.max(
            recordCount == 0 ? previousCount : recordCount,
            block == null ? 0 : block.getCappedRecords());
    charges.put(blockId, new Charge(chargedCount, context.createId(), quarantined));
    worker.addStoredRecords(chargedCount - previousCount);
    context.recordHeldRecords(worker.getMachine());
  }

  /** Returns whether a purge of the quarantines would release a charge. */
  boolean hasQuarantinedFiles() {
    return chargesByWorker.entrySet().stream()
        .filter(entry -> !entry.getKey().isDown())
        .flatMap(entry -> entry.getValue().values().stream())
        .anyMatch(Charge::quarantined);
  }

  /** Corrects the charges that were made before the size of {@code block} was known. */
  void recordBlockSize(Block block) {
    chargesByWorker.forEach(
        (worker, charges) -> {
          Charge charge = charges.get(block.getId());
          if (charge != null && charge.recordCount() == 0) {
            chargeFiles(worker, block.getId(), 0, charge.quarantined());
          }
        });
  }

  /** Applies the reply to the listing {@code requestId}, which releases no later charge. */
  void applyListing(WorkerState worker, BlockMessage.BlockList listing, long requestId) {
    Map<Long, Long> recordsByBlockId = listing.unusableRecordsByBlockId();
    Map<Long, Charge> charges = chargesByWorker.getOrDefault(worker, new HashMap<>());
    for (Map.Entry<Long, Charge> entry : List.copyOf(charges.entrySet())) {
      if (entry.getValue().sequence() < requestId
          && !recordsByBlockId.containsKey(entry.getKey())) {
        worker.addStoredRecords(-entry.getValue().recordCount());
        charges.remove(entry.getKey());
      }
    }
    Set<Long> replicaIds =
        listing.blocks().stream().map(BlockInfo::blockId).collect(Collectors.toSet());
    recordsByBlockId.forEach(
        (blockId, recordCount) -> {
          Block block = blocksById.get(blockId);
          // The reply to the replica's deletion transfers its charge.
          boolean chargedAsReplica =
              block != null && block.findReplica(worker) != null && !replicaIds.contains(blockId);
          if (!chargedAsReplica) {
            chargeFiles(worker, blockId, recordCount, listing.quarantinedIds().contains(blockId));
          }
        });
  }
}
