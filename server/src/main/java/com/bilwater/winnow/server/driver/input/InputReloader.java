package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.SketchOptions;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ListingPurpose;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.schedule.InputRecovery;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Loads part of an accepted input again while all of its replicas are unavailable.
 *
 * <p>The source is listed again for this, so a successor driver can reload too, and no driver keeps
 * a listing after acceptance. The source may have been deleted or changed since, so a reload counts
 * only if it reproduces the digest of the accepted task. It is a disposable copy: the log still
 * names the accepted blocks, and after any difficulty the job waits for those.
 */
public final class InputReloader implements InputRecovery {
  /** The source of an accepted load task. */
  private record TaskSource(LoadedSource source, SourceExtent extent) {}

  private final DriverContext context;
  private final WorkerTable workers;
  private final JobStorage storage;
  private final TaskScheduler scheduler;
  private final Map<Task, Task> reloadsByTask = new LinkedHashMap<>();

  /** The tasks that wait for a listing of their source. */
  private final Set<Task> requestedTasks = new LinkedHashSet<>();

  /** The tasks whose source the last listing lacked, or whose reload has failed. */
  private final Set<Task> abandonedTasks = new HashSet<>();

  /** The silent workers that listings skipped. Their return justifies another one. */
  private final Set<WorkerState> unlistedWorkers = new HashSet<>();

  /** By task index; empty until the input is accepted, and once reloads are disabled. */
  private List<TaskSource> taskSources = List.of();

  private @Nullable SourceLocator locator;

  public InputReloader(
      DriverContext context, WorkerTable workers, JobStorage storage, TaskScheduler scheduler) {
    this.context = context;
    this.workers = workers;
    this.storage = storage;
    this.scheduler = scheduler;
  }

  public void enableReloads(List<LoadedSource> sources) {
    taskSources =
        sources.stream()
            .flatMap(
                source -> source.extents().stream().map(extent -> new TaskSource(source, extent)))
            .toList();
  }

  /** Deletes all reloaded blocks, and starts no further reload. */
  public void disableReloads() {
    reloadsByTask.values().forEach(this::discardReload);
    reloadsByTask.clear();
    requestedTasks.clear();
    taskSources = List.of();
    stopListing();
  }

  @Override
  public void requestReload(Task task) {
    if (!taskSources.isEmpty()
        && getLocation(task) != null
        && !reloadsByTask.containsKey(task)
        && !abandonedTasks.contains(task)
        && requestedTasks.add(task)) {
      context.requestAdvance();
    }
  }

  private @Nullable String getLocation(Task task) {
    return taskSources.get(task.index).source().location();
  }

  @Override
  public Task selectProducer(Task task) {
    Task reload = reloadsByTask.isEmpty() ? null : reloadsByTask.get(task);
    return reload != null && isUsable(reload, task) && !task.isOutputAvailable() ? reload : task;
  }

  /**
   * Starts the requested reloads, and discards those that have failed, are lost or are unneeded.
   */
  public void checkReloads() {
    if (unlistedWorkers.removeIf(WorkerState::isHealthy)) {
      abandonedTasks.clear();
    }
    requestedTasks.removeIf(Task::isOutputAvailable);
    if (requestedTasks.isEmpty()) {
      stopListing();
    } else {
      advanceListing();
    }
    Iterator<Map.Entry<Task, Task>> entries = reloadsByTask.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Task, Task> entry = entries.next();
      Task task = entry.getKey();
      Task reload = entry.getValue();
      if (hasFailed(reload, task)) {
        abandonedTasks.add(task);
      } else if (!reload.isFinished()
          ? !task.isOutputAvailable() && !hasLostHolders(reload)
          : reload.isOutputAvailable()) {
        continue;
      }
      discardReload(reload);
      entries.remove();
    }
  }

  private static boolean hasLostHolders(Task reload) {
    List<WorkerState> holders = reload.getRequiredWorkers();
    return !holders.isEmpty() && holders.stream().allMatch(WorkerState::isDown);
  }

  private void advanceListing() {
    if (locator == null) {
      String location = Objects.requireNonNull(getLocation(requestedTasks.iterator().next()));
      locator =
          new SourceLocator(context, workers, storage, scheduler, location, ListingPurpose.RELOAD);
    }
    SourceSet sources;
    try {
      sources = locator.findSources();
    } catch (WinnowException failure) {
      context.logEvent("cannot list its source for a reload: " + failure.getMessage());
      sources = SourceSet.createShared(List.of(), null);
    }
    if (sources == null) {
      return;
    }
    Map<Long, Integer> partIndexes = SourceExtent.indexParts(sources);
    for (Task task : List.copyOf(requestedTasks)) {
      if (locator.getLocation().equals(getLocation(task))) {
        requestedTasks.remove(task);
        TaskSource taskSource = taskSources.get(task.index);
        startReload(
            task,
            taskSource.source(),
            taskSource.extent().findRanges(sources, partIndexes),
            locator.getAccess());
      }
    }
    locator.getSkippedWorkers().stream()
        .filter(Predicate.not(WorkerState::isHealthy))
        .forEach(unlistedWorkers::add);
    stopListing();
  }

  private void startReload(
      Task task, LoadedSource source, List<SourceSet.FileRange> ranges, SourceAccess access) {
    if (ranges.isEmpty()) {
      abandonedTasks.add(task);
      return;
    }
    SourceTask.Source readSource =
        SourceTask.Source.describeRanges(ranges, Long.MAX_VALUE, null, access);
    context.logEvent(task.getLabel() + " is reloaded because its output is unavailable");
    Stage stage = new Stage("reloading", Stage.Output.RECOMPUTABLE);
    Task reload =
        new SourceTask(
            stage,
            readSource,
            source.inspection().nameCacheBytes(),
            worker ->
                new TaskWork.LoadInput(
                    source.inspection(),
                    SourceSet.locateSplits(ranges, worker, null),
                    source.kind(),
                    new SketchOptions(context.assignment.spec().seed(), false)),
            _ -> {});
    reload.setBaseOffset(task.getBaseOffset());
    stage.tasks.add(reload);
    reloadsByTask.put(task, reload);
    scheduler.submitRepetition(reload);
  }

  private void stopListing() {
    if (locator != null) {
      locator.discardListing();
      locator = null;
      context.environment.getListingBudget().releaseReservation(context.lease);
    }
  }

  private static boolean hasFailed(Task reload, Task task) {
    return reload.getFailure() != null
        || (reload.isFinished() && reload.getOutput().digest() != task.getOutput().digest());
  }

  private static boolean isUsable(Task reload, Task task) {
    return reload.isFinished() && !hasFailed(reload, task) && reload.isOutputAvailable();
  }

  private void discardReload(Task reload) {
    scheduler.withdrawTask(reload);
    reload.stage.getBlocks(_ -> true).forEach(storage.blocks::retireBlock);
  }
}
