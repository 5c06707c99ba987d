package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.storage.replication.StoreLatency;

/** What one job stores on one worker's disk, and whether more would fit. */
public final class WorkerDisk {
  public static final long FAILURE_BACKOFF_MILLIS = 2000;
  private static final long EVICTION_RESERVATION_MILLIS = 10_000;

  private int replicaCount;
  private long writeCount;
  private long storedBytes;

  /**
   * The blocks that attempts are expected to add, whose size {@link #storedBytes} does not include.
   */
  private int plannedBlockCount;

  /** The capped records of those blocks. */
  private long plannedRecords;

  /** The estimated records of the uploaded chunks that are left after the acceptance. */
  private long chunkRecords;

  /** The job's {@link #storedBytes} at which the disk is full, by the worker's last report. */
  private long limitBytes;

  /** The bytes that must be deleted before the disk has any space, by the same report. */
  private long deficitBytes;

  /** Whether a write has failed for lack of space, or a replica was removed, since that report. */
  private boolean reportOutdated;

  /**
   * Whether the last write failed for lack of space. A disk quota does not show in the free bytes.
   */
  private boolean failing;

  private long unwritableUntilMillis = Long.MIN_VALUE;
  private long slowUntilMillis = Long.MIN_VALUE;
  private long reservedUntilMillis = Long.MIN_VALUE;

  WorkerDisk(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Adds replicas, or removes them if the arguments are negative. */
  public void addReplicas(int addedCount, long addedBytes) {
    replicaCount += addedCount;
    storedBytes += addedBytes;
    reportOutdated |= addedBytes < 0;
  }

  public void addPlannedBlocks(int addedCount, long addedRecords) {
    plannedBlockCount += addedCount;
    plannedRecords += addedRecords;
  }

  public long getPlannedRecords() {
    return plannedRecords;
  }

  public void addChunkRecords(long addedRecords) {
    chunkRecords += addedRecords;
  }

  public long getChunkRecords() {
    return chunkRecords;
  }

  public boolean hasReplicas() {
    return replicaCount > 0;
  }

  /** Returns the successful writes that this driver has recorded. */
  public long getWriteCount() {
    return writeCount;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Records a report, whose {@code freeBytes} are negative if the disk has a deficit. */
  public void recordFreeBytes(long freeBytes) {
    limitBytes = storedBytes + Math.max(0, freeBytes);
    deficitBytes = Math.max(0, -freeBytes);
    reportOutdated = false;
  }

  /** Returns whether {@link #getMissingBytes} may count the bytes of failed copies as freed. */
  public boolean isReportOutdated() {
    return reportOutdated;
  }

  /** Returns the bytes that must be deleted before {@code byteCount} more fit, if positive. */
  public long getMissingBytes(long byteCount) {
    return byteCount + deficitBytes - getFreeBytes();
  }

  /** Returns the last reported free space, less what the job has stored since. */
  private long getFreeBytes() {
    return limitBytes - storedBytes;
  }

  /** Returns the last reported free space, less what the job has stored or planned since. */
  public long estimateFreeBytes() {
    return getFreeBytes() - plannedBlockCount * WriteGrant.BLOCK_BYTES;
  }

  /** Returns whether there is expected to be no space for a block of the largest size. */
  public boolean isFull() {
    return estimateFreeBytes() < WriteGrant.BLOCK_BYTES;
  }

  /** Reserves the space that an eviction frees for the copies that fit in it. */
  public void recordEviction(long nowMillis) {
    reservedUntilMillis = nowMillis + EVICTION_RESERVATION_MILLIS;
  }

  /** Such a copy would fill the space before it fails, so that those which fit would fail too. */
  public boolean exceedsEvictedSpace(long byteCount, long nowMillis) {
    return nowMillis < reservedUntilMillis && getMissingBytes(byteCount) > 0;
  }

  public boolean isFailing() {
    return failing;
  }

  void recordLackOfSpace(long nowMillis) {
    recordFreeBytes(-Math.max(0, getMissingBytes(0)));
    reportOutdated = true;
    failing = true;
    recordWriteFailure(nowMillis);
  }

  public void recordWriteFailure(long nowMillis) {
    unwritableUntilMillis = nowMillis + FAILURE_BACKOFF_MILLIS;
  }

  public void recordWriteSuccess() {
    writeCount++;
    failing = false;
  }

  public long getUnwritableUntilMillis() {
    return unwritableUntilMillis;
  }

  /** Records a copy or fsync that took much longer than those of other workers. */
  public void recordSlowStore(long nowMillis) {
    slowUntilMillis = nowMillis + StoreLatency.SLOW_WORKER_BACKOFF_MILLIS;
  }

  boolean isSlow(long nowMillis) {
    return nowMillis < slowUntilMillis;
  }
}
