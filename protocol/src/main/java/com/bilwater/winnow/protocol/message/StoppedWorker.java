package com.bilwater.winnow.protocol.message;

import java.util.List;
import java.util.OptionalLong;

/**
 * A worker process that has stopped answering a job's driver, or that would stop with the driver.
 *
 * @param recordCount an upper bound for the job's capped records on its disk
 */
public record StoppedWorker(String workerId, long incarnation, long recordCount) {
  /** Returns the least {@code recordCount} of {@code worker}, unless it has restarted since. */
  public static OptionalLong findRecordCount(
      List<StoppedWorker> stoppedWorkers, WorkerInfo worker) {
    return stoppedWorkers.stream()
        .filter(stopped -> stopped.workerId.equals(worker.id()))
        .filter(stopped -> stopped.incarnation == worker.incarnation())
        .mapToLong(StoppedWorker::recordCount)
        .min();
  }
}
