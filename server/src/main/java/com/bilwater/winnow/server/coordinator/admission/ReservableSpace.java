package com.bilwater.winnow.server.coordinator.admission;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The disk space that jobs can reserve on each worker. Workers on one file system share its space
 * equally.
 */
final class ReservableSpace {
  private record FileSystem(int workerCount, long storedBytes, long freeBytes) {
    static FileSystem create(MembershipMessage.WorkerUsage usage) {
      return new FileSystem(1, usage.storedBytes(), usage.freeDiskBytes());
    }

    FileSystem merge(FileSystem other) {
      return new FileSystem(
          workerCount + other.workerCount,
          storedBytes + other.storedBytes,
          Math.max(freeBytes, other.freeBytes));
    }
  }

  private final Map<String, MembershipMessage.WorkerUsage> usagesByWorkerId = new HashMap<>();
  private final Map<Long, FileSystem> fileSystems = new HashMap<>();

  ReservableSpace(Collection<WorkerEntry> workers, FailureDetector detector) {
    for (WorkerEntry worker : workers) {
      MembershipMessage.Heartbeat heartbeat = detector.findHeartbeat(worker);
      if (heartbeat == null) {
        continue;
      }
      MembershipMessage.WorkerUsage usage = heartbeat.usage();
      usagesByWorkerId.put(heartbeat.workerId(), usage);
      if (usage.fileSystemId() != 0) {
        fileSystems.merge(usage.fileSystemId(), FileSystem.create(usage), FileSystem::merge);
      }
    }
  }

  long getBytes(WorkerInfo worker) {
    return WorkerInfo.getReservableBytes(getDiskBytes(worker));
  }

  /** Returns all space for blocks by the worker's last heartbeat, or else by its registration. */
  long getDiskBytes(WorkerInfo worker) {
    FileSystem fileSystem = findFileSystem(worker);
    return fileSystem == null
        ? worker.diskBytes()
        : (fileSystem.storedBytes() + fileSystem.freeBytes()) / fileSystem.workerCount();
  }

  /** Also counts what other programs have taken of a worker's own disk, and may free again. */
  long getMaxBytes(WorkerInfo worker) {
    FileSystem fileSystem = findFileSystem(worker);
    return fileSystem != null && fileSystem.workerCount() > 1
        ? getBytes(worker)
        : Math.max(getBytes(worker), worker.getReservableDiskBytes());
  }

  private @Nullable FileSystem findFileSystem(WorkerInfo worker) {
    MembershipMessage.WorkerUsage usage = usagesByWorkerId.get(worker.id());
    return usage == null
        ? null
        : fileSystems.getOrDefault(usage.fileSystemId(), FileSystem.create(usage));
  }
}
