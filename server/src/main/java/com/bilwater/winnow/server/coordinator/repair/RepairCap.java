package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.StoppedWorker;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.repair.ReplicaInventory.Holder;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Keeps the copies of one {@link ResultRepair} within the job's input-fraction cap. */
record RepairCap(
    long maxStoredRecords,
    List<StoppedWorker> stoppedWorkers,
    ReplicaTargets targets,
    ReplicaInventory inventory,
    Map<String, Holder> holdersById) {
  /** Returns whether the machine of {@code worker} can take {@code block} within the job's cap. */
  boolean fitsCap(WorkerInfo worker, BlockInfo block, Predicate<Holder> isAnswering) {
    if (!block.capped() || maxStoredRecords >= RecordCap.UNLIMITED.storedRecords()) {
      return true;
    }
    long recordCount = block.recordCount();
    for (WorkerInfo neighbor : targets.listWorkersOfMachine(worker)) {
      Holder holder = holdersById.get(neighbor.id());
      boolean listed = holder != null && isAnswering.test(holder);
      boolean silent =
          !listed
              && ((holder != null && holder.listed)
                  || targets.findAnsweringWorker(neighbor.id()) == null);
      OptionalLong loggedCount = StoppedWorker.findRecordCount(stoppedWorkers, neighbor);
      if (silent && loggedCount.isEmpty()) {
        // It may have stopped before it collected the job's other blocks.
        return false;
      }
      if (holder != null && listed) {
        recordCount += inventory.countListedRecords(holder);
      } else if (silent) {
        // Earlier repairs have removed a silent worker from the manifest, but not its files.
        recordCount += Math.max(inventory.countManifestRecords(), loggedCount.orElseThrow());
      } else {
        recordCount += inventory.countManifestRecords(neighbor.id());
      }
    }
    return recordCount <= maxStoredRecords;
  }
}
