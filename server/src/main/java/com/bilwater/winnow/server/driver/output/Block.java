package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.driver.cluster.MachineLedger;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.storage.replication.CopyDeferral;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A block of the job, its replicas, and how many it should have. */
public final class Block {
  final List<Replica> replicas = new ArrayList<>(2);

  BlockInfo info;

  /** The estimated records of an uploaded chunk that is left after acceptance, and otherwise 0. */
  long chunkRecords;

  boolean complete;
  boolean retired;
  int targetReplicaCount = 1;
  boolean durable;
  int failedCopyCount;
  long nextCopyMillis;

  /** When {@link ThirdReplicaEvictor} last chose one of its replicas. */
  long evictionMillis = Long.MIN_VALUE;

  /** Until when the driver orders no copy of it from or to a worker that runs a load task. */
  long deferredUntilMillis = Long.MIN_VALUE;

  /** Whether its writer orders its second replica. */
  boolean copiedByWriter;

  /** Whether the block is committed input, so that no commit waits for its further replicas. */
  boolean accepted;

  /** The replicas that a check requires, or 0 unless the log references it as irreplaceable. */
  int minReplicaCount;

  /** Whether it is part of a manifest that can be written again, since no log entry has it. */
  boolean commitPending;

  /** Whether a deletion waits for the verification of the replicas that are kept. */
  boolean verificationPending;

  /** Whether its files may be another catalog's, so that none counts as a replica yet. */
  boolean unverified;

  Block(BlockInfo info, boolean complete) {
    this.info = info;
    this.complete = complete;
  }

  /** Returns the records in the complete ones of {@code blocks}. */
  public static long countRecords(List<Block> blocks) {
    long recordCount = 0;
    for (Block block : blocks) {
      recordCount += block.complete ? block.info.recordCount() : 0;
    }
    return recordCount;
  }

  /** Returns the bytes of one replica of each of {@code blocks}. */
  public static long countBytes(List<Block> blocks) {
    long byteCount = 0;
    for (Block block : blocks) {
      byteCount += block.info.byteCount();
    }
    return byteCount;
  }

  public BlockInfo getInfo() {
    return info;
  }

  public boolean isComplete() {
    return complete;
  }

  public boolean isRetired() {
    return retired;
  }

  public long getId() {
    return info.blockId();
  }

  /** Returns whether the block is an uploaded chunk or a manifest. */
  public boolean isRaw() {
    return info.recordCount() == 0 && info.byteCount() > 0;
  }

  /** Returns whether the worker must keep {@code replica}, which is being deleted, if it has it. */
  boolean isIrreplaceable(Replica replica) {
    return complete
        && !retired
        && (!replica.surplus
            || (durable
                && countConfirmedMachines()
                    < Math.min(targetReplicaCount, ReplicaCounts.MIN_DURABLE_REPLICAS)));
  }

  /** Lowers the block's replication, which makes its further replicas surplus. */
  public void limitReplicas(int maxCount) {
    targetReplicaCount = Math.min(targetReplicaCount, maxCount);
  }

  /**
   * Records that a log entry references the block, or is about to, and that it cannot be
   * recomputed.
   */
  public void markReferenced(int newMinReplicaCount) {
    minReplicaCount = newMinReplicaCount;
  }

  /** Records that a long load has written the block, whose copies are deferred. */
  public void deferCopies(long nowMillis) {
    deferredUntilMillis = nowMillis + CopyDeferral.MAX_DELAY_MILLIS;
  }

  public void setCommitPending(boolean pending) {
    commitPending = pending;
  }

  public void markAccepted() {
    accepted = true;
  }

  /** Returns the worker that stores, or is about to store, the first replica. */
  public WorkerState getFirstWorker() {
    return replicas.getFirst().worker;
  }

  /** Returns the workers with a replica in any state. */
  public List<WorkerState> listWorkers() {
    return replicas.stream().map(replica -> replica.worker).toList();
  }

  /** Returns whether {@code worker} had a complete replica when it last answered. */
  public boolean isHeldBy(WorkerState worker) {
    Replica replica = findReplica(worker);
    return replica != null && replica.state == Replica.State.PRESENT;
  }

