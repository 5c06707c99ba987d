package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.server.storage.store.CapLedger;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A worker's data directory, which outlives its processes. */
final class SimulatedDisk {
  String machineId;
  long capacityBytes;

  /** Changes when the disk is replaced. */
  long directoryId = 1;

  /** The number of active faults that make every write fail. */
  int fullFaultCount;

  /** The real ledger of the current process, in which block ids own the charges. */
  CapLedger ledger = new CapLedger();

  private final InvariantChecker checker;
  private final Set<SimulatedBlock> blocks = new LinkedHashSet<>();
  private final Set<SimulatedBlock> unsyncedDeletions = new LinkedHashSet<>();
  private long storedBytes;

  SimulatedDisk(InvariantChecker checker, String machineId, long capacityBytes) {
    this.checker = checker;
    this.machineId = machineId;
    this.capacityBytes = capacityBytes;
  }

  /** Gives a new process a ledger with the files that it finds, and no share. */
  void resetLedger() {
    ledger = new CapLedger();
    blocks.forEach(this::chargeBlock);
  }

  private void chargeBlock(SimulatedBlock block) {
    ledger.setCharge(
        block.job.id, block.info.blockId(), block.info.capped() ? block.info.recordCount() : 0);
  }

  long getStoredBytes() {
    return storedBytes;
  }

  long getFreeBytes() {
    return Math.max(0, getSignedFreeBytes());
  }

  long getSignedFreeBytes() {
    return fullFaultCount > 0 ? 0 : capacityBytes - storedBytes;
  }

  /** Returns the blocks whose replica on this disk matches {@code filter}. */
  List<SimulatedBlock> listBlocks(Predicate<SimulatedBlock.Replica> filter) {
    return blocks.stream().filter(block -> filter.test(block.replicas.get(this))).toList();
  }

  /** Returns the replica of {@code block}, which is new and incomplete if there was none. */
  SimulatedBlock.Replica openReplica(SimulatedBlock block, int epoch) {
    SimulatedBlock.Replica replica = block.replicas.get(this);
    if (replica == null) {
      if (block.info.byteCount() > getFreeBytes()) {
        throw new WinnowException(
            ErrorCode.INSUFFICIENT_DISK, "A disk of " + machineId + " is full");
      }
      replica = new SimulatedBlock.Replica();
      replica.writerEpoch = epoch;
      addReplica(block, replica);
    }
    return replica;
  }

  private void addReplica(SimulatedBlock block, SimulatedBlock.Replica replica) {
    block.replicas.put(this, replica);
    blocks.add(block);
    chargeBlock(block);
    storedBytes += block.info.byteCount();
    checker.addHeldRecords(block.job, machineId, replica.resurrected ? 0 : block.cappedRecords);
  }

  void syncReplica(SimulatedBlock.Replica replica) {
    replica.durable = true;
    unsyncedDeletions.clear();
  }

  /** Deletes a replica at the request of a driver or of garbage collection. */
  void deleteReplica(SimulatedBlock block) {
    SimulatedBlock.Replica replica = block.replicas.get(this);
    removeReplica(block);
    block.recordDeletion(this, replica);
    if (replica != null && replica.isIntact()) {
      block.deletedReplicaCount++;
      checker.checkDeletion(block);
      if (replica.durable) {
        unsyncedDeletions.add(block);
      }
    }
  }

  void removeReplica(SimulatedBlock block) {
    SimulatedBlock.Replica replica = block.replicas.remove(this);
    if (replica != null) {
      blocks.remove(block);
      ledger.setCharge(block.job.id, block.info.blockId(), 0);
      storedBytes -= block.info.byteCount();
      checker.addHeldRecords(block.job, machineId, replica.resurrected ? 0 : -block.cappedRecords);
    }
  }

  /** Undoes the writes and deletions that were not fsynced. */
  void losePower() {
    Set<SimulatedBlock> survivors = new LinkedHashSet<>(unsyncedDeletions);
    survivors.addAll(listBlocks(replica -> replica.durable));
    restoreSnapshot(survivors);
  }

  /** Replaces the content of the disk with {@code snapshot}. */
  void restoreSnapshot(Collection<SimulatedBlock> snapshot) {
    unsyncedDeletions.clear();
    for (SimulatedBlock block : List.copyOf(blocks)) {
      if (!snapshot.contains(block)) {
        block.corruptReplica(this);
        removeReplica(block);
      }
    }
    for (SimulatedBlock block : snapshot) {
      if (!blocks.contains(block)) {
        SimulatedBlock.Replica replica = new SimulatedBlock.Replica();
        replica.complete = true;
        replica.durable = true;
        replica.resurrected = true;
        addReplica(block, replica);
      }
    }
  }
}
