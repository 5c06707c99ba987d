package com.bilwater.winnow.protocol.message;

import java.util.List;
import java.util.OptionalLong;

/**
 * A worker process that has stopped answering a job's driver.
 *
 * @param recordCount an upper bound for the job's capped records on its disk
 */
public record StoppedWorker(String workerId, long incarnation, long recordCount) {
  /** Returns the {@code recordCount} of {@code worker}, unless it has restarted since. */
  public static OptionalLong findRecordCount(
      List<StoppedWorker> stoppedWorkers, WorkerInfo worker) {
    return stoppedWorkers.stream()
        .filter(stopped -> stopped.workerId.equals(worker.id()))
        .filter(stopped -> stopped.incarnation == worker.incarnation())
        .mapToLong(StoppedWorker::recordCount)
        .findFirst();
  }
}
