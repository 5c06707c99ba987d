package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.RerunCauses;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.OutputRecord;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.BlockTable;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.output.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs tasks until each has one successful attempt, and retries those that fail. */
public final class TaskScheduler {
  private static final long BUSY_WORKER_MILLIS = 200;
  private static final long REPORTED_QUEUE_MILLIS = 1000;

  public final Adoption adoption;
  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;

  private final WorkerSelector selector;
  private final Placement placement;
  private final GrantAllocator allocator;
  private final AttemptTable attempts;
  private final SpeculationPolicy speculation;
  private final WorkStealing stealing;
  private final ShuffleReplication shuffleReplication;
  private final WaitingReaders readers;
  private final HeapWait heapWait;
  private final LostOutputMonitor lostOutputs;
  private final StageMessenger messenger;
  private final WorkerMap<WorkerLoad> loads = new WorkerMap<>(WorkerLoad::new);
  private final Set<Task> activeTasks = new LinkedHashSet<>();
  private final WaitingTasks waitingTasks = new WaitingTasks();

  /** The active tasks that have left {@link #waitingTasks}, or are reruns. */
  private final Set<Task> startedTasks = new LinkedHashSet<>();

  /** Outputs that a rerun has replaced, which running attempts may still be reading. */
  private final List<Block> supersededBlocks = new ArrayList<>();

  /** In this pass no worker is free for a task that buffers as many records. */
  private long blockedRecords;

  /** Whether this pass has found only occupied workers for a task that restores a block. */
  private boolean recoveryBlocked;

  public TaskScheduler(DriverContext context, WorkerTable workers, JobStorage storage) {
    this.context = context;
    this.workers = workers;
    blocks = storage.blocks;
    placement = storage.placement;
    selector = new WorkerSelector(context, workers, storage, loads);
    allocator = new GrantAllocator(storage.grants, placement);
    attempts = new AttemptTable(context, workers, storage, allocator, loads, selector);
    shuffleReplication = new ShuffleReplication(context, workers, storage);
    speculation =
        new SpeculationPolicy(context, workers, loads, selector, attempts, shuffleReplication);
    stealing = new WorkStealing(context, workers, loads, selector, attempts, speculation);
    adoption = new Adoption(context, storage, this, attempts.inherited);
    lostOutputs = new LostOutputMonitor(workers, this::rerunTask);
    readers = new WaitingReaders(context, workers, blocks, loads);
    heapWait = new HeapWait(context, storage.placement, readers);
    messenger =
        new StageMessenger(context, workers, storage, adoption, loads, readers, this::applyStatus);
  }

  /** Sets the size of the job. Larger jobs have longer critical paths and run first. */
  public void setInputBytes(long inputBytes) {
    messenger.setInputBytes(inputBytes);
  }

  /** Returns the reply to {@code request}. */
  public Message requestGrant(DriverMessage.RequestGrant request) {
    return attempts.requestGrant(request);
  }

  /** Returns whether a request for a grant has found no target since the last call. */
  public boolean pollDeferral() {
    return allocator.pollDeferral();
  }

  public void submitStage(Stage stage) {
    activeTasks.addAll(stage.tasks);
    context.countTasks(stage.tasks.size());
    List<Task> tasks = new ArrayList<>(adoption.submitStage(stage));
    if (stage.writesBlocks && !stage.durable) {
      tasks.sort(Comparator.comparingLong(Task::getWorkBytes).reversed());
      speculation.markCriticalTasks(tasks);
      // A task that has lost its local worker must not take another task's.
      tasks.sort(Comparator.comparing(selector::isDisplaced));
    }
    tasks.forEach(task -> waitingTasks.addTask(task, stealing.listOwners(task)));
  }

  /** Queues a submitted task whose offered output could not be adopted. */
  void releaseTask(Task task) {
    waitingTasks.addTask(task, stealing.listOwners(task));
  }

  /** Runs a submitted task that has claimed an attempt of an earlier driver. */
  void continueTask(Task task) {
    task.launched = true;
    startedTasks.add(task);
    context.countAdoption();
  }

