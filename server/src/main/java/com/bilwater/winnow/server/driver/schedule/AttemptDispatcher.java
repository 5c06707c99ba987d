package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.ColumnHeap;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.RequestLimits;
import com.bilwater.winnow.server.driver.cluster.WorkerHealth;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.JobStorage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends each worker one batched message with the attempts to start, cancel and report on. The same
 * message probes workers whose health or free disk space is in doubt.
 */
final class AttemptDispatcher {
  private static final long UPDATE_TIMEOUT_MILLIS = 10_000;
  private static final long MIN_POLL_MILLIS = 100;
  private static final long MIN_KEEPALIVE_MILLIS = 1000;
  private static final long POLL_MILLIS_PER_WORKER = 5;
  private static final long KEEPALIVE_MILLIS_PER_WORKER = 20;
  private static final long MAX_POLL_MILLIS = 10_000;

  /** Puts a stage that cannot fill the cluster ahead of every stage that can. */
  private static final long NARROW_STAGE_URGENCY = 1L << 56;

  private static final long MAX_SHORT_WORK_BYTES = 1 << 20;
  private static final long MAX_SHORT_LOAD_BYTES = 4 << 20;

  /** An update has only the encoding of the columns, which is about a tenth of their estimate. */
  private static final int COLUMN_HEAP_BYTES_PER_RUN = 2000;

  /**
   * The {@link ColumnHeap} estimate at which an update starts no further attempt. Each attempt
   * repeats the columns, and the worker decodes all of them before it can reject one.
   */
  private static final long MAX_UPDATE_COLUMN_BYTES = 4 << 20;

  private final DriverContext context;
  private final WorkerTable workers;
  private final JobStorage storage;
  private final Adoption adoption;
  private final WorkerMap<WorkerLoad> loads;
  private final Consumer<AttemptStatus> statusConsumer;
  private long inputBytes;

  AttemptDispatcher(
      DriverContext context,
      WorkerTable workers,
      JobStorage storage,
      Adoption adoption,
      WorkerMap<WorkerLoad> loads,
      Consumer<AttemptStatus> statusConsumer) {
    this.adoption = adoption;
    this.context = context;
    this.workers = workers;
    this.storage = storage;
    this.loads = loads;
    this.statusConsumer = statusConsumer;
  }

  void setInputBytes(long inputBytes) {
    this.inputBytes = inputBytes;
  }

  void sendUpdates() {
    RequestLimits limits = context.getRequestLimits();
    long now = context.getTimeMillis();
    int runCount = 0;
    int activeWorkerCount = 0;
    int updateCount = 0;
    for (WorkerState worker : workers.getRing()) {
      activeWorkerCount += workers.isFullPass() && isActive(worker) ? 1 : 0;
      if (worker.isUpdatePending() && worker.isHealthy()) {
        runCount += loads.getValue(worker).updateRunCount;
        updateCount++;
      }
    }
    List<WorkerState> dueWorkers = new ArrayList<>();
    for (WorkerState worker : workers.getRing()) {
      WorkerLoad load = loads.getValue(worker);
      if (!workers.isFullPass() && (!load.updateRequired || worker.isUpdatePending())) {
        continue;
      }
      endRestartedAttempts(worker);
      boolean relevant =
          isActive(worker)
              || (worker.getHealth() == WorkerHealth.LATE && worker.disk.hasReplicas())
              || worker.isUnreadable(now);
      if (!relevant) {
        load.lastPollMillis = now;
      } else if (!worker.isDown()
          && !worker.isUpdatePending()
          && (load.updateRequired
              || now - load.lastPollMillis >= getPollMillis(worker, activeWorkerCount))
          && updateCount < limits.updateCount()) {
        dueWorkers.add(worker);
      }
    }
    dueWorkers.sort(
        Comparator.comparingLong(
            worker ->
                loads.getValue(worker).lastPollMillis
                    + (loads.getValue(worker).updateRequired ? 0 : UPDATE_TIMEOUT_MILLIS)));
    for (WorkerState worker : dueWorkers) {
      if (runCount < limits.getRunCount() && updateCount++ < limits.updateCount()) {
        runCount += sendUpdate(worker, now);
      }
    }
  }

  /** Ends the attempts that an earlier process of {@code worker} was given. */
  private void endRestartedAttempts(WorkerState worker) {
    List<TaskAttempt> attempts = loads.getValue(worker).attempts;
    while (!attempts.isEmpty()
        && attempts.getFirst().workerIncarnation != worker.getInfo().incarnation()) {
      statusConsumer.accept(
          new AttemptStatus(
              attempts.getFirst().id, AttemptStatus.State.UNKNOWN, -1, 0, null, null, List.of()));
    }
  }

