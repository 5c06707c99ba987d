package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checksums every copy of the parts that several workers hold, and refuses copies that differ. */
final class CopyComparison {
  private static final long TASK_BYTES = 256 << 20;

  /** Ranges that the same workers hold, and one task per holder. */
  private record Group(List<SourceSet.FileRange> ranges, List<Task> tasks) {}

  private final TaskScheduler scheduler;
  private final List<Group> pendingGroups = new ArrayList<>();

  /** Starts the comparison; {@code progressStage} receives its tasks. */
  CopyComparison(TaskScheduler scheduler, Stage progressStage, SourceSet sources) {
    this.scheduler = scheduler;
    // Row order is irrelevant here, so all parts with the same holders are read together.
    Map<List<WorkerState>, List<SourcePart>> partsByHolders = new LinkedHashMap<>();
    for (SourcePart part : sources.parts()) {
      if (part.holders().size() > 1) {
        partsByHolders.computeIfAbsent(part.holders(), _ -> new ArrayList<>()).add(part);
      }
    }
    partsByHolders.forEach(
        (holders, parts) -> {
          SourceSet copies = new SourceSet(parts, sources.distinct(), null);
          for (List<SourceSet.FileRange> ranges : copies.splitFiles(TASK_BYTES)) {
            List<Task> tasks = holders.stream().map(holder -> submitTask(ranges, holder)).toList();
            progressStage.tasks.addAll(tasks);
            pendingGroups.add(new Group(ranges, tasks));
          }
        });
  }

  private Task submitTask(List<SourceSet.FileRange> ranges, WorkerState holder) {
    // A stage per task, because the failure of one copy must not withdraw the other tasks.
    Stage stage = new Stage("comparing copies", Stage.Output.NONE);
    Task task =
        new SourceTask(
            stage,
            new SourceTask.Source(
                SourceSet.countBytes(ranges), ranges, List.of(holder), null, null),
            worker -> new TaskWork.ChecksumSplits(SourceSet.locateSplits(ranges, worker, null)),
            null);
    stage.tasks.add(task);
    scheduler.submitStage(stage);
    return task;
  }

  /**
   * Compares the checksums that have arrived, and returns the tasks that still have none.
   *
   * @throws WinnowException if two copies differ
   */
  List<Task> findPendingTasks() {
    pendingGroups.removeIf(CopyComparison::compareCopies);
    return pendingGroups.stream()
        .flatMap(group -> group.tasks().stream())
        .filter(task -> !task.isFinished())
        .toList();
  }

  /** Returns whether each part has a copy that was read, on a worker outside {@code workers}. */
  boolean hasCopiesWithout(Set<WorkerState> workers) {
    return pendingGroups.stream()
        .allMatch(
            group ->
                group.tasks().stream()
                    .anyMatch(task -> task.isFinished() && !workers.contains(getHolder(task))));
  }

  static WorkerState getHolder(Task task) {
    return task.getRequiredWorkers().getFirst();
  }

  /** Returns whether all copies of the group have been compared. */
  private static boolean compareCopies(Group group) {
    List<Task> finishedTasks = group.tasks().stream().filter(Task::isFinished).toList();
    for (int index = 1; index < finishedTasks.size(); index++) {
      Task first = finishedTasks.getFirst();
      Task other = finishedTasks.get(index);
      int rangeIndex = Arrays.mismatch(getChecksums(first), getChecksums(other));
      if (rangeIndex >= 0) {
        throw WorkerPartTable.createConflict(
            "%s has different content on %s and %s"
                .formatted(
                    group.ranges().get(rangeIndex).part().file().location(),
                    getHolder(first).getInfo().id(),
                    getHolder(other).getInfo().id()));
      }
    }
    return finishedTasks.size() == group.tasks().size();
  }

  private static long[] getChecksums(Task task) {
    return task.decodeSummary(TaskWork.Checksums.class).values();
  }
}
