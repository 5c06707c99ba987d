package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.LocalInputFiles;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.SuccessMarker;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the list of parts from every worker. In a large cluster that is one call per worker. Any
 * worker without such a list gets a listing task, with its retries.
 */
final class WorkerPartCollector {
  private static final long CALL_TIMEOUT_MILLIS = 8000;

  /** After this time, and once half of the workers have answered, the others get a task. */
  private static final long STALLED_CALL_MILLIS = 1500;

  private final DriverContext context;
  private final WorkerTable workers;
  private final TaskScheduler scheduler;
  private final Stage stage;
  private final TaskWork.ListInput work;
  private final WorkerPartTable table;
  private final ListingEvidence evidence;
  private final long startMillis;
  private final List<Task> pendingTasks = new ArrayList<>();
  private final Set<WorkerState> calledWorkers = new LinkedHashSet<>();
  private final Set<WorkerState> relistedWorkers = new LinkedHashSet<>();

  /** The last request to each worker that has listed no parts, or only empty ones. */
  private final Map<WorkerState, TaskWork.ListInput> requestsByEmptyWorker = new LinkedHashMap<>();

  private final Map<WorkerState, List<InputFile>> emptyPartsByWorker = new LinkedHashMap<>();
  private boolean emptyPartsChanged;

  /** Null unless a marker is required and a part has been listed. */
  private @Nullable Long minMarkerMillis;

  /** Starts to fill {@code table} and {@code evidence}; {@code stage} shows the progress. */
  WorkerPartCollector(
      DriverContext context,
      WorkerTable workers,
      TaskScheduler scheduler,
      Stage stage,
      TaskWork.ListInput work,
      WorkerPartTable table,
      ListingEvidence evidence) {
    this.context = context;
    this.workers = workers;
    this.scheduler = scheduler;
    this.stage = stage;
    this.work = work;
    this.table = table;
    this.evidence = evidence;
    startMillis = context.getTimeMillis();
    for (WorkerState worker : workers.getRing()) {
      if (worker.isHealthy() && workers.getRing().size() >= NetworkModel.CONNECTED_PEER_COUNT) {
        requestList(worker);
      } else {
        submitTask(worker, work);
      }
    }
  }

  private void requestList(WorkerState worker) {
    calledWorkers.add(worker);
    requestsByEmptyWorker.put(worker, work);
    context.callWorker(
        worker,
        new TaskMessage.ListParts(
            work.location(), work.markerRequired(), worker.getInfo().incarnation()),
        CALL_TIMEOUT_MILLIS,
        reply -> {
          if (!calledWorkers.remove(worker)) {
            return;
          }
          if (reply instanceof TaskMessage.PartList list) {
            addFiles(worker, list.files());
          } else {
            submitTask(worker, work);
          }
        });
  }

  private void addFiles(WorkerState worker, List<InputFile> files) {
    List<InputFile> emptyParts = emptyPartsByWorker.get(worker);
    if (emptyParts != null) {
      emptyPartsChanged |= !emptyParts.equals(files);
      return;
    }
    table.addFiles(worker, files);
    evidence.addList(worker.getInfo().id(), worker.getInfo().diskChanges(), files);
    if (work.markerRequired() && !files.isEmpty()) {
      if (files.stream().allMatch(file -> file.sizeBytes() == 0)) {
        emptyPartsByWorker.put(worker, files);
      } else {
        requestsByEmptyWorker.remove(worker);
      }
      long millis =
          files.stream().mapToLong(LocalInputFiles::getModificationMillis).max().orElseThrow()
              - SuccessMarker.MAX_WORKER_SPREAD_MILLIS;
      minMarkerMillis = minMarkerMillis == null ? millis : Math.max(minMarkerMillis, millis);
    }
  }

