package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.job.NetworkModel;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
  private final ExportMarkers markers;
  private final long startMillis;
  private final List<Task> pendingTasks = new ArrayList<>();
  private final Set<WorkerState> calledWorkers = new LinkedHashSet<>();

  /**
   * Starts to fill {@code table}, {@code evidence} and {@code markers}; {@code stage} shows the
   * progress.
   */
  WorkerPartCollector(
      DriverContext context,
      WorkerTable workers,
      TaskScheduler scheduler,
      Stage stage,
      TaskWork.ListInput work,
      WorkerPartTable table,
      ListingEvidence evidence,
      ExportMarkers markers) {
    this.markers = markers;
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
        submitTask(worker);
      }
    }
  }

  private void requestList(WorkerState worker) {
    calledWorkers.add(worker);

    context.callWorker(
        worker,
        new TaskMessage.ListParts(
            work.location(), work.requirement(), worker.getInfo().incarnation()),
        CALL_TIMEOUT_MILLIS,
        reply -> {
          if (!calledWorkers.remove(worker)) {
            return;
          }
          if (reply instanceof TaskMessage.PartList list) {
            addFiles(worker, list.files(), list.marker());
          } else {
            submitTask(worker);
          }
        });
  }

  private void addFiles(
      WorkerState worker, List<InputFile> files, @Nullable MarkerIdentity marker) {
    table.addFiles(worker, files);
    evidence.addList(worker.getInfo().id(), worker.getInfo().diskChanges(), files);
    markers.addWorkerMarker(worker.getInfo(), marker);
  }

  private void submitTask(WorkerState worker) {
    // A stage per worker, because a worker without parts fails its task and not the others.
    Stage workerStage = new Stage(stage.name, Stage.Output.NONE);
    Task task =
        new SourceTask(
            workerStage,
            new SourceTask.Source(0, List.of(), List.of(worker), null, null),
            _ -> work,
            summary -> {
              FileListing listing = RecordCodec.decode(FileListing.class, summary);
              addFiles(worker, listing.decompressFiles(), listing.marker());
            });
    workerStage.tasks.add(task);
    scheduler.submitStage(workerStage);
    stage.tasks.add(task);
    pendingTasks.add(task);
  }

  /** Returns the tasks of the workers that have no list yet, or null while a call is pending. */
  @Nullable List<Task> findPendingTasks() {
    table.checkLists();
    markers.requireUnconsumed();
    boolean stalled =
        context.getTimeMillis() - startMillis > STALLED_CALL_MILLIS
            && 2 * calledWorkers.size() < workers.getRing().size();
    for (WorkerState worker : List.copyOf(calledWorkers)) {
      if (stalled || !worker.isHealthy()) {
        calledWorkers.remove(worker);
        submitTask(worker);
      }
    }
    pendingTasks.stream()
        .filter(WorkerPartCollector::hasFoundNoParts)
        .map(task -> CopyComparison.getHolder(task).getInfo())
        .forEach(worker -> evidence.addList(worker.id(), worker.diskChanges(), List.of()));
    pendingTasks.removeIf(task -> task.isFinished() || hasFoundNoParts(task));
    return calledWorkers.isEmpty() ? pendingTasks : null;
  }

  private static boolean hasFoundNoParts(Task task) {
    return task.getFailure() != null && task.getFailure().code() == ErrorCode.INPUT_NOT_FOUND;
  }
}