  /** Finishes {@code task} with the output of an earlier driver's attempt. */
  void adoptOutput(Task task, OutputRecord record, WorkerState recordHolder) {
    TaskOutput output = record.output();
    task.output = task.acceptOutput(output);
    task.setStreams(output, blocks::registerBlock);
    task.getStreams()
        .forEach(
            (kind, stream) -> {
              if (!kind.isShuffle()) {
                stream.forEach(
                    block ->
                        blocks.requireReplicas(
                            block, ReplicaCounts.MIN_DURABLE_REPLICAS, task.stage.durable));
              }
            });
    task.localityGroup = recordHolder.index;
    task.launched = true;
    task.stage.recordSuccess(task, record.runMillis());
    speculation
        .getTimes(task.stage)
        .recordRunTime(task, record.runMillis(), task.isTimeRepresentative(output));
    context.countAdoption();

    completeTask(task);
  }

  /** Runs {@code task} once a worker has an idle core, or many cores. */
  public void submitBackgroundTask(Task task) {
    task.background = true;
    context.countTasks(1);
    activeTasks.add(task);
    startedTasks.add(task);
  }

  /**
   * Withdraws a background task unless it has an attempt, in which case it becomes an ordinary one.
   * Returns whether it is still active.
   */
  public boolean promoteOrWithdrawTask(Task task) {
    if (task.background && task.attempts.isEmpty()) {
      withdrawTask(task);
    }
    task.background = false;
    return activeTasks.contains(task);
  }

  /** Runs a task that lists or reloads the source of a lost input block, ahead of other tasks. */
  public void submitInputRecovery(Task task) {
    task.recoversInput = true;
    activeTasks.add(task);
    startedTasks.add(task);
    context.requestAdvance();
  }

  /** Runs a finished task again, unless {@code missingBlock} becomes available first. */
  void rerunTask(Task task, Block missingBlock) {
    if (task.failure != null) {
      throw new WinnowException(task.failure);
    }
    if (!task.missingBlocks.contains(missingBlock)) {
      task.missingBlocks =
          Stream.concat(task.missingBlocks.stream(), Stream.of(missingBlock)).toList();
    }
    if (activeTasks.add(task)) {
      task.rerunRequested = true;
      startedTasks.add(task);
      Optional.ofNullable(workers.findByIndex(task.localityGroup))
          .ifPresent(
              worker ->
                  context.recordRerunCause(
                      task.stage.name, worker, "its output became unavailable"));
      speculation.recordRerun();
      context.logEvent(task.getLabel() + " is rerun because its output is unavailable");
      context.requestAdvance();
    }
  }

  /** Stops running {@code task}; an earlier output stays. */
  public void withdrawTask(Task task) {
    activeTasks.remove(task);
    startedTasks.remove(task);
    task.missingBlocks = List.of();
    List.copyOf(task.attempts).forEach(attempts::cancelAttempt);
  }

  public Set<Task> getActiveTasks() {
    return activeTasks;
  }

  /** Returns what the started tasks wait for, or null. */
  public @Nullable String findWaitSubject() {
    if (context.getDiskStallMillis() > 0
        && startedTasks.stream()
            .anyMatch(task -> task.diskFailureCount >= RetryPolicy.MIN_DISK_FAILURES)) {
      return "workers with free disk space";
    }
    for (Task task : startedTasks) {
      // Lost blocks and full disks have waits of their own.
      if (task.externalFailure != null
          && !task.hasFailedWith(ErrorCode.BLOCK_UNAVAILABLE)
          && !task.hasFailedWith(ErrorCode.INSUFFICIENT_DISK)) {
        return "a retry of %s, after: %s"
            .formatted(task.getLabel(), task.externalFailure.message());
      }
    }
    return isWaitingForCore() ? JobStatus.Progress.FREE_CORE : null;
  }

