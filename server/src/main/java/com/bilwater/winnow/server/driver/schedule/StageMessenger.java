package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.ColumnHeap;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.ReportRequest;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.policy.WorkerHealth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sends each worker one-way messages with the attempts to start and cancel, and applies its
 * reports. A worker whose report is missing, or whose health or disk space is in doubt, gets the
 * same message as a direct call. See journal/stage-messages.md.
 */
final class StageMessenger {
  private static final long MIN_POLL_MILLIS = 100;
  private static final long POLL_MILLIS_PER_WORKER = 5;

  /** The start of a shorter attempt is confirmed only by the report of its end. */
  private static final int CONFIRMATION_DELAY_MILLIS = 250;

  private static final int MIN_INTERVAL_MILLIS = 1000;
  private static final long INTERVAL_MILLIS_PER_WORKER = 20;
  private static final int MAX_INTERVAL_MILLIS = (int) Timeouts.MAX_REPORT_INTERVAL_MILLIS;

  private static final long MAX_SHORT_WORK_BYTES = 1 << 20;
  private static final long MAX_SHORT_LOAD_BYTES = 4 << 20;

  /** An update has only the encoding of the columns, which is about a tenth of their estimate. */
  private static final int COLUMN_HEAP_BYTES_PER_RUN = 2000;

  /**
   * The estimate of the columns and inputs at which an update starts no further attempt. Its sender
   * and its worker have all of them in their heaps at once. The encoding takes at most half as
   * much.
   */
  private static final long MAX_UPDATE_HEAP_BYTES =
      Long.getLong("winnow.test.maxUpdateBytes", 4 << 20);

  private final DriverContext context;
  private final WorkerTable workers;
  private final JobStorage storage;
  private final Adoption adoption;
  private final WorkerMap<WorkerLoad> loads;
  private final WaitingReaders readers;
  private final Consumer<AttemptStatus> statusConsumer;
  private final WorkerMap<StageChannel> channels = new WorkerMap<>(StageChannel::new);
  private final Set<String> disconnectedAddresses = new HashSet<>();
  private long lastSequence;
  private int activeWorkerCount;
  private long inputBytes;

