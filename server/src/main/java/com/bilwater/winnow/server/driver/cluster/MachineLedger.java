package com.bilwater.winnow.server.driver.cluster;

import java.util.ArrayList;
import java.util.List;

/** The capped records of one job on one machine. */
public final class MachineLedger {
  /** How long a machine is avoided because an unaccounted worker of it is down. */
  public static final long UNACCOUNTED_TIMEOUT_MILLIS = 30_000;

  /** Records in replicas, from the request that creates one until its deletion is confirmed. */
  private long storedRecords;

  /** The limits of the blocks that tasks are still writing, and of extended prefetching. */
  private long reservedRecords;

  /** Records that queued and running attempts may hold. */
  private long bufferedRecords;

  /** The bytes of raw blocks, which during loading are the uploaded chunks. */
  private long rawBytes;

  /**
   * The workers that may hold records beyond the counts above: one entry per missing first
   * inventory, and per uploaded chunk whose deletion is unconfirmed.
   */
  private final List<WorkerState> unaccountedWorkers = new ArrayList<>();

  /** When the last entry was added to {@link #unaccountedWorkers}. */
  private long unaccountedMillis;

  /** Its workers that were usable when {@link SpareWorkerCounter} last scanned them. */
  int usableWorkerCount;

  private final SpareWorkerCounter spareWorkers;

  MachineLedger(SpareWorkerCounter spareWorkers) {
    this.spareWorkers = spareWorkers;
  }

  void addStoredRecords(long recordCount) {
    storedRecords += recordCount;
    spareWorkers.recordCharge(this, recordCount);
  }

  void addReservedRecords(long recordCount) {
    reservedRecords += recordCount;
    spareWorkers.recordCharge(this, recordCount);
  }

  long getHeldRecords() {
    return storedRecords + bufferedRecords;
  }

  public long getChargedRecords() {
    return storedRecords + reservedRecords;
  }

  public long getBufferedRecords() {
    return bufferedRecords;
  }

  void addBufferedRecords(long recordCount) {
    bufferedRecords += recordCount;
  }

  public long getRawBytes() {
    return rawBytes;
  }

  void addRawBytes(long byteCount) {
    rawBytes += byteCount;
  }

  public void addUnaccountedWorker(WorkerState worker, long nowMillis) {
    unaccountedWorkers.add(worker);
    unaccountedMillis = Math.max(unaccountedMillis, nowMillis);
  }

  public void removeUnaccountedWorker(WorkerState worker) {
    unaccountedWorkers.remove(worker);
  }

  void moveUnaccountedWorker(WorkerState worker, MachineLedger target) {
    while (unaccountedWorkers.remove(worker)) {
      target.addUnaccountedWorker(worker, unaccountedMillis);
    }
  }

  /** Returns whether the counts include all records, even those of workers that stay down. */
  public boolean isFullyAccounted() {
    return unaccountedWorkers.isEmpty();
  }

  /** Returns whether every unaccounted worker is charged an upper bound of its records. */
  public boolean areRecordCountsKnown() {
    return unaccountedWorkers.isEmpty()
        || unaccountedWorkers.stream().allMatch(WorkerState::isRecordCountKnown);
  }

  /** Returns whether the counts include all records, apart from those of workers that stay down. */
  public boolean isAccounted(long nowMillis) {
    return isFullyAccounted()
        || (nowMillis - unaccountedMillis > UNACCOUNTED_TIMEOUT_MILLIS
            && unaccountedWorkers.stream().allMatch(WorkerState::isDown));
  }
}
