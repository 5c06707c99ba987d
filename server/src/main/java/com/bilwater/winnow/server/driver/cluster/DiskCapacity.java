package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.List;

/** Refuses a job that can never fit the workers' disks. */
public final class DiskCapacity {
  private DiskCapacity() {}

  /**
   * Refuses a job that needs more than the disks had at registration or at their last report. That
   * can be outdated for an idle worker, so the leader decides for a job that can still proceed.
   */
  public static void requireCapacity(List<WorkerState> workers, long requiredBytes) {
    long capacityBytes =
        workers.stream()
            .mapToLong(
                worker -> Math.max(worker.getInfo().diskBytes(), worker.disk.getLimitBytes()))
            .map(WorkerInfo::getReservableBytes)
            .sum();
    if (requiredBytes > capacityBytes) {
      throw createRefusal(requiredBytes, capacityBytes);
    }
  }

  public static WinnowException createRefusal(long requiredBytes, long capacityBytes) {
    return new WinnowException(
        ErrorCode.INSUFFICIENT_DISK,
        "Job stores up to %d bytes with replicas, but the workers have %d bytes for jobs; add workers or disk space"
            .formatted(requiredBytes, capacityBytes));
  }
}
