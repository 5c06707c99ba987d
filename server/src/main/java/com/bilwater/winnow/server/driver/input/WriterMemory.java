package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.names.VertexIdEncoder;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import java.util.List;

/** Sizes the task memory with which a load task encodes and sorts its records. */
final class WriterMemory {
  private static final long MIN_READER_BYTES = 12 << 20;

  private WriterMemory() {}

  /** Returns a name cache size that a task's input could fill. */
  static int chooseNameCacheBytes(
      WorkerTable workers, TaskWork.Inspection found, List<List<SourceSet.FileRange>> groups) {
    long taskBytes = groups.stream().mapToLong(SourceSet::countBytes).max().orElse(0);
    long byteCount = Math.min(4 * taskBytes, getMaxBytes(workers, found));
    return Math.clamp(byteCount, VertexIdEncoder.MIN_CACHE_BYTES, VertexIdEncoder.MAX_CACHE_BYTES)
        & -TaskMemory.ALIGNMENT_BYTES;
  }

  /** Returns the task memory beside a reader with which every core of every worker can load. */
  static long getMaxBytes(WorkerTable workers, TaskWork.Inspection found) {
    long byteCount = workers.getClusterLimits().slotMemoryBytes();
    for (WorkerState worker : workers.getRing()) {
      WorkerInfo info = worker.getInfo();
      byteCount =
          Math.min(
              byteCount,
              Math.min(
                  info.taskMemoryBytes() / info.slotCount() - found.readerBytes(),
                  info.taskMemoryBytes() - MIN_READER_BYTES));
    }
    return byteCount;
  }
}
