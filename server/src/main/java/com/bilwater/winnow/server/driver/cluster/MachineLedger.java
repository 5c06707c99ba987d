package com.bilwater.winnow.server.driver.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The capped records of one job on one machine, as far as its driver knows them. Workers enforce
 * the limit for blocks themselves, and the driver enforces that for buffers.
 */
public final class MachineLedger {
  /** Records in replicas, from the request that creates one until its deletion is confirmed. */
  private long storedRecords;

  /**
   * The part of {@link #storedRecords} that workers must have deleted or refused, since they
   * admitted more.
   */
  private long unreportedDeletedRecords;

  /** The limits of extended prefetching, and the logged counts of stopped workers. */
  private long reservedRecords;

  /** Records that queued and running attempts may hold. */
  private long bufferedRecords;

  /** The bytes of raw blocks, which during loading are the uploaded chunks. */
  private long rawBytes;

  /** The workers that have yet to report what earlier drivers left on them. */
  final List<WorkerState> unlistedWorkers = new ArrayList<>();

  /** The raw replicas whose deletion is unconfirmed, and whose record count is unknown. */
  int uncountedChunkCount;

  /** Its workers that were usable when {@link SpareWorkerCounter} last scanned them. */
  int usableWorkerCount;

  private final SpareWorkerCounter spareWorkers;

  MachineLedger(SpareWorkerCounter spareWorkers) {
    this.spareWorkers = spareWorkers;
  }

  void addStoredRecords(long recordCount) {
    storedRecords += recordCount;
    unreportedDeletedRecords = Math.max(0, unreportedDeletedRecords + Math.min(0, recordCount));
    spareWorkers.recordCharge(this, recordCount);
  }

  void addReservedRecords(long recordCount) {
    reservedRecords += recordCount;
    spareWorkers.recordCharge(this, recordCount);
  }

  /**
   * Records that its workers have admitted {@code recordCount} uncharged records within {@code
   * limitRecords}. That affects only the reported peak: no charge is released before its report.
   */
  public void recordAdmission(long recordCount, long limitRecords) {
    unreportedDeletedRecords =
        Math.max(unreportedDeletedRecords, storedRecords + recordCount - limitRecords);
  }

  long getHeldRecords() {
    return storedRecords - unreportedDeletedRecords + bufferedRecords;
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

  /** Returns whether {@link #getChargedRecords} is an upper bound of the records on its disks. */
  public boolean areStoredRecordsKnown() {
    return uncountedChunkCount == 0
        && (unlistedWorkers.isEmpty()
            || unlistedWorkers.stream().allMatch(WorkerState::isRecordCountKnown));
  }

  /** Returns whether no worker can still run the attempts of an earlier driver. */
  public boolean areBufferedRecordsKnown() {
    return unlistedWorkers.isEmpty()
        || unlistedWorkers.stream().allMatch(WorkerState::hasEarlierProcessExited);
  }

  /** Returns whether every worker has reported its blocks to this driver. */
  public boolean isListed() {
    return unlistedWorkers.isEmpty();
  }
}