  /** Returns whether no attempt runs, and one has been queued behind other jobs for a second. */
  private boolean isWaitingForCore() {
    boolean queuedLong = false;
    for (Task task : startedTasks) {
      for (TaskAttempt attempt : task.attempts) {
        if (attempt.state != AttemptStatus.State.QUEUED) {
          return false;
        }
        queuedLong |= attempt.statusMillis - attempt.launchMillis >= REPORTED_QUEUE_MILLIS;
      }
    }
    return queuedLong;
  }

  /** Returns the distinct resources of the started tasks. */
  public Stream<Task.Resources> listRequiredResources() {
    return startedTasks.stream().map(task -> task.getResources(placement.getCap())).distinct();
  }

  public Set<Task> getStartedTasks() {
    return startedTasks;
  }

  /**
   * Returns the number of entries that {@link #launchAttempts} scans without launching anything.
   */
  public int countScannedTasks() {
    return startedTasks.size() + waitingTasks.countQueues();
  }

  /** Returns whether tasks of a long load wait for workers, whose queues are then full. */
  public boolean isLongLoadWaiting() {
    return waitingTasks.hasLongLoad();
  }

  /** Starts what can run in the stages up to {@code maxStageIndex}. */
  public void launchAttempts(int maxStageIndex) {
    long now = context.getTimeMillis();
    attempts.expireAttempts(now);
    adoption.sendRequests();
    selector.startPass();
    lostOutputs.checkOutputs(activeTasks);
    speculation.checkInputs(startedTasks);
    blockedRecords = Long.MAX_VALUE;
    recoveryBlocked = false;
    readers.answerWaits();
    List<Task> tasks = new ArrayList<>(startedTasks);
    tasks.sort(Comparator.comparing(task -> !task.isRecovery()));
    for (Task task : tasks) {
      advanceTask(task, maxStageIndex, now);
    }
    // Owners take their own tasks before those of others.
    stealing.startPass();
    waitingTasks.offerTasks((task, owners, _) -> offerTask(task, owners, maxStageIndex, now));
    waitingTasks.offerTasks(
        (task, owners, waitingCount) ->
            task.stage.index <= maxStageIndex
                && activeTasks.contains(task)
                && !startedTasks.contains(task)
                && now >= task.nextLaunchMillis
                && stealing.isBehindOwners(task, owners)
                && stealing.stealTask(task, owners, waitingCount)
                && startedTasks.add(task));
    Optional.ofNullable(readers.findObstacle(recoveryBlocked, startedTasks))
        .ifPresent(attempts::cancelAttempt);
    heapWait.reportWait(startedTasks);
    messenger.sendUpdates();
  }

  /** Returns whether {@code task} no longer waits for its first launch. */
  private boolean offerTask(Task task, List<WorkerState> owners, int maxStageIndex, long now) {
    if (activeTasks.contains(task) && !startedTasks.contains(task)) {
      if (stealing.isBehindOwners(task, owners)) {
        return false;
      }
      advanceTask(task, maxStageIndex, now);
      if (task.attempts.isEmpty() && task.nextLaunchMillis <= now) {
        return false;
      }
      startedTasks.add(task);
    }
    return true;
  }

