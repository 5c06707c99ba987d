package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.storage.output.StoreLatency;
import java.util.ArrayList;
import java.util.List;

/** What one driver knows about one worker. */
final class WorkerState {
  static final long DISK_FAILURE_BACKOFF_MILLIS = 2000;
  private static final long MAX_FAULTY_DISK_BACKOFF_MILLIS = 30_000;

  private static final long LOOPBACK_BYTES_PER_MILLI = 2_000_000;
  private static final long NETWORK_BYTES_PER_MILLI = 80_000;

  /**
   * The run time at average speed with which every worker starts, so that short tasks prove little.
   */
  private static final double PRIOR_RUN_MILLIS = 150;

  /** The weight that earlier run times keep with each new one. */
  private static final double RUN_TIME_DECAY = 0.75;

  final int index;
  final MachineLedger machine;
  final List<TaskAttempt> attempts = new ArrayList<>();
  WorkerInfo info;
  boolean driverHost;
  int ringIndex;
  int replicaCount;

  /** The cores that its attempts use. */
  int usedSlotCount;

  int pendingCopyCount;

  /** The unanswered copy and fsync requests. */
  int pendingStoreCount;

  /** The quotas whose copies it has yet to report. */
  int copyingQuotaCount;

  /** Until when it gets no copies, because it stored one much slower than its peers. */
  private long slowStoreUntilMillis = Long.MIN_VALUE;

  long storedBytes;

  /** The blocks that quotas still allow, whose size {@link #storedBytes} does not include. */
  int openBlockCount;

  /** The job's {@link #storedBytes} at which the disk is full, by the worker's last report. */
  private long diskLimitBytes;

  /** Whether the last write failed for lack of space. A quota does not show in the free bytes. */
  boolean diskFailing;

  /** False while the worker may hold other blocks of the job than the driver believes. */
  boolean inventoried;

  /** Whether the driver has yet to learn what earlier drivers left on the worker. */
  boolean firstInventoryMissing;

  boolean inventoryPending;
  boolean deletionPending;

  /** When the unanswered attempt update was sent, or -1. */
  long updateSentMillis = -1;

  /** The located runs in the last attempt update. */
  int updateRunCount;

  /** When the last attempt update was sent, or last was unnecessary. */
  long lastPollMillis;

  /** Whether an attempt was launched or cancelled since the last attempt update. */
  boolean updateRequired;

  long nextInventoryMillis;
  long lastLaunchMillis = Long.MIN_VALUE / 2;

  /** Whether the last call failed or timed out. */
  boolean unreachable;

  /** Whether a call is overdue, or other workers cannot read from it; refreshed on each pass. */
  boolean overdue;

  /** Whether the cluster considers it slow; refreshed on each pass. */
  boolean suspect;

  long suspectSinceMillis;

  /**
   * Whether it gets no new task or block, because of its disk or its links; refreshed on each pass.
   */
  boolean excluded;

  /**
   * Whether the leader finds its disk or link faulty, or it has just lost replicas. It is then also
   * {@link #suspect}.
   */
  boolean degraded;

  long faultyDiskUntilMillis = Long.MIN_VALUE;
  private long faultyDiskBackoffMillis;

  /** Whether it recently had a core without work of any job; refreshed on each pass. */
  boolean idle;

  /** When it last reported a free core at the end of an attempt. */
  long idleReportMillis = Long.MIN_VALUE / 2;

  /** Until when it is reserved for an attempt that is being dequeued on another worker. */
  long reservedUntilMillis = Long.MIN_VALUE;

  long unreadableUntilMillis = Long.MIN_VALUE;
  long unwritableUntilMillis = Long.MIN_VALUE;

  private double observedRunMillis;
  private double expectedRunMillis;

  WorkerState(int index, WorkerInfo info, MachineLedger machine, boolean inventoried) {
    this.index = index;
    this.info = info;
    this.machine = machine;
    diskLimitBytes = info.diskBytes();
    this.inventoried = inventoried;
    firstInventoryMissing = !inventoried;
  }

  void recordReply(Message reply) {
    unreachable = reply instanceof Message.Unreachable;
    if (unreachable) {
      inventoried = false;
    }
  }

  void recordDiskFailure(long nowMillis) {
    recordFreeDiskBytes(0);
    diskFailing = true;
    recordWriteFailure(nowMillis);
  }

  void recordWriteFailure(long nowMillis) {
    unwritableUntilMillis = nowMillis + DISK_FAILURE_BACKOFF_MILLIS;
  }

  /** Avoids the worker for a time that doubles with each replica that it fails to read. */
  void recordLostReplica(long nowMillis) {
    faultyDiskBackoffMillis =
        Math.clamp(
            2 * faultyDiskBackoffMillis,
            DISK_FAILURE_BACKOFF_MILLIS,
            MAX_FAULTY_DISK_BACKOFF_MILLIS);
    faultyDiskUntilMillis = nowMillis + faultyDiskBackoffMillis;
  }

  void recordSlowStore(long nowMillis) {
    slowStoreUntilMillis = nowMillis + StoreLatency.SLOW_WORKER_BACKOFF_MILLIS;
  }

  /** Returns whether a copy or fsync on it should not be relied on. */
  boolean isStoringSlowly(long nowMillis) {
    return suspect || nowMillis < slowStoreUntilMillis;
  }

  void recordWriteSuccess() {
    diskFailing = false;
  }

  void recordFreeDiskBytes(long freeBytes) {
    diskLimitBytes = storedBytes + freeBytes;
  }

  /** Returns the last reported free space, less what the job has stored or allocated since. */
  long estimateFreeDiskBytes() {
    return diskLimitBytes - storedBytes - openBlockCount * BlockQuota.BLOCK_BYTES;
  }

  /** Returns whether the disk is expected to have no space for a block of the largest size. */
  boolean isDiskFull() {
    return estimateFreeDiskBytes() < BlockQuota.BLOCK_BYTES;
  }

  void recordRunTime(long runMillis, double expectedMillis) {
    observedRunMillis = RUN_TIME_DECAY * observedRunMillis + (double) runMillis;
    expectedRunMillis = RUN_TIME_DECAY * expectedRunMillis + expectedMillis;
  }

  /** Returns the ratio of its recent run times in this job to those of the average worker. */
  double getSlowdown() {
    return (PRIOR_RUN_MILLIS + observedRunMillis) / (PRIOR_RUN_MILLIS + expectedRunMillis);
  }

  long estimateTransferMillis(long byteCount) {
    boolean loopback = info.address().startsWith("127.");
    return byteCount / (loopback ? LOOPBACK_BYTES_PER_MILLI : NETWORK_BYTES_PER_MILLI);
  }

  boolean isDown() {
    return info.state() == WorkerInfo.State.DOWN;
  }

  /** Returns whether it is down or has failed its last call. */
  boolean isLost() {
    return isDown() || unreachable;
  }

  /** Returns whether its blocks can be read and its attempts can be expected to finish. */
  boolean isResponsive() {
    return !isDown() && !unreachable && !overdue;
  }

  /** Returns whether it may get new tasks and blocks. */
  boolean isUsable() {
    return info.state() == WorkerInfo.State.UP && isResponsive() && inventoried && !excluded;
  }

  /** Returns whether its replicas count toward a block's replication. */
  boolean isRetainingReplicas() {
    return info.state() == WorkerInfo.State.UP && !unreachable;
  }
}
