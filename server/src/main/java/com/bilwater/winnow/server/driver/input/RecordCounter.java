package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Counts records of some splits before the load, as a lower bound of the input's record count. */
final class RecordCounter {
  static final long COUNTED_BYTES = 512 << 10;
  private static final long COUNTED_VALUES = 3 << 18;
  private static final int MAX_COUNT_TASKS = 128;

  /**
   * The cap per core that holds the output of its two attempts on four machines, and leaves room
   * for buffers.
   */
  private static final long INITIAL_CAP_RECORDS_PER_SLOT = 80_000_000;

  /** The first rows of an input may be shorter than the others. */
  private static final double MIN_RELATIVE_DENSITY = 0.75;

  private record CountTask(SourceTask task, long byteCount, long maxRecords) {
    long getRecordCount() {
      return getSummary().recordCount();
    }

    TaskWork.RecordCount getSummary() {
      return task.decodeSummary(TaskWork.RecordCount.class);
    }
  }

  private final IdentityHashMap<List<SourceSet.FileRange>, CountTask> tasksByGroup =
      new IdentityHashMap<>();

  void clearTasks() {
    tasksByGroup.clear();
  }

  Optional<SourceTask> findTask(List<SourceSet.FileRange> group) {
    return Optional.ofNullable(tasksByGroup.get(group)).map(CountTask::task);
  }

  /**
   * Appends count tasks to the loader's stage. Every core counts the start of a long load. Its
   * first tasks then have room on their own machines, and need not ask the driver for each block.
   * See journal/loading.md.
   */
  void addTasks(
      SourceLoader loader,
      TaskWork.Inspection found,
      List<List<SourceSet.FileRange>> groups,
      double fraction,
      WorkerTable workers) {
    int slotCount = workers.getClusterLimits().slotCount();
    if (loader.isLongLoad()) {
      addTasks(
          loader,
          found,
          selectGroupsOfAllHolders(groups, Math.min(loader.getMaxSlotCount(), slotCount)),
          (long) (INITIAL_CAP_RECORDS_PER_SLOT / (fraction * workers.getUpMachineCount())),
          Long.MAX_VALUE);
      return;
    }
    List<List<SourceSet.FileRange>> wholeGroups =
        CountPolicy.selectWholeSplits(
            loader.getSources(), groups, fraction, workers.getUpMachineCount(), slotCount);
    if (wholeGroups.isEmpty()) {
      addTasks(
          loader,
          found,
          groups.stream().limit((long) Math.min(MAX_COUNT_TASKS, Math.ceil(8 / fraction))).toList(),
          COUNTED_VALUES / loader.getSchema().columns().size(),
          COUNTED_BYTES);
    } else {
      addTasks(loader, found, wholeGroups, Long.MAX_VALUE, Long.MAX_VALUE);
    }
  }

  private void addTasks(
      SourceLoader loader,
      TaskWork.Inspection found,
      List<List<SourceSet.FileRange>> groups,
      long maxRecords,
      long maxBytes) {
    Stage stage = loader.getStage();
    for (List<SourceSet.FileRange> group : groups) {
      SourceTask task =
          new SourceTask(
              stage,
              loader.describeSource(group, maxBytes),
              worker ->
                  new TaskWork.CountRecords(
                      found, SourceSet.locateSplits(group, worker, loader.getUpload()), maxRecords),
              null);
      stage.tasks.add(task);
      tasksByGroup.put(group, new CountTask(task, SourceSet.countBytes(group), maxRecords));
    }
  }

  /** Returns the lower bound that the finished tasks or the inspection have proven. */
  long countRecords(TaskWork.FileCount inspectedCount) {
    return Math.max(
        inspectedCount.recordCount(),
        listFinishedTasks().stream().mapToLong(CountTask::getRecordCount).sum());
  }

  /** Returns a low estimate of the records in {@code sourceBytes}, or 0 without a count task. */
  long estimateMinRecords(long sourceBytes) {
    long recordCount = 0;
    long byteCount = 0;
    for (CountTask count : listFinishedTasks()) {
      TaskWork.RecordCount summary = count.getSummary();
      recordCount += summary.recordCount();
      byteCount += summary.byteCount();
    }
    return byteCount == 0
        ? 0
        : (long) (MIN_RELATIVE_DENSITY * recordCount / byteCount * sourceBytes);
  }

  /** Returns the mean source bytes of a row in the splits that were counted to their end, or 0. */
  double computeRowBytes(TaskWork.FileCount inspectedCount) {
    long wholeBytes = inspectedCount.byteCount();
    long wholeRecords = inspectedCount.recordCount();
    for (CountTask count : listFinishedTasks()) {
      long recordCount = count.getRecordCount();
      if (recordCount < count.maxRecords()) {
        wholeBytes += count.byteCount();
        wholeRecords += recordCount;
      }
    }
    return wholeRecords == 0 ? 0 : (double) wholeBytes / (double) wholeRecords;
  }

  private List<CountTask> listFinishedTasks() {
    return tasksByGroup.values().stream().filter(count -> count.task().isFinished()).toList();
  }

  /** Returns about {@code groupCount} groups, equally many for each set of holders. */
  private static List<List<SourceSet.FileRange>> selectGroupsOfAllHolders(
      List<List<SourceSet.FileRange>> groups, int groupCount) {
    Collection<List<List<SourceSet.FileRange>>> groupsByHolders =
        groups.stream()
            .collect(
                Collectors.groupingBy(
                    group -> group.getFirst().part().holders(),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values();
    return groupsByHolders.stream()
        .flatMap(held -> held.stream().limit(Math.ceilDiv(groupCount, groupsByHolders.size())))
        .toList();
  }
}
