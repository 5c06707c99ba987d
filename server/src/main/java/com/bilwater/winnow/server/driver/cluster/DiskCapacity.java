package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.server.policy.ReplicaSpace;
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

  /**
   * Refuses a job whose input can never be on {@code replicaCount} machines, or whose input and
   * result can never have a second zone.
   */
  public static void requireSpread(
      WorkerTable workers, long inputBytes, int replicaCount, long resultBytes) {
    ReplicaSpace space = new ReplicaSpace();
    workers.getRing().stream()
        .filter(workers::isMember)
        .map(WorkerState::getInfo)
        .forEach(worker -> space.addWorker(worker, worker.getReservableDiskBytes()));
    long machineLimit = space.computeMachineLimit(replicaCount);
    if (inputBytes > machineLimit) {
      throw new WinnowException(
          ErrorCode.INSUFFICIENT_DISK,
          "The input has %d bytes, but only %d fit on %d machines each; add workers or disk space"
              .formatted(inputBytes, machineLimit, replicaCount));
    }
    long zoneLimit = space.computeZoneLimit();
    if (workers.getTopology().hasSeveralZones() && inputBytes + resultBytes > zoneLimit) {
      throw new WinnowException(
          ErrorCode.INSUFFICIENT_DISK,
          "A replica of the input and the result takes up to %d bytes, but the workers outside zone %s have %d bytes for jobs; add workers or disk space in another zone"
              .formatted(inputBytes + resultBytes, space.findLargestZone(), zoneLimit));
    }
  }

  public static WinnowException createRefusal(long requiredBytes, long capacityBytes) {
    return new WinnowException(
        ErrorCode.INSUFFICIENT_DISK,
        "Job stores up to %d bytes with replicas, but the workers have %d bytes for jobs; add workers or disk space"
            .formatted(requiredBytes, capacityBytes));
  }
}