  /** Has the workers without data list again, and compare their markers with the newest part. */
  private void requireCurrentMarkers() {
    Set<WorkerState> pendingWorkers =
        pendingTasks.stream().map(CopyComparison::getHolder).collect(Collectors.toSet());
    new LinkedHashMap<>(requestsByEmptyWorker)
        .forEach(
            (worker, request) -> {
              if (!pendingWorkers.contains(worker)
                  && !Objects.equals(request.minMarkerMillis(), minMarkerMillis)) {
                relistedWorkers.add(worker);
                submitTask(
                    worker,
                    new TaskWork.ListInput(
                        request.location(),
                        request.maxListingBytes(),
                        true,
                        null,
                        minMarkerMillis));
              }
            });
  }

  private void submitTask(WorkerState worker, TaskWork.ListInput listing) {
    requestsByEmptyWorker.put(worker, listing);
    // A stage per worker, because a worker without parts fails its task and not the others.
    Stage workerStage = new Stage(stage.name, Stage.Output.NONE);
    Task task =
        new SourceTask(
            workerStage,
            new SourceTask.Source(0, List.of(), List.of(worker), null, null),
            _ -> listing,
            summary ->
                addFiles(worker, RecordCodec.decode(FileListing.class, summary).decompressFiles()));
    workerStage.tasks.add(task);
    scheduler.submitStage(workerStage);
    stage.tasks.add(task);
    pendingTasks.add(task);
  }

  /** Returns the tasks of the workers that have no list yet, or null while a call is pending. */
  @Nullable List<Task> findPendingTasks() {
    table.checkLists();
    if (emptyPartsChanged) {
      throw SuccessMarker.createNotReady("the same parts of %s twice".formatted(work.location()));
    }
    boolean stalled =
        context.getTimeMillis() - startMillis > STALLED_CALL_MILLIS
            && 2 * calledWorkers.size() < workers.getRing().size();
    for (WorkerState worker : List.copyOf(calledWorkers)) {
      if (stalled || !worker.isHealthy()) {
        calledWorkers.remove(worker);
        submitTask(worker, work);
      }
    }
    pendingTasks.stream()
        .filter(WorkerPartCollector::hasFoundNoParts)
        .map(task -> CopyComparison.getHolder(task).getInfo())
        .forEach(worker -> evidence.addList(worker.id(), worker.diskChanges(), List.of()));
    pendingTasks.removeIf(task -> task.isFinished() || hasFoundNoParts(task));
    if (calledWorkers.isEmpty() && minMarkerMillis != null) {
      if (!table.hasData()
          && pendingTasks.stream().map(CopyComparison::getHolder).noneMatch(workers::isMember)) {
        // All parts are empty, so only the submission can show that all markers are old.
        minMarkerMillis =
            Math.max(
                minMarkerMillis,
                context.assignment.submittedAtMillis() - SuccessMarker.MAX_WORKER_SPREAD_MILLIS);
      }
      requireCurrentMarkers();
    }
    return calledWorkers.isEmpty() && resolveMissingMarkers() ? pendingTasks : null;
  }

  private static boolean hasFoundNoParts(Task task) {
    return task.getFailure() != null && task.getFailure().code() == ErrorCode.INPUT_NOT_FOUND;
  }

  /**
   * A worker that lacks a single file has looked for the marker below its path, so it lists again
   * with the marker beside it. Returns false while another worker may yet list that file.
   */
  private boolean resolveMissingMarkers() {
    List<Task> unmarkedTasks =
        pendingTasks.stream()
            .filter(
                task ->
                    task.getFailure() != null
                        && task.getFailure().code() == ErrorCode.INPUT_NOT_READY
                        && !relistedWorkers.contains(CopyComparison.getHolder(task)))
            .toList();
    if (unmarkedTasks.isEmpty()) {
      return true;
    }
    if (!table.isSingleFile()) {
      return !table.isEmpty()
          || pendingTasks.stream()
              .noneMatch(
                  task -> task.getFailure() == null && CopyComparison.getHolder(task).isHealthy());
    }
    for (Task task : unmarkedTasks) {
      WorkerState worker = CopyComparison.getHolder(task);
      relistedWorkers.add(worker);
      pendingTasks.remove(task);
      stage.tasks.remove(task);
      submitTask(
          worker,
          new TaskWork.ListInput(
              SuccessMarker.toFileGlob(work.location()), work.maxListingBytes(), true));
    }
    return true;
  }
}