  StageMessenger(
      DriverContext context,
      WorkerTable workers,
      JobStorage storage,
      Adoption adoption,
      WorkerMap<WorkerLoad> loads,
      WaitingReaders readers,
      Consumer<AttemptStatus> statusConsumer) {
    this.readers = readers;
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

  /** Checks the worker at {@code address}, or those that it relays for, in the next pass. */
  void recordDisconnect(String address) {
    disconnectedAddresses.add(address);
  }

  /** Sends the messages and makes the calls that are due. */
  void sendUpdates() {
    long now = context.getTimeMillis();
    boolean scansAll = workers.isFullPass() || !disconnectedAddresses.isEmpty();
    Set<String> failedAddresses = new HashSet<>(disconnectedAddresses);
    int runCount = 0;
    int callCount = 0;
    activeWorkerCount = scansAll ? 0 : activeWorkerCount;
    for (WorkerState worker : workers.getRing()) {
      activeWorkerCount += scansAll && isActive(worker) ? 1 : 0;
      if (worker.isHealthy()) {
        runCount += channels.getValue(worker).runCount;
        callCount += worker.isUpdatePending() ? 1 : 0;
      } else if (scansAll) {
        failedAddresses.add(worker.getInfo().address());
      }
    }
    List<WorkerState> dueWorkers = new ArrayList<>();
    for (WorkerState worker : workers.getRing()) {
      if ((scansAll || loads.getValue(worker).updateRequired)
          && isUpdateDue(worker, failedAddresses, now)) {
        dueWorkers.add(worker);
      }
    }
    disconnectedAddresses.clear();
    dueWorkers.sort(
        Comparator.comparingLong(
            worker ->
                loads.getValue(worker).lastPollMillis
                    + (loads.getValue(worker).updateRequired
                        ? 0
                        : Timeouts.ATTEMPT_UPDATE_MILLIS)));
    sendToDueWorkers(dueWorkers, runCount, callCount, now);
  }

  private void sendToDueWorkers(
      List<WorkerState> dueWorkers, int pendingRunCount, int pendingCallCount, long now) {
    int maxRunCount = context.getRequestLimits().getRunCount();
    int runCount = pendingRunCount;
    int callCount = pendingCallCount;
    List<RelayMessage.Envelope> envelopes = new ArrayList<>();
    for (WorkerState worker : dueWorkers) {
      StageChannel channel = channels.getValue(worker);
      int earlierRunCount = channel.runCount;
      // A call repeats the starts that it is charged for, so its own runs never hold it up.
      if (!channel.callRequired && runCount >= maxRunCount) {
        continue;
      }
      if (!channel.callRequired && worker.isHealthy() && !context.hasRecentDiskFailure()) {
        // Near the limit, the next messages wait for the confirmation of these.
        int delayMillis = 2 * runCount > maxRunCount ? 0 : CONFIRMATION_DELAY_MILLIS;
        envelopes.add(
            RelayMessage.Envelope.create(
                List.of(worker.getInfo()), createRequest(worker, false, delayMillis, now)));
      } else if (callCount++ < context.settings.requestLimits().updateCount()) {
        callWorker(worker, now);
      }
      runCount += channel.runCount - earlierRunCount;
    }
    if (!envelopes.isEmpty()) {
      context.environment.sendToWorkers(envelopes);
    }
  }

  private boolean isUpdateDue(WorkerState worker, Set<String> failedAddresses, long now) {
    WorkerLoad load = loads.getValue(worker);
    StageChannel channel = channels.getValue(worker);
    endRestartedAttempts(worker);
    boolean relevant = isActive(worker) || isLateHolder(worker, now) || worker.isUnreadable(now);
    if (!relevant) {
      load.lastPollMillis = now;
      load.updateRequired = false;
      channel.callRequired = false;
      channel.clearExpectations();
      return false;
    }
    if (load.attempts.isEmpty() && channel.confirmed) {
      channel.clearExpectations();
    }
    if (worker.isDown() || worker.isUpdatePending()) {
      return false;
    }
    channel.callRequired |=
        isSilent(channel, now) || disconnectedAddresses.contains(worker.getInfo().address());
    load.updateRequired |= !Collections.disjoint(failedAddresses, channel.relayAddresses);
    return channel.callRequired
        || (load.updateRequired && !channel.startsDeferred)
        || isPollDue(worker, now);
  }

  /**
   * Every job with a block on a late worker polls it. In a large cluster some worker is always late
   * for a moment, so a job that does not wait for it lets that moment pass.
   */
  private boolean isLateHolder(WorkerState worker, long now) {
    return worker.getHealth() == WorkerHealth.LATE
        && worker.disk.hasReplicas()
        && now - worker.getLastHealthyMillis()
            >= Math.min(MIN_INTERVAL_MILLIS, POLL_MILLIS_PER_WORKER * workers.getRing().size());
  }

  private boolean isSilent(StageChannel channel, long now) {
    return now - workers.getOverdueMillis() - 2L * ReportRequest.MAX_RELAY_DELAY_MILLIS
        > channel.reportDueMillis;
  }

  /**
   * Workers report on their attempts themselves, so only a worker in doubt, or one that the job
   * needs without an attempt, is polled. The others get a keepalive.
   */
  private boolean isPollDue(WorkerState worker, long now) {
    WorkerLoad load = loads.getValue(worker);
    long lastReportMillis = channels.getValue(worker).lastReportMillis;
    // Under overload many workers are late, and further polls of those that answer would add to it.
    if (worker.getHealth() == WorkerHealth.LATE
        && lastReportMillis > worker.getLastHealthyMillis()
        && !context.hasRecentDiskFailure()) {
      return now - Math.max(load.lastPollMillis, lastReportMillis) >= getIntervalMillis();
    }
    if (!(worker.isHealthy() || worker.isDegraded()) || context.hasRecentDiskFailure()) {
      return now - load.lastPollMillis
          >= Math.clamp(
              POLL_MILLIS_PER_WORKER * activeWorkerCount, MIN_POLL_MILLIS, MAX_INTERVAL_MILLIS);
    }
    return load.attempts.isEmpty()
        ? now - Math.max(load.lastPollMillis, lastReportMillis) >= getIntervalMillis()
        : now - load.lastPollMillis >= Timeouts.ATTEMPT_KEEPALIVE_MILLIS;
  }

  /** Grows with the job's width, and with the workers' latency. */
  private int getIntervalMillis() {
    return Math.clamp(
        Math.max(INTERVAL_MILLIS_PER_WORKER * activeWorkerCount, 2 * workers.getOverdueMillis()),
        MIN_INTERVAL_MILLIS,
        MAX_INTERVAL_MILLIS);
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

  /** Only a call shows that a worker is unreachable or overdue, or that this driver is stale. */
  private void callWorker(WorkerState worker, long now) {
    StageChannel channel = channels.getValue(worker);
    boolean healthy = worker.isHealthy();
    boolean silent = isSilent(channel, now);
    // A part of the silence counts toward the time after which the worker is overdue.
    worker.recordUpdateSent(silent ? now - workers.getOverdueMillis() / 2 : now);
    channel.callRequired = false;
    channel.clearExpectations();
    context.callWorker(
        worker,
        createRequest(worker, true, 0, now),
        Timeouts.ATTEMPT_UPDATE_MILLIS,
        reply -> {
          worker.recordUpdateEnded();
          if (reply instanceof DriverMessage.StageReport report) {
            if (healthy && silent) {
              context.environment.avoidRelay(worker.getInfo());
            }
            channel.callRequired = false;
            applyReport(report);
          } else {
            channel.clearExpectations();
            // Its starts may be lost, and a one-way message would not repeat them.
            channel.reportDueMillis = context.getTimeMillis();
            worker.recordReachability(false);
          }
        });
  }

  /** Applies a one-way report, or the reply to a call. */
  void applyReport(DriverMessage.StageReport report) {
    WorkerState worker = workers.findById(report.workerId());
    if (worker == null || report.incarnation() != worker.getInfo().incarnation()) {
      return;
    }
    long now = context.getTimeMillis();
    StageChannel channel = channels.getValue(worker);
    WorkerLoad load = loads.getValue(worker);
    if (!channel.confirmed
        && report.appliedSequence() == channel.sentSequence
        && (worker.isHealthy() || worker.isDegraded())) {
      workers.recordLatency(Math.max(0, now - channel.sentMillis - report.elapsedMillis()));
    }
    boolean latest = channel.recordReport(report, now);
    for (AttemptStatus status : report.statuses()) {
      TaskAttempt attempt = load.findAttempt(status.attemptId());
      if (attempt == null || !(latest || status.hasEnded())) {
        continue;
      }
      if (isIncomplete(status, attempt)) {
        channel.callRequired = true;
        load.updateRequired = true;
      } else {
        statusConsumer.accept(status);
      }
    }
    if (latest) {
      worker.disk.recordFreeBytes(report.freeDiskBytes());
      if (report.idle() && channel.confirmed && !load.updateRequired) {
        load.idleReportMillis = now;
      }
    }
  }

  /** Returns whether the attempt's start, or the report with its output, has not arrived. */
  private static boolean isIncomplete(AttemptStatus status, TaskAttempt attempt) {
    return status.state() == AttemptStatus.State.UNKNOWN
        ? attempt.state == AttemptStatus.State.UNKNOWN
        : status.state() == AttemptStatus.State.SUCCEEDED
            && status.output() == null
            && !attempt.cancelled;
  }

  /** Names every attempt on {@code worker}, apart from those whose first start is deferred. */
  private TaskMessage.RunStage createRequest(
      WorkerState worker, boolean repeatsStarts, int delayMillis, long now) {
    StageChannel channel = channels.getValue(worker);
    WorkerLoad load = loads.getValue(worker);
    List<Attempt> started = new ArrayList<>();
    List<Long> cancelledIds = new ArrayList<>();
    List<Long> dequeuedIds = new ArrayList<>();
    List<Long> queriedIds = new ArrayList<>();
    long updateHeapBytes = 0;
    boolean startDeferred = false;
    for (TaskAttempt attempt : load.attempts) {
      boolean sent = attempt.id <= channel.lastStartedId;
      if (attempt.cancelled) {
        cancelledIds.add(attempt.id);
      } else if (attempt.state != AttemptStatus.State.UNKNOWN || (sent && !repeatsStarts)) {
        (attempt.moveTarget == null ? queriedIds : dequeuedIds).add(attempt.id);
      } else if (updateHeapBytes < MAX_UPDATE_HEAP_BYTES) {
        started.add(createAttempt(attempt));
        channel.lastStartedId = Math.max(channel.lastStartedId, attempt.id);
        TaskWork work = started.getLast().work();
        long columnBytes = ColumnHeap.estimateBytes(work);
        updateHeapBytes += columnBytes + InputListHeap.estimateBytes(work);
        channel.runCount +=
            work instanceof TaskWork.Compute compute
                ? compute.inputs().size() + compute.broadcast().size()
                : (int) (columnBytes / COLUMN_HEAP_BYTES_PER_RUN);
      } else if (sent) {
        queriedIds.add(attempt.id);
      } else {
        startDeferred = true;
      }
    }
    WorkerInfo host = context.environment.getHost();
    ReportRequest report =
        new ReportRequest(
            host.incarnation(),
            ++lastSequence,
            startDeferred || load.attempts.isEmpty() ? 0 : delayMillis,
            getIntervalMillis());
    channel.recordMessage(report, now);
    channel.startsDeferred = startDeferred;
    load.lastPollMillis = now;
    load.updateRequired = startDeferred;
    return new TaskMessage.RunStage(
        context.lease,
        worker.getInfo().incarnation(),
        host.address(),
        started,
        cancelledIds,
        dequeuedIds,
        queriedIds,
        report,
        readers.takeUpdates(worker));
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
        inputBytes + (narrow ? Attempt.NARROW_STAGE_URGENCY : 0),
        attempt.resources.memoryBytes(),
        task.getWorkBytes(),
        isShort(task),
        attempt.resources.bufferedRecords(),
        attempt.prefetchRecords,
        attempt.resources.maxThreadCount(),
        attempt.initialGrant,
        task.createWork(attempt.worker),
        attempt.provenance,
        context.assignment.shareGroupId(),
        !task.evicted);
  }
}
