package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.List;

/** Refuses a job that can never fit the workers' disks. */
public final class DiskCapacity {
  private DiskCapacity() {}

  /** Returns the cluster's disk space for jobs, or refuses a job that needs more. */
  public static long requireCapacity(List<WorkerState> workers, long requiredBytes) {
    long capacityBytes =
        workers.stream().mapToLong(worker -> worker.getInfo().getReservableDiskBytes()).sum();
    if (requiredBytes > capacityBytes) {
      throw createRefusal(requiredBytes, capacityBytes);
    }
    return capacityBytes;
  }

  public static WinnowException createRefusal(long requiredBytes, long capacityBytes) {
    return new WinnowException(
        ErrorCode.INSUFFICIENT_DISK,
        "Job stores up to %d bytes with replicas, but the workers have %d bytes for jobs; add workers or disk space"
            .formatted(requiredBytes, capacityBytes));
  }
}
