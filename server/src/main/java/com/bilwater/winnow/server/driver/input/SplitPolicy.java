package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;

/** Divides an input among its load tasks. */
final class SplitPolicy {
  /** A few tasks for small parts cost less than the round trips for reading them remotely. */
  private static final int MIN_SAVED_TASK_COUNT = 32;

  /** Each interleaved part of points is a run, and one task's message may have to name all runs. */
  private static final int MAX_INTERLEAVED_PART_COUNT = 4096;

  private static final long MIN_CAPPED_TASK_BYTES = 128 << 10;

  /** Leaves a margin for splits with shorter rows. */
  private static final double MAX_FILLED_SHARE = 0.8;

  /** More tasks with local parts than this, per task with remote ones, would widen every round. */
  private static final int MAX_LOCAL_TASK_RATIO = 2;

  private SplitPolicy() {}

  /**
   * Returns whether a task may load main input parts that are not consecutive. Points are numbered
   * by a {@link RowNumbering}. The numbers of edges appear only in name bindings and in the
   * refusals of side inputs.
   */
  static boolean isInterleavable(JobSpec spec, InputShape shape, boolean hasStringIds) {
    return !hasStringIds && (shape == InputShape.POINTS || spec.getSideInputs().isEmpty());
  }

  /**
   * A task writes what exceeds its machine's share of the cap to other machines, with several round
   * trips per block. Where machines are plentiful, it therefore reads no more than it can store,
   * whatever the job's width is. That does not help the holder of a large worker part.
   */
  static long getMaxLocalTaskBytes(
      SourceSet sources, double fraction, int machineCount, int upMachineCount) {
    SourcePart largestPart = sources.getLargestPart();
    if (upMachineCount <= NetworkModel.CONNECTED_PEER_COUNT
        || (!largestPart.holders().isEmpty()
            && largestPart.file().sizeBytes() > TaskWork.SourceFile.MAX_SMALL_PART_BYTES)) {
      return Long.MAX_VALUE;
    }
    // The shares are proportional to the input, so they hold for bytes as for records.
    RecordCap cap = RecordCap.create(fraction, sources.countBytes(), machineCount);
    return Math.max(MIN_CAPPED_TASK_BYTES, (long) (MAX_FILLED_SHARE * cap.storedRecords()));
  }

  /**
   * Keeps the task count within the driver's heap, first with larger tasks. If those need the parts
   * of different workers, they read them over the network. So are small parts that far outnumber
   * the job's {@code slotCount}: that saves a task and a block each, but adds round trips.
   *
   * @param interleavable whether a task may read parts that are not consecutive
   */
  static List<List<SourceSet.FileRange>> splitSources(
      SourceSet sources, long taskBytes, int slotCount, long maxTaskCount, boolean interleavable) {
    long groupBytes = Math.max(taskBytes, 2 * sources.countBytes() / maxTaskCount);
    List<List<SourceSet.FileRange>> groups = sources.splitFiles(groupBytes);
    int maxInterleavedCount = groups.size() - MIN_SAVED_TASK_COUNT;
    if (groups.size() > Math.max(MIN_SAVED_TASK_COUNT, 2L * slotCount)) {
      List<List<SourceSet.FileRange>> combined =
          sources.splitFiles(
              groupBytes, Math.min(groupBytes / 2, TaskWork.SourceFile.MAX_SMALL_PART_BYTES));
      groups = groups.size() - combined.size() >= MIN_SAVED_TASK_COUNT ? combined : groups;
    }
    // The driver keeps an entry for each interleaved part, and numbers only whole ones.
    if (interleavable
        && sources.parts().size() <= Math.min(maxTaskCount, MAX_INTERLEAVED_PART_COUNT)
        && groups.stream().flatMap(List::stream).allMatch(range -> range.start() == 0)) {
      List<List<SourceSet.FileRange>> interleaved = sources.splitFilesByHolders(groupBytes);
      if (interleaved.size()
          <= Math.min(maxInterleavedCount, MAX_LOCAL_TASK_RATIO * groups.size())) {
        return interleaved;
      }
    }
    return groups.size() > maxTaskCount ? sources.splitFiles(groupBytes, Long.MAX_VALUE) : groups;
  }
}
