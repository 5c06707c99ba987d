package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.server.driver.cluster.MachineLedger;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import java.util.HashSet;
import java.util.Set;

/**
 * Repeats the admission of an input's third replica for the machines that remain. A promised
 * replica is never deleted for a round, so a replacement for a lost one must not take the capacity
 * of the plan.
 *
 * @param inputBytes the size of one replica of the input
 */
record ThirdReplicaCapacity(
    WorkerTable workers, Planner.Choice choice, long recordCount, long inputBytes) {
  /** Returns whether the cap and the disks hold the plan's peak beside three input replicas. */
  boolean isSufficient() {
    Set<MachineLedger> machines = new HashSet<>();
    long diskBytes = 0;
    for (WorkerState worker : workers.getRing()) {
      if (worker.isRetainingReplicas()) {
        machines.add(worker.getMachine());
        diskBytes += worker.disk.getLimitBytes();
      }
    }
    RecordCap cap = choice.limits().fitRecordCap(recordCount, choice.plan().storedRecords());
    long unplannedRecords = (1L - choice.limits().extraInputCopyCount()) * recordCount;
    long lostRecords =
        (choice.limits().machineCount() - machines.size())
            * (cap.storedRecords() - cap.blockRecords());
    return choice.plan().storedRecords() + unplannedRecords
            <= cap.clusterStoredRecords() - lostRecords
        && choice.plan().diskBytes() + inputBytes <= diskBytes;
  }
}
