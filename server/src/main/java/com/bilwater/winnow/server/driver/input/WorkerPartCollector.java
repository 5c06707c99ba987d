package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the list of parts from every worker. In a large cluster one worker collects the lists of
 * a group. Any worker without such a list gets a listing task, with its retries.
 */
final class WorkerPartCollector {
  private static final int GROUP_SIZE = 32;

  /** Jobs share a few collectors, and so the connections to the rest of the group. */
  private static final int COLLECTORS_PER_GROUP = 8;

  private static final long COLLECTION_TIMEOUT_MILLIS = 8000;

  /** After this time the members of an unanswered group are asked directly. */
  private static final long STALLED_GROUP_MILLIS = 700;

  private final DriverContext context;
  private final WorkerTable workers;
  private final TaskScheduler scheduler;
  private final Stage stage;
  private final TaskWork.ListInput work;
  private final WorkerPartTable table;
  private final long startMillis;
  private final List<Task> pendingTasks = new ArrayList<>();
  private final List<List<WorkerState>> pendingGroups = new ArrayList<>();

  /** Starts to fill {@code table}; {@code stage} shows the progress. */
  WorkerPartCollector(
      DriverContext context,
      WorkerTable workers,
      TaskScheduler scheduler,
      Stage stage,
      TaskWork.ListInput work,
      WorkerPartTable table) {
    this.context = context;
    this.workers = workers;
    this.scheduler = scheduler;
    this.stage = stage;
    this.work = work;
    this.table = table;
    startMillis = context.getTimeMillis();
    List<WorkerState> group = new ArrayList<>();
    for (WorkerState worker : workers.getRing()) {
      if (!worker.isResponsive()) {
        submitTask(worker);
        continue;
      }
      group.add(worker);
      if (group.size() == GROUP_SIZE) {
        collectLists(List.copyOf(group));
        group.clear();
      }
    }
    group.forEach(this::submitTask);
  }

  private void collectLists(List<WorkerState> group) {
    pendingGroups.add(group);
    Message request =
        new TaskMessage.CollectPartLists(
            new TaskMessage.ListParts(work.location(), work.markerRequired()),
            group.stream().map(worker -> worker.getInfo().address()).toList());
    context.callWorker(
        group.get(context.random.nextInt(COLLECTORS_PER_GROUP)),
        request,
        COLLECTION_TIMEOUT_MILLIS,
        reply -> {
          if (!pendingGroups.remove(group)) {
            return;
          }
          for (WorkerState worker : group) {
            TaskMessage.PartList list =
                reply instanceof TaskMessage.PartLists lists
                    ? lists.listsByAddress().get(worker.getInfo().address())
                    : null;
            if (list == null) {
              submitTask(worker);
            } else {
              table.addFiles(worker, list.files());
            }
          }
        });
  }

  private void submitTask(WorkerState worker) {
    // A stage per worker, because a worker without parts fails its task and not the others.
    Stage workerStage = new Stage(stage.name, Stage.Output.NONE);
    Task task =
        new SourceTask(
            workerStage,
            new SourceTask.Source(0, List.of(), List.of(worker), null, null),
            _ -> work,
            summary ->
                table.addFiles(
                    worker, RecordCodec.decode(FileListing.class, summary).decompressFiles()));
    workerStage.tasks.add(task);
    scheduler.submitStage(workerStage);
    stage.tasks.add(task);
    pendingTasks.add(task);
  }

  /** Returns the tasks of the workers that have no list yet, or null while a group is pending. */
  @Nullable List<Task> findPendingTasks() {
    table.checkLists();
    boolean stalled = context.getTimeMillis() - startMillis > STALLED_GROUP_MILLIS;
    for (List<WorkerState> group : List.copyOf(pendingGroups)) {
      boolean lastGroups = 2 * GROUP_SIZE * (pendingGroups.size() - 1) < workers.getRing().size();
      if (stalled
          && (lastGroups || group.stream().anyMatch(Predicate.not(WorkerState::isHealthy)))) {
        pendingGroups.remove(group);
        group.forEach(this::submitTask);
      }
    }
    pendingTasks.removeIf(
        task ->
            task.isFinished()
                || (task.getFailure() != null
                    && task.getFailure().code() == ErrorCode.INPUT_NOT_FOUND));
    return pendingGroups.isEmpty() ? pendingTasks : null;
  }
}
