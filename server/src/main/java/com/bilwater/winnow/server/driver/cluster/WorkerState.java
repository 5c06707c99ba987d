package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import com.bilwater.winnow.server.policy.WorkerHealth;
import java.util.OptionalLong;

/**
 * One worker as a driver sees it. Other classes report observations, and only this class and {@link
 * WorkerTable} derive its health from them.
 */
public final class WorkerState {
  private static final long MAX_FAULTY_DISK_BACKOFF_MILLIS = 30_000;

  /** Dense, and fixed for the life of the driver. */
  public final int index;

  public final WorkerDisk disk;
  public final CopyProgress copyProgress = new CopyProgress();

  /** The job's load attempts on it whose end the driver has not seen. */
  private int loadAttemptCount;

  /** Changes when the worker restarts with another machine id. */
  private MachineLedger machine;

  /** This worker's share of the charges in {@link #machine}. */
  private long storedRecords;

  private long reservedRecords;
  private long bufferedRecords;
  private long rawBytes;
  private int uncountedChunkCount;

  private WorkerInfo info;

  /**
   * The health by the last pass, apart from {@link #unreachable} and the leader's verdict that it
   * is down.
   */
  private WorkerHealth assessedHealth = WorkerHealth.HEALTHY;

  private boolean unreachable;

  /** Whether it is degraded while the job can do without it. */
  private boolean excluded;

  private boolean cold;
  private boolean fallbackTarget;
  private boolean overloaded;
  private long lastHealthyMillis;

  /** When the unanswered attempt update was sent, or -1. */
  private long updateSentMillis = -1;

  private long unreadableUntilMillis = Long.MIN_VALUE;
  private long faultyDiskUntilMillis = Long.MIN_VALUE;
  private long faultyDiskBackoffMillis;

  /** False while the worker may hold other blocks of the job than the driver believes. */
  private boolean inventoried;

  private DiskView.Fault diskFault;

  /** Whether the driver has yet to learn what earlier drivers left on the worker. */
  private boolean firstInventoryMissing;

  /** The count that an earlier driver has logged, until the first inventory replaces it. */
  private OptionalLong loggedRecords = OptionalLong.empty();

  /** Whether it refused a connection while it was down, so that it runs no earlier attempt. */
  private boolean earlierProcessExited;

  WorkerState(
      int index,
      WorkerInfo info,
      MachineLedger machine,
      DiskView.Fault diskFault,
      boolean inventoried) {
    this.diskFault = diskFault;
    this.index = index;
    this.info = info;
    this.machine = machine;
    this.inventoried = inventoried;
    disk = new WorkerDisk(info.diskBytes());
    firstInventoryMissing = !inventoried;
    if (firstInventoryMissing) {
      machine.unlistedWorkers.add(this);
    }
  }

  public WorkerInfo getInfo() {
    return info;
  }

  public MachineLedger getMachine() {
    return machine;
  }

  public boolean sharesRack(WorkerState other) {
    return info.rack().equals(other.info.rack());
  }

  /** Applies a change of the cluster's membership. */
  void updateMembership(WorkerInfo newInfo) {
    inventoried &= info.incarnation() == newInfo.incarnation() && !isDown();
    cold |= info.incarnation() != newInfo.incarnation();
    info = newInfo;
  }

  /** Transfers this worker's charges to {@code newMachine}. */
  void moveToMachine(MachineLedger newMachine) {
    chargeMachine(-1);
    if (machine.unlistedWorkers.remove(this)) {
      newMachine.unlistedWorkers.add(this);
    }
    machine = newMachine;
    chargeMachine(1);
  }

  private void chargeMachine(int sign) {
    machine.addStoredRecords(sign * storedRecords);
    machine.addReservedRecords(sign * reservedRecords);
    machine.addBufferedRecords(sign * bufferedRecords);
    machine.addRawBytes(sign * rawBytes);
    machine.uncountedChunkCount += sign * uncountedChunkCount;
  }

  void chargeLoggedRecords(long recordCount) {
    loggedRecords = OptionalLong.of(recordCount);
    addReservedRecords(recordCount);
  }

  /** Returns whether it is down, and may still run the attempts of an earlier driver. */
  public boolean mayRunEarlierAttempts() {
    return isDown() && firstInventoryMissing && !earlierProcessExited;
  }

  boolean hasEarlierProcessExited() {
    return earlierProcessExited;
  }

  public void recordRefusedConnection() {
    earlierProcessExited |= isDown();
  }

  /** Returns whether {@link #getRecordCount} includes what earlier drivers left on it. */
  public boolean isRecordCountKnown() {
    return !firstInventoryMissing || loggedRecords.isPresent();
  }

  public long getRecordCount() {
    return storedRecords + reservedRecords;
  }

  public void addStoredRecords(long recordCount) {
    storedRecords += recordCount;
    machine.addStoredRecords(recordCount);
  }

  public void addReservedRecords(long recordCount) {
    reservedRecords += recordCount;
    machine.addReservedRecords(recordCount);
  }

  public void addBufferedRecords(long recordCount) {
    bufferedRecords += recordCount;
    machine.addBufferedRecords(recordCount);
  }

  public void addRawBytes(long byteCount) {
    rawBytes += byteCount;
    machine.addRawBytes(byteCount);
  }

  public boolean hasRawBlocks() {
    return rawBytes > 0;
  }

  public void addUncountedChunks(int chunkCount) {
    uncountedChunkCount += chunkCount;
    machine.uncountedChunkCount += chunkCount;
  }