  private void advanceTask(Task task, int maxStageIndex, long now) {
    if (!task.missingBlocks.isEmpty()
        && task.missingBlocks.stream()
            .allMatch(task.canRerunElsewhere() ? Block::hasReliableHolder : Block::isAvailable)) {
      withdrawTask(task);
      return;
    }
    stealing.cancelSlowRemoteLoad(task);
    TaskAttempt current = attempts.findResponsiveAttempt(task);
    if (task.inputTimeout != null
        && (current == null
            ? now < task.nextLaunchMillis
            : current.state == AttemptStatus.State.RUNNING)) {
      context.reportWait(
          ErrorCode.INPUT_UNRESPONSIVE,
          "its input on %s: %s"
              .formatted(
                  task.getFailedWorkers().getLast().getInfo().id(), task.inputTimeout.message()));
    }
    if (now < task.nextLaunchMillis) {
      return;
    }
    if (task.stage.index > maxStageIndex && !task.isReloadListing()) {
      // Requests the lost inputs, so that earlier stages are recomputed only once.
      task.prepareInputs();
      task.nextLaunchMillis = now + DriverContext.TICK_MILLIS;
      return;
    }
    boolean unrestricted = task.getRequiredWorkers().isEmpty() && task.attempts.isEmpty();
    if (current != null) {
      if (!readers.isWaiting(current)) {
        speculation.moveOrDuplicateAttempt(current, now);
      }
      if (current.worker.getDiskFault().failing()) {
        reportMissingWorkers(task);
      }
    } else if (task.background) {
      // The tasks that the job waits for choose their workers first.
      task.launched |=
          waitingTasks.countQueues() == 0
              && attempts.launchAttempt(task, selector.findBackgroundWorkers(task));
    } else if (!unrestricted
        || task.getResources(placement.getCap()).bufferedRecords() < blockedRecords) {
      List<WorkerState> freeWorkers = stealing.findFreeWorkers(task);
      if (freeWorkers.isEmpty()) {
        recoveryBlocked |= task.isRecovery() && selector.hasEligibleWorker(task);
        blockedRecords =
            unrestricted ? task.getResources(placement.getCap()).bufferedRecords() : blockedRecords;
        reportMissingWorkers(task);
      } else if (attempts.launchAttempt(task, freeWorkers)) {
        if (task.isFinished()
            || task.stage.index == 0
            || (!task.launched && adoption.hasOffer(task))) {
          context.countReruns(RerunCauses.Cause.LOST_OUTPUT, 1);
        } else if (task.launched) {
          context.countReruns(RerunCauses.Cause.FAILED_ATTEMPT, 1);
          task.attempts.stream()
              .filter(attempt -> !attempt.worker.isResponsive())
              .findFirst()
              .ifPresent(
                  attempt ->
                      context.recordRerunCause(
                          task.stage.name, attempt.worker, "its worker did not respond"));
        } else {
          speculation.duplicateOnWriter(task);
        }
        task.launched = true;
      }
    }
  }

  private void reportMissingWorkers(Task task) {
    // A comparison of copies reports its silent holders itself, with the remedies.
    if (selector.hasEligibleWorker(task) || context.hasWaitedFor(ErrorCode.INPUT_INCOMPLETE, 0)) {
      return;
    }
    if (task.accessFailure != null && task.getRequiredWorkers().isEmpty()) {
      context.reportWait(
          task.accessFailure.code(),
          "an untried worker, after: " + task.describeFailure(task.accessFailure).message());
    } else {
      Task.Resources resources = task.getResources(placement.getCap());
      long memoryBytes = resources.memoryBytes();
      List<String> ids =
          task.getRequiredWorkers().stream().map(worker -> worker.getInfo().id()).toList();
      context.reportWait(
          ErrorCode.INSUFFICIENT_WORKERS,
          ids.isEmpty()
              ? "a worker that is up with a working disk"
                  + (memoryBytes == 0 ? "" : " and has " + memoryBytes + " bytes of task memory")
                  + (resources.maxThreadCount() > 1
                      ? " and the cores for " + resources.maxThreadCount() + " splits"
                      : "")
              : "one of the workers " + ids + ", whose local input parts no other worker can read");
    }
  }

  /** Checks the worker at {@code address}, whose connection has broken, in the next pass. */
  public void recordDisconnect(String address) {
    messenger.recordDisconnect(address);
  }

  public void applyReport(DriverMessage.StageReport report) {
    messenger.applyReport(report);
  }

