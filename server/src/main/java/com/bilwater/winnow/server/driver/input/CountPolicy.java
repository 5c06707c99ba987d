package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;

/**
 * Decides who counts an input's first records. The cap follows a proven lower bound of the record
 * count, so without one the first blocks would have to fit the cap's floor. The inspection counts a
 * small input, which saves a stage. See journal/load-stages.md.
 */
final class CountPolicy {
  /** The inspection counts this much for each count task of a cap's size that it replaces. */
  private static final double BYTES_PER_REPLACED_TASK = 3 << 20;

  /** One core counts this much text in under 0.1 s. */
  private static final long MAX_LOCAL_BYTES = 32 << 20;

  private static final int MAX_LOCAL_PART_COUNT = 64;

  /** From S3 or an upload, each part and each few MiB take a round trip. */
  private static final long MAX_REMOTE_BYTES = 4 << 20;

  /** The blocks of a load shrink with its cap, and each costs more messages than a count task. */
  private static final double MIN_CAP_GROWTH = 1.25;

  private static final long MAX_WHOLE_SPLIT_BYTES = 64 << 20;

  /** The load starts when 80% of the counts have finished. */
  private static final double COUNTED_SHARE_MARGIN = 1.25;

  /** The copy of a task's output, and as much again. */
  private static final double COPIES_PER_TASK = 2;

  /** A block takes only part of a share, and a task's output should fit one block. */
  private static final double MIN_OUTPUTS_PER_SHARE = 1.75;

  /** The second task of a slot is queued on its worker at once, and so gets the first cap too. */
  private static final int FIRST_TASKS_PER_SLOT = 2;

  private CountPolicy() {}

  private static boolean isRemote(SourceSet sources) {
    return sources.upload() != null || sources.parts().getFirst().file().location().contains("://");
  }

  /**
   * Returns the splits to count to their end on a large cluster, or none. They prove a cap under
   * which the first tasks of every machine fit there, beside copies. Under a lower one each task
   * asks for grants, which saturates the driver, and writes to machines from which every round must
   * read. See journal/where-the-time-goes.md.
   */
  static List<List<SourceSet.FileRange>> selectWholeSplits(
      SourceSet sources,
      List<List<SourceSet.FileRange>> groups,
      double fraction,
      int machineCount,
      int slotCount) {
    long byteCount = sources.countBytes();
    if (machineCount <= NetworkModel.CONNECTED_PEER_COUNT
        || isRemote(sources)
        || byteCount > MAX_WHOLE_SPLIT_BYTES * groups.size()) {
      return List.of();
    }
    double firstTasksPerMachine =
        (double) Math.min(groups.size(), (long) FIRST_TASKS_PER_SLOT * slotCount) / machineCount;
    // The machines without a task take their part of the copies.
    double outputsPerWriter =
        Math.max(1, firstTasksPerMachine) + COPIES_PER_TASK * firstTasksPerMachine;
    // The shares are proportional to the input, so they hold for bytes as for records.
    long shareBytes = RecordCap.create(fraction, byteCount, machineCount).storedRecords();
    long splitCount =
        (long)
            Math.ceil(
                COUNTED_SHARE_MARGIN
                    * Math.max(MIN_OUTPUTS_PER_SHARE, outputsPerWriter)
                    * (double) byteCount
                    / shareBytes);
    return groups.stream().limit(splitCount).toList();
  }

  static boolean isCountedByInspection(SourceSet sources, double fraction) {
    boolean remote = isRemote(sources);
    return fraction < 1
        && sources.parts().size() <= (remote ? 1 : MAX_LOCAL_PART_COUNT)
        && sources.countBytes() <= BYTES_PER_REPLACED_TASK / fraction
        && sources.countBytes() <= (remote ? MAX_REMOTE_BYTES : MAX_LOCAL_BYTES);
  }

  /**
   * Returns whether a full count is expected to give a clearly larger cap than the inspection's.
   */
  static boolean needsCountStage(SourceSet sources, double fraction, TaskWork.FileCount counted) {
    if (fraction >= 1 || counted.byteCount() == 0) {
      return fraction < 1;
    }
    double expectedCount =
        (double) counted.recordCount()
            * (double) sources.countBytes()
            / (double) counted.byteCount();
    return RecordCap.computeTotalRecords(fraction, (long) expectedCount)
        > MIN_CAP_GROWTH * (double) RecordCap.computeTotalRecords(fraction, counted.recordCount());
  }
}