  /** Returns one worker with a confirmed replica per machine. */
  public List<WorkerState> listConfirmedWorkers() {
    Set<MachineLedger> machines = new HashSet<>();
    return replicas.stream()
        .filter(replica -> isConfirmed(replica) && machines.add(replica.worker.getMachine()))
        .map(replica -> replica.worker)
        .toList();
  }

  /** Returns the workers with a confirmed replica. */
  List<WorkerInfo> listConfirmedHolders() {
    List<WorkerInfo> holders = new ArrayList<>(replicas.size());
    for (Replica replica : replicas) {
      if (isConfirmed(replica)) {
        holders.add(replica.worker.getInfo());
      }
    }
    return holders;
  }

  long getCappedRecords() {
    return info.capped() ? info.recordCount() : chunkRecords;
  }

  @Nullable Replica findReplica(WorkerState worker) {
    for (Replica replica : replicas) {
      if (replica.worker.equals(worker)) {
        return replica;
      }
    }
    return null;
  }

  private boolean isReadable(Replica replica) {
    return replica.state == Replica.State.PRESENT && !unverified;
  }

  /** Returns whether a responsive worker holds the block. */
  public boolean isAvailable() {
    for (Replica replica : replicas) {
      if (isReadable(replica) && replica.worker.isResponsive()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a responsive worker that is not degraded holds the block. */
  public boolean hasReliableHolder() {
    for (Replica replica : replicas) {
      if (isReadable(replica) && replica.worker.isResponsive() && !replica.worker.isDegraded()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the workers that hold the block and are not down, the healthy ones first. */
  public List<WorkerState> getHolders() {
    List<WorkerState> holders = new ArrayList<>(replicas.size());
    int healthyCount = 0;
    for (Replica replica : replicas) {
      WorkerState worker = replica.worker;
      if (isReadable(replica) && !worker.isDown()) {
        holders.add(worker.isHealthy() ? healthyCount++ : holders.size(), worker);
      }
    }
    return holders;
  }

  /** Returns the holders' addresses in the order in which a remote reader tries them. */
  public List<String> getAddresses() {
    if (durable && info.byteCount() >= WriteGrant.BLOCK_BYTES / 2) {
      // A scan of large blocks runs on their writer, unless that is too slow.
      return getCopySources();
    }
    List<String> addresses = new ArrayList<>(replicas.size());
    for (WorkerState holder : getHolders()) {
      addresses.add(holder.getInfo().address());
    }
    return addresses;
  }

  /**
   * Returns the holders' addresses, with the writer last among the healthy ones: it has sent the
   * most.
   */
  List<String> getCopySources() {
    return listCopySources().stream().map(holder -> holder.getInfo().address()).toList();
  }

  List<WorkerState> listCopySources() {
    return getHolders().reversed().stream()
        .sorted(Comparator.comparing(holder -> !holder.isHealthy()))
        .toList();
  }

  /** Returns whether {@code replica} is retained, and nothing has put that in doubt since. */
  boolean isConfirmed(Replica replica) {
    return isRetained(replica) && replica.worker.isInventoried();
  }

  /**
   * Returns whether {@code replica} was stored, fsynced if required, and on a worker that is up.
   */
  boolean isRetained(Replica replica) {
    return isReadable(replica)
        && (replica.durable || !durable)
        && replica.worker.isRetainingReplicas();
  }

  /** Returns the number of distinct machines with a confirmed replica. */
  public int countConfirmedMachines() {
    int machineCount = 0;
    for (int index = 0; index < replicas.size(); index++) {
      Replica replica = replicas.get(index);
      boolean counted = isConfirmed(replica);
      for (int earlier = 0; counted && earlier < index; earlier++) {
        Replica other = replicas.get(earlier);
        counted =
            !(other.worker.getMachine().equals(replica.worker.getMachine()) && isConfirmed(other));
      }
      machineCount += counted ? 1 : 0;
    }
    return machineCount;
  }
}