  /** Applies what a worker reported about an attempt. Late and repeated reports are ignored. */
  private void applyStatus(AttemptStatus status) {
    TaskAttempt attempt = attempts.findAttempt(status.attemptId());
    if (attempt == null) {
      return;
    }
    WorkerState moveTarget = attempt.moveTarget;
    if (moveTarget != null && status.state() != AttemptStatus.State.QUEUED) {
      loads.getValue(moveTarget).reservedUntilMillis = Long.MIN_VALUE;
      attempt.moveTarget = null;
    }
    if (status.state() == AttemptStatus.State.QUEUED
        || status.state() == AttemptStatus.State.RUNNING) {
      applyProgress(attempt, status);
      return;
    }
    attempts.endAttempt(attempt, status);
    stealing.recordEnd(attempt, status);
    boolean refused = heapWait.applyStatus(attempt.worker, status);
    List<WorkerState> unreachableSources =
        blocks.applyReplicaFailures(status.replicaFailures(), attempt.id);
    if (status.state() == AttemptStatus.State.SUCCEEDED && !attempt.cancelled) {
      TaskOutput output = Objects.requireNonNull(status.output());
      if (attempt.task instanceof OrphanTask) {
        attempts.inherited.offerOutput(attempt, status.runMillis(), output);
      } else {
        finishTask(attempt, output, status.runMillis());
      }
      return;
    }
    if (refused) {
      loads.getValue(attempt.worker).busyUntilMillis = context.getTimeMillis() + BUSY_WORKER_MILLIS;
      attempt.task.launched = attempt.task.output != null;
    } else if (AttemptStatus.EVICTED.equals(status.failure())) {
      loads.getValue(attempt.worker).busyUntilMillis = context.getTimeMillis() + BUSY_WORKER_MILLIS;
      attempt.task.evicted |= status.runMillis() >= Attempt.MAX_REPEATED_EVICTION_MILLIS;
    } else if (!attempt.cancelled && moveTarget != null && status.runMillis() < 0) {
      speculation.finishMove(attempt.task, moveTarget);
    } else if (!attempt.cancelled && !attempt.optional && !attempt.inherited) {
      unreachableSources.forEach(workers::markUnreadable);
      recordFailure(
          attempt,
          Objects.requireNonNullElse(
              status.failure(), new Reason(ErrorCode.TASK_FAILED, "The worker restarted")),
          status);
    }
    attempts.discardOutput(attempt, status.lastBlockId());
  }

  private void applyProgress(TaskAttempt attempt, AttemptStatus status) {
    long now = context.getTimeMillis();
    if (attempt.state != AttemptStatus.State.RUNNING || status.progress() != attempt.progress) {
      attempt.progressMillis = now;
      if (attempt.state == AttemptStatus.State.RUNNING && !attempt.cancelled) {
        attempt.task.inputTimeout = null;
        attempt.task.externalFailure = null;
        attempt.firstProgressMillis =
            attempt.firstProgressMillis < 0 ? now : attempt.firstProgressMillis;
      }
    }
    // A late reply to a start does not show that the attempt has been queued for long.
    attempt.statusMillis =
        attempt.state == AttemptStatus.State.UNKNOWN && status.state() == AttemptStatus.State.QUEUED
            ? attempt.launchMillis
            : now;
    attempt.state = status.state();
    attempt.provenance = null;
    attempt.runMillis = status.runMillis();
    attempt.progress = status.progress();
    readers.applyWaits(attempt, status.waits());
    if (!attempt.cancelled && now - attempt.progressMillis > context.settings.waitTimeoutMillis()) {
      // The wait for a lost input has its own timeout.
      boolean excused = readers.isWaiting(attempt) || context.isWaitClockPaused();
      attempts.cancelAttempt(attempt);
      if (!attempt.optional && !attempt.inherited && !excused) {
        recordFailure(
            attempt,
            new Reason(
                ErrorCode.TASK_FAILED, "No progress for " + (now - attempt.progressMillis) + " ms"),
            status);
      }
    }
  }

