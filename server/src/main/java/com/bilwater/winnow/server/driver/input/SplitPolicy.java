package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;

/** Divides an input among its load tasks. */
final class SplitPolicy {
  /** A few tasks for small parts cost less than the round trips for reading them remotely. */
  private static final int MIN_SAVED_TASK_COUNT = 32;

  private SplitPolicy() {}

  /**
   * Keeps the task count within the driver's heap, first with larger tasks. If consecutive parts
   * are on different workers, tasks then read them over the network, because a task's rows are
   * consecutive. So are small parts that far outnumber the job's {@code slotCount}: that saves a
   * task and a block each, but adds round trips.
   */
  static List<List<SourceSet.FileRange>> splitSources(
      SourceSet sources, long taskBytes, int slotCount, long maxTaskCount) {
    long groupBytes = Math.max(taskBytes, 2 * sources.countBytes() / maxTaskCount);
    List<List<SourceSet.FileRange>> groups = sources.splitFiles(groupBytes);
    if (groups.size() > Math.max(MIN_SAVED_TASK_COUNT, 2L * slotCount)) {
      List<List<SourceSet.FileRange>> combined =
          sources.splitFiles(
              groupBytes, Math.min(groupBytes / 2, TaskWork.SourceFile.MAX_SMALL_PART_BYTES));
      groups = groups.size() - combined.size() >= MIN_SAVED_TASK_COUNT ? combined : groups;
    }
    return groups.size() > maxTaskCount ? sources.splitFiles(groupBytes, Long.MAX_VALUE) : groups;
  }
}
