package com.bilwater.winnow.server.coordinator.admission;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The disk space that jobs can reserve on each worker. Workers on one file system share its space
 * equally.
 */
final class ReservableSpace {
  private record FileSystem(int workerCount, long storedBytes, long freeBytes) {
    FileSystem merge(FileSystem other) {
      return new FileSystem(
          workerCount + other.workerCount,
          storedBytes + other.storedBytes,
          Math.max(freeBytes, other.freeBytes));
    }
  }

  private final Map<String, Long> fileSystemIdsByWorkerId = new HashMap<>();
  private final Map<Long, FileSystem> fileSystems = new HashMap<>();

  ReservableSpace(Collection<WorkerEntry> workers, FailureDetector detector) {
    for (WorkerEntry worker : workers) {
      MembershipMessage.Heartbeat heartbeat = detector.findHeartbeat(worker);
      if (heartbeat != null && heartbeat.usage().fileSystemId() != 0) {
        MembershipMessage.WorkerUsage usage = heartbeat.usage();
        fileSystemIdsByWorkerId.put(heartbeat.workerId(), usage.fileSystemId());
        fileSystems.merge(
            usage.fileSystemId(),
            new FileSystem(1, usage.storedBytes(), usage.freeDiskBytes()),
            FileSystem::merge);
      }
    }
  }

  long getBytes(WorkerInfo worker) {
    FileSystem shared = fileSystems.get(fileSystemIdsByWorkerId.get(worker.id()));
    return shared == null || shared.workerCount() == 1
        ? worker.getReservableDiskBytes()
        : Math.min(
            worker.getReservableDiskBytes(),
            WorkerInfo.getReservableBytes(shared.storedBytes() + shared.freeBytes())
                / shared.workerCount());
  }
}