  private void finishTask(TaskAttempt attempt, TaskOutput output, long runMillis) {
    Task task = attempt.task;
    boolean first = task.output == null;
    adoption.recordOutput(task, attempt.id, runMillis, output, attempt.worker);
    if (first) {
      task.localityGroup = attempt.worker.index;
      speculation
          .getTimes(task.stage)
          .recordSuccess(
              attempt, runMillis, context.getTimeMillis(), task.isTimeRepresentative(output));
    } else if (task.rerunDeadlineMillis > 0) {
      // If the cap has put the output on a degraded worker again, another rerun would do the same.
      task.rerunDeadlineMillis = 0;
    }
    context.logAttempt(
        task.getLabel(),
        attempt.worker,
        runMillis,
        context.getTimeMillis() - attempt.launchMillis - runMillis);
    RetryPolicy.recordSuccess(task);
    task.output = task.acceptOutput(output);
    task.outputWorker = attempt.worker;
    task.outputReplaced = !first;
    for (List<Block> stream : task.getStreams().values()) {
      stream.forEach(block -> block.limitReplicas(1));
      supersededBlocks.addAll(stream);
    }
    task.setStreams(output, info -> attempt.output.getBlock(info.blockId()));
    if (first) {
      task.stage.recordSuccess(task, runMillis);
      context.timeline.recordTask(
          task.stage.name,
          Objects.requireNonNullElse(task.firstWorker, attempt.worker),
          runMillis,
          context.getTimeMillis() - attempt.launchMillis - runMillis);
    }
    completeTask(task);
  }

  private void completeTask(Task task) {
    if (task.stage.copiesDeferrable) {
      task.getStreams().values().stream()
          .flatMap(List::stream)
          .forEach(block -> block.deferCopies(context.getTimeMillis()));
    }
    if (!speculation.isSuspended()) {
      shuffleReplication.copyOutput(task);
    }
    withdrawTask(task);
    if (!task.isReloadListing()) {
      context.recordProgress();
    }
  }

  private void recordFailure(TaskAttempt attempt, Reason reason, AttemptStatus status) {
    Task task = attempt.task;
    context.logEvent(
        "%s failed on %s with %s"
            .formatted(task.getLabel(), attempt.worker.getInfo().id(), reason.code()));
    attempts.recordWriteFailures(attempt, reason.code(), status.replicaFailures());
    RetryPolicy.recordFailure(context, attempt, reason, status.runMillis());
    if (task.failure == null && reason.code() != ErrorCode.BLOCK_UNAVAILABLE) {
      context.recordRerunCause(task.stage.name, attempt.worker, "it failed with " + reason.code());
    } else if (task.failure == null) {
      context.timeline.recordRerun(task.stage.name, attempt.worker, "its input was unavailable");
    }
    if (task.failure != null) {
      if (task.output != null) {
        throw new WinnowException(task.failure);
      }
      task.stage.tasks.subList(task.index, task.stage.tasks.size()).forEach(this::withdrawTask);
    }
  }

  /** Cancels the attempts and retires the output of the active stages after {@code stageIndex}. */
  public void discardTasksAfter(int stageIndex) {
    for (Stage stage :
        activeTasks.stream()
            .filter(task -> !task.isReloadListing())
            .map(task -> task.stage)
            .distinct()
            .toList()) {
      if (stage.index > stageIndex) {
        stage.tasks.forEach(task -> List.copyOf(task.attempts).forEach(attempts::cancelAttempt));
        stage.getBlocks(OutputKind::isCapped).forEach(blocks::retireBlock);
      }
    }
  }

  /**
   * Frees the capacity that the plan does not count: duplicate attempts, shuffle copies and damaged
   * outputs.
   */
  public void releaseUnplannedCapacity() {
    speculation.suspendDuplicates();
    shuffleReplication.releaseCopies();
    supersededBlocks.forEach(blocks::retireBlock);
    supersededBlocks.clear();

    for (Task task : activeTasks) {
      TaskAttempt kept = attempts.findResponsiveAttempt(task);

      for (TaskAttempt attempt : List.copyOf(task.attempts)) {
        if (kept != null && !attempt.equals(kept)) {
          attempts.cancelAttempt(attempt);
        }
      }
      task.getStreams().values().forEach(stream -> stream.forEach(blocks::retireBlock));
    }
  }
}
