package com.bilwater.winnow.server.driver.cluster;

import java.util.List;

/**
 * A running count of the usable workers whose machine is charged at most a given number of records.
 * The workers' health is sampled at most once per pass of the driver.
 */
final class SpareWorkerCounter {
  private final List<WorkerState> workers;
  private long maxChargedRecords;
  private int spareCount;
  private boolean valid;

  SpareWorkerCounter(List<WorkerState> workers) {
    this.workers = workers;
  }

  void invalidateCount() {
    valid = false;
  }

  int countWorkers(long newMaxChargedRecords) {
    if (!valid || newMaxChargedRecords != maxChargedRecords) {
      valid = true;
      maxChargedRecords = newMaxChargedRecords;
      spareCount = 0;
      workers.forEach(worker -> worker.getMachine().usableWorkerCount = 0);
      for (WorkerState worker : workers) {
        if (worker.isUsable()) {
          worker.getMachine().usableWorkerCount++;
          spareCount += worker.getMachine().getChargedRecords() <= maxChargedRecords ? 1 : 0;
        }
      }
    }
    return spareCount;
  }

  /** Updates the count after the charge of {@code machine} has changed by {@code recordCount}. */
  void recordCharge(MachineLedger machine, long recordCount) {
    boolean spare = machine.getChargedRecords() <= maxChargedRecords;
    boolean wasSpare = machine.getChargedRecords() - recordCount <= maxChargedRecords;
    if (spare != wasSpare) {
      spareCount += spare ? machine.usableWorkerCount : -machine.usableWorkerCount;
    }
  }
}
