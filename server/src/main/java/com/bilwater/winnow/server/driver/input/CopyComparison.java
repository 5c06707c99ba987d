package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Checksums every copy of the parts that several workers hold, and refuses copies that differ. */
final class CopyComparison {
  private static final long TASK_BYTES = 256 << 20;

  /** Ranges that the same workers hold, and one task per distinct file. */
  private record Group(List<SourceSet.FileRange> ranges, List<Task> tasks) {}

  private final TaskScheduler scheduler;
  private final boolean sealAwaited;
  private final List<Group> pendingGroups = new ArrayList<>();

  /** Starts the comparison; {@code progressStage} receives its tasks. */
  CopyComparison(
      TaskScheduler scheduler, Stage progressStage, SourceSet sources, boolean sealAwaited) {
    this.sealAwaited = sealAwaited;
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
            Collection<List<WorkerState>> sharers = groupBySharedFiles(holders, ranges);
            if (sharers.size() > 1) {
              List<Task> tasks =
                  sharers.stream().map(workers -> submitTask(ranges, workers)).toList();
              progressStage.tasks.addAll(tasks);
              pendingGroups.add(new Group(ranges, tasks));
            }
          }
        });
  }

  /** A version includes the inode, so equal versions on one host are the same file. */
  private static Collection<List<WorkerState>> groupBySharedFiles(
      List<WorkerState> holders, List<SourceSet.FileRange> ranges) {
    return holders.stream()
        .collect(
            Collectors.groupingBy(
                holder ->
                    Map.entry(
                        holder.getInfo().getHostName(),
                        ranges.stream()
                            .map(range -> range.part().getFile(holder).version())
                            .toList()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values();
  }

  /** Any of {@code workers} may run the task, because they see the same files. */
  private Task submitTask(List<SourceSet.FileRange> ranges, List<WorkerState> workers) {
    // A stage per task, because the failure of one copy must not withdraw the other tasks.
    Stage stage = new Stage("comparing copies", Stage.Output.NONE);
    Task task =
        new SourceTask(
            stage,
            new SourceTask.Source(SourceSet.countBytes(ranges), ranges, workers, null, null),
            worker ->
                new TaskWork.ChecksumSplits(
                    SourceSet.locateSplits(SourceSet.removeChangeTimes(ranges), worker, null)),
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
    pendingGroups.removeIf(this::compareCopies);
    return pendingGroups.stream()
        .flatMap(group -> group.tasks().stream())
        .filter(task -> !task.isFinished())
        .toList();
  }

  /** Returns the workers with a copy that has not been compared. */
  Set<WorkerState> findUncomparedWorkers() {
    return pendingGroups.stream()
        .flatMap(group -> group.tasks().stream())
        .filter(task -> !task.isFinished())
        .flatMap(task -> task.getRequiredWorkers().stream())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * Returns whether each pending part has a copy that was read, on a worker with no pending copy.
   */
  boolean hasComparedCopies() {
    Set<WorkerState> workers = findUncomparedWorkers();
    return pendingGroups.stream()
        .allMatch(
            group ->
                group.tasks().stream()
                    .anyMatch(
                        task ->
                            task.isFinished()
                                && !workers.containsAll(task.getRequiredWorkers())
                                && isBestCopy(task, group)));
  }

  /** A degraded worker must not become the only source of a part that a healthy one holds. */
  private static boolean isBestCopy(Task task, Group group) {
    return !task.getRequiredWorkers().stream().allMatch(WorkerState::isDegraded)
        || group.tasks().stream()
            .noneMatch(
                other ->
                    other.getFailure() == null
                        && other.getRequiredWorkers().stream().anyMatch(WorkerState::isHealthy));
  }

  private static WorkerState getHolder(Task finishedTask) {
    return Objects.requireNonNull(finishedTask.getOutputWorker());
  }

  /** Returns whether all copies of the group have been compared. */
  private boolean compareCopies(Group group) {
    List<Task> finishedTasks = group.tasks().stream().filter(Task::isFinished).toList();
    for (int index = 1; index < finishedTasks.size(); index++) {
      Task first = finishedTasks.getFirst();
      Task other = finishedTasks.get(index);
      int rangeIndex = Arrays.mismatch(getChecksums(first), getChecksums(other));
      if (rangeIndex >= 0) {
        SourcePart part = group.ranges().get(rangeIndex).part();
        String location = part.file().location();
        String holders =
            getHolder(first).getInfo().id() + " and " + getHolder(other).getInfo().id();
        // The listing has refused seals with different checksums, so a copy differs from its seal.
        throw sealAwaited && part.isChecksummed()
            ? SuccessMarker.createNotReady(
                "the sealed content of %s, which differs on %s".formatted(location, holders))
            : WorkerPartTable.createConflict(
                "%s has different content on %s".formatted(location, holders));
      }
    }
    return finishedTasks.size() == group.tasks().size();
  }

  private static long[] getChecksums(Task task) {
    return task.decodeSummary(TaskWork.Checksums.class).values();
  }
}