  private boolean isActive(WorkerState worker) {
    return !loads.getValue(worker).attempts.isEmpty()
        || storage.isWaitingFor(worker)
        || worker.disk.isFull()
        || (worker.disk.hasReplicas() && context.hasRecentDiskFailure());
  }

  /**
   * Returns the time between two updates without a change. Workers report the end of an attempt
   * themselves, so only a worker in doubt, or one with a queued attempt that an idle worker could
   * take, is polled. The others get a keepalive.
   */
  private long getPollMillis(WorkerState worker, int activeWorkerCount) {
    boolean polled =
        !(worker.isHealthy() || worker.isDegraded())
            || context.hasRecentDiskFailure()
            || (!context.environment.getClusterView().idleWorkerIds().isEmpty()
                && loads.getValue(worker).hasQueuedAttempt());
    return polled
        ? Math.clamp(POLL_MILLIS_PER_WORKER * activeWorkerCount, MIN_POLL_MILLIS, MAX_POLL_MILLIS)
        : Math.clamp(
            KEEPALIVE_MILLIS_PER_WORKER * activeWorkerCount, MIN_KEEPALIVE_MILLIS, MAX_POLL_MILLIS);
  }

  private int sendUpdate(WorkerState worker, long now) {
    List<Attempt> started = new ArrayList<>();
    List<Long> cancelledIds = new ArrayList<>();
    List<Long> dequeuedIds = new ArrayList<>();
    List<Long> queriedIds = new ArrayList<>();
    int runCount = 0;
    long updateColumnBytes = 0;
    boolean startDeferred = false;
    for (TaskAttempt attempt : loads.getValue(worker).attempts) {
      if (attempt.cancelled) {
        cancelledIds.add(attempt.id);
      } else if (attempt.state == AttemptStatus.State.UNKNOWN) {
        if (updateColumnBytes >= MAX_UPDATE_COLUMN_BYTES) {
          startDeferred = true;
          continue;
        }
        started.add(createAttempt(attempt));
        TaskWork work = started.getLast().work();
        long columnBytes = ColumnHeap.estimateBytes(work);
        updateColumnBytes += columnBytes;
        runCount +=
            work instanceof TaskWork.Compute compute
                ? compute.inputs().size() + compute.broadcast().size()
                : (int) (columnBytes / COLUMN_HEAP_BYTES_PER_RUN);
      } else if (attempt.moveTarget != null) {
        dequeuedIds.add(attempt.id);
      } else {
        queriedIds.add(attempt.id);
      }
    }
    boolean healthy = worker.isHealthy();
    worker.recordUpdateSent(now);
    loads.getValue(worker).updateRunCount = runCount;
    loads.getValue(worker).lastPollMillis = now;
    loads.getValue(worker).updateRequired = startDeferred;
    Message request =
        new TaskMessage.UpdateAttempts(
            context.lease,
            worker.getInfo().incarnation(),
            context.environment.getHost().address(),
            started,
            cancelledIds,
            dequeuedIds,
            queriedIds);
    context.callWorker(
        worker,
        request,
        UPDATE_TIMEOUT_MILLIS,
        reply -> {
          worker.recordUpdateEnded();
          if (reply instanceof TaskMessage.AttemptStatuses statuses) {
            if (healthy) {
              workers.recordLatency(context.getTimeMillis() - now);
            }
            statuses.statuses().forEach(statusConsumer);
            worker.disk.recordFreeBytes(statuses.freeDiskBytes());
          } else {
            worker.recordReachability(false);
          }
        });
    return runCount;
  }

  /** The many small parts of a larger input would together delay the night's longest load. */
  private boolean isShort(Task task) {
    return task.getWorkBytes() < MAX_SHORT_WORK_BYTES
        && !(task.stage.durable && inputBytes > MAX_SHORT_LOAD_BYTES);
  }

  private Attempt createAttempt(TaskAttempt attempt) {
    Task task = attempt.task;
    boolean narrow = workers.isNarrowStage(task.stage.tasks.size()) || task.output != null;
    if (attempt.provenance == null) {
      attempt.provenance = adoption.createProvenance(task, attempt.worker);
    }
    return new Attempt(
        attempt.id,
        task.getLabel(),
        context.assignment.spec().priority(),
        inputBytes + (narrow ? NARROW_STAGE_URGENCY : 0),
        attempt.resources.memoryBytes(),
        task.getWorkBytes(),
        isShort(task),
        attempt.resources.bufferedRecords(),
        attempt.prefetchRecords,
        attempt.resources.maxThreadCount(),
        attempt.initialQuota,
        task.createWork(attempt.worker),
        attempt.provenance);
  }
}