  /** Applies what the leader knows of its disk. After damage its blocks must be listed again. */
  void updateDiskFault(DiskView.Fault fault) {
    inventoried &= fault.damageCount() == diskFault.damageCount();
    diskFault = fault;
  }

  public DiskView.Fault getDiskFault() {
    return diskFault;
  }

  /**
   * Combines the leader's verdict with the driver's own observations.
   *
   * @param overdueMillis the age at which an unanswered update is overdue
   */
  void assessHealth(
      WorkerHealth leaderVerdict, boolean newExcluded, long overdueMillis, long nowMillis) {
    excluded = newExcluded;
    lastHealthyMillis = assessedHealth == WorkerHealth.HEALTHY ? nowMillis : lastHealthyMillis;
    if (isUnreadable(nowMillis)
        || (isUpdatePending() && nowMillis - updateSentMillis > overdueMillis)) {
      assessedHealth = WorkerHealth.OVERDUE;
    } else {
      assessedHealth = nowMillis < faultyDiskUntilMillis ? WorkerHealth.DEGRADED : leaderVerdict;
    }
  }

  public WorkerHealth getHealth() {
    if (info.state() == WorkerInfo.State.DOWN) {
      return WorkerHealth.DOWN;
    }
    return unreachable ? WorkerHealth.UNREACHABLE : assessedHealth;
  }

  public long getLastHealthyMillis() {
    return lastHealthyMillis;
  }

  public boolean isHealthy() {
    return getHealth() == WorkerHealth.HEALTHY;
  }

  public boolean isDegraded() {
    return getHealth() == WorkerHealth.DEGRADED;
  }

  public boolean isResponsive() {
    return getHealth().isResponsive();
  }

  public boolean isLost() {
    return getHealth().isLost();
  }

  public boolean isDown() {
    return getHealth() == WorkerHealth.DOWN;
  }

  /** Returns whether it may get new tasks and blocks. */
  public boolean isUsable() {
    return isReady() && !excluded;
  }

  /** Returns whether it is up, answers, and has listed its blocks. */
  public boolean isReady() {
    return WorkerEligibility.canTakeWork(info, getHealth(), inventoried);
  }

  /** Returns whether it is degraded, but gets third replicas for lack of healthy machines. */
  public boolean isFallbackTarget() {
    return fallbackTarget;
  }

  /** A new target lists its blocks again, which shows sooner than a copy if it is unreachable. */
  void setFallbackTarget(boolean newFallbackTarget) {
    inventoried &= fallbackTarget || !newFallbackTarget;
    fallbackTarget = newFallbackTarget;
  }

  /** Returns whether its replicas count toward a block's replication. */
  public boolean isRetainingReplicas() {
    return WorkerEligibility.isRetainingReplicas(info, getHealth(), diskFault.failing());
  }

  /** Returns whether a copy or fsync on it should not be relied on. */
  public boolean isStoringSlowly(long nowMillis) {
    return !isHealthy() || disk.isSlow(nowMillis);
  }

  /** Returns whether it loads far more of the job's input than the other workers. */
  public boolean isOverloaded() {
    return overloaded;
  }

  public void setOverloaded(boolean overloaded) {
    this.overloaded = overloaded;
  }

  /**
   * Returns whether it has restarted, and run no attempt since. The new process has no compiled
   * code, and verifies the whole of each earlier block before it reads a page.
   */
  public boolean isCold() {
    return cold;
  }

  public void markWarm() {
    cold = false;
  }

  public void addLoadAttempts(int attemptCount) {
    loadAttemptCount += attemptCount;
  }

  public boolean isLoading() {
    return loadAttemptCount > 0;
  }

  /** Records whether a call was answered. After a missed reply its blocks must be listed again. */
  public void recordReachability(boolean reachable) {
    unreachable = !reachable;
    inventoried &= reachable;
  }

  public void recordUpdateSent(long nowMillis) {
    updateSentMillis = nowMillis;
  }

  public void recordUpdateEnded() {
    updateSentMillis = -1;
  }

  public boolean isUpdatePending() {
    return updateSentMillis >= 0;
  }

  /** Treats it as unresponsive for a while, because a peer cannot read from it. */
  void recordUnreadable(long nowMillis) {
    unreadableUntilMillis = nowMillis + Timeouts.READ_MILLIS;
  }

  public boolean isUnreadable(long nowMillis) {
    return nowMillis < unreadableUntilMillis;
  }

  /** Treats it as degraded for a time that doubles with each replica that it fails to read. */
  public void recordLostReplica(long nowMillis) {
    faultyDiskBackoffMillis =
        Math.clamp(
            2 * faultyDiskBackoffMillis,
            WorkerDisk.FAILURE_BACKOFF_MILLIS,
            MAX_FAULTY_DISK_BACKOFF_MILLIS);
    faultyDiskUntilMillis = nowMillis + faultyDiskBackoffMillis;
  }

  public boolean isInventoried() {
    return inventoried;
  }

  public void invalidateInventory() {
    inventoried = false;
  }

  /** Records a listing that was requested when the worker had reported {@code damageCount}. */
  public void recordInventory(long damageCount) {
    inventoried = damageCount == diskFault.damageCount();
    releaseEarlierRecords();
  }

  /** Stops charging what earlier drivers left on it, after its first inventory or its removal. */
  void releaseEarlierRecords() {
    if (firstInventoryMissing) {
      firstInventoryMissing = false;
      addReservedRecords(-loggedRecords.orElse(0));
      loggedRecords = OptionalLong.empty();
      machine.unlistedWorkers.remove(this);
    }
  }
}
