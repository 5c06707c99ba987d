package com.bilwater.winnow.server.driver;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskOutput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks until each has one successful attempt: launches, retries, moves queued attempts to
 * idle workers, and duplicates attempts that are slow or on a failing worker.
 */
final class TaskScheduler {
  private static final long MIN_QUEUE_MILLIS = 40;
  private static final long MOVE_RESERVATION_MILLIS = 100;
  private static final int MAX_MOVES = 4;
  private static final long SPECULATION_BACKOFF_MILLIS = 5000;
  private static final int MAX_CONCURRENT_ATTEMPTS = 3;

  /** The rerun of a task that reads this much would delay its job by several seconds. */
  private static final long MIN_CRITICAL_TASK_BYTES = 256 << 20;

  private static final int MAX_CRITICAL_TASKS = 2;
  private static final double CRITICAL_TASK_FACTOR = 1.5;

  /** Exceeds the minute after which a worker cancels an attempt that its driver does not poll. */
  private static final long ATTEMPT_EXPIRY_MILLIS = 70_000;

  private static final long EXPIRY_CHECK_MILLIS = 1000;

  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final QuotaTable quotas;
  private final QuotaAllocator allocator;
  private final WorkerSelector selector;
  private final Set<Task> activeTasks = new LinkedHashSet<>();
  private final WaitingTasks waitingTasks = new WaitingTasks();

  /** The active tasks that have left {@link #waitingTasks}, or are reruns. */
  private final Set<Task> startedTasks = new LinkedHashSet<>();

  private final Map<Long, TaskAttempt> attempts = new HashMap<>();

  /** Outputs that a rerun has replaced, which running attempts may still be reading. */
  private final List<Block> supersededBlocks = new ArrayList<>();

  /** In this pass no worker is free for a task that buffers as many records. */
  private long blockedRecords;

  private long nextSpeculationMillis;
  private long nextExpiryCheckMillis;

  TaskScheduler(
      DriverContext context,
      WorkerTable workers,
      BlockTable blocks,
      Placement placement,
      QuotaTable quotas,
      QuotaAllocator allocator) {
    this.quotas = quotas;
    this.allocator = allocator;
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
    selector = new WorkerSelector(context, workers, placement);
  }

  void submitStage(Stage stage) {
    activeTasks.addAll(stage.tasks);
    context.taskCount += stage.tasks.size();
    List<Task> tasks = new ArrayList<>(stage.tasks);
    if (stage.writesBlocks && !stage.durable) {
      tasks.sort(Comparator.comparingLong(Task::getWorkBytes).reversed());
      markCriticalTasks(tasks);
      // A task that has lost its local worker must not take another task's.
      tasks.sort(Comparator.comparing(selector::isDisplaced));
    }
    tasks.forEach(waitingTasks::addTask);
  }

  /** Marks the first of {@code tasksBySize} if most workers will wait for them. */
  private void markCriticalTasks(List<Task> tasksBySize) {
    double meanBytes = tasksBySize.stream().mapToLong(Task::getWorkBytes).average().orElse(0);
    boolean narrow = workers.isNarrowStage(tasksBySize.size());
    for (Task task : tasksBySize.subList(0, Math.min(MAX_CRITICAL_TASKS, tasksBySize.size()))) {
      task.critical =
          task.getWorkBytes()
              >= Math.max(MIN_CRITICAL_TASK_BYTES, narrow ? 0 : CRITICAL_TASK_FACTOR * meanBytes);
    }
  }

  /** Runs a new task that repeats the work of another, and so counts as a rerun. */
  void submitRepetition(Task task) {
    task.launched = true;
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
      task.missingBlocks.add(missingBlock);
    }
    if (activeTasks.add(task)) {
      startedTasks.add(task);
      context.logEvent(task.getLabel() + " is rerun because its output is unavailable");
      context.requestAdvance();
    }
  }

  /** Stops running {@code task}; an earlier output stays. */
  void withdrawTask(Task task) {
    activeTasks.remove(task);
    startedTasks.remove(task);
    task.missingBlocks.clear();
    List.copyOf(task.attempts).forEach(this::cancelAttempt);
  }

  /** Returns the reply to {@code request}. */
  Message requestQuota(DriverMessage.RequestQuota request) {
    TaskAttempt attempt = attempts.get(request.attemptId());
    if (attempt != null && !attempt.cancelled) {
      Message reply = allocator.requestQuota(attempt, request);
      if (reply != null) {
        return reply;
      }
      cancelAttempt(attempt);
    }
    return new Message.Failure(
        new Reason(ErrorCode.CANCELLED, "Attempt " + request.attemptId() + " was cancelled"));
  }

  Set<Task> getActiveTasks() {
    return activeTasks;
  }

  Set<Task> getStartedTasks() {
    return startedTasks;
  }

  /**
   * Returns the number of entries that {@link #launchAttempts} scans without launching anything.
   */
  int countScannedTasks() {
    return startedTasks.size() + waitingTasks.countQueues();
  }

  /** Starts what can run in the stages up to {@code maxStageIndex}. */
  void launchAttempts(int maxStageIndex) {
    long now = context.getTimeMillis();
    expireAttempts(now);
    selector.startPass();
    blockedRecords = Long.MAX_VALUE;
    for (Task task : List.copyOf(startedTasks)) {
      advanceTask(task, maxStageIndex, now);
    }
    waitingTasks.offerTasks(
        task -> {
          if (activeTasks.contains(task) && !startedTasks.contains(task)) {
            advanceTask(task, maxStageIndex, now);
            if (task.attempts.isEmpty() && task.nextLaunchMillis <= now) {
              return false;
            }
            startedTasks.add(task);
          }
          return true;
        });
  }

  private void advanceTask(Task task, int maxStageIndex, long now) {
    if (!task.missingBlocks.isEmpty() && task.missingBlocks.stream().allMatch(Block::isAvailable)) {
      withdrawTask(task);
      return;
    }
    TaskAttempt current = findResponsiveAttempt(task);
    if (now < task.nextLaunchMillis) {
      return;
    }
    if (task.stage.index > maxStageIndex) {
      // Requests the lost inputs, so that earlier stages are recomputed only once.
      task.prepareInputs();
      task.nextLaunchMillis = now + JobDriver.TICK_MILLIS;
      return;
    }
    boolean unrestricted = task.getRequiredWorkers().isEmpty() && task.attempts.isEmpty();
    if (current != null) {
      moveOrDuplicateAttempt(current, now);
    } else if (!unrestricted || task.getResources().bufferedRecords() < blockedRecords) {
      List<WorkerState> freeWorkers = selector.findFreeWorkers(task, true);
      if (freeWorkers.isEmpty()) {
        blockedRecords = unrestricted ? task.getResources().bufferedRecords() : blockedRecords;
        reportMissingWorkers(task);
      } else if (launchAttempt(task, freeWorkers)) {
        context.rerunTaskCount += task.launched ? 1 : 0;
        task.launched = true;
      }
    }
  }

  /**
   * Ends the cancelled attempts of workers that stay down. Their buffers would otherwise remain
   * charged, and block the other workers of their machines.
   */
  private void expireAttempts(long now) {
    if (now < nextExpiryCheckMillis) {
      return;
    }
    nextExpiryCheckMillis = now + EXPIRY_CHECK_MILLIS;
    for (TaskAttempt attempt : List.copyOf(attempts.values())) {
      if (attempt.cancelled
          && attempt.worker.isDown()
          && now - attempt.worker.lastPollMillis > ATTEMPT_EXPIRY_MILLIS) {
        applyStatus(
            new AttemptStatus(
                attempt.id, AttemptStatus.State.FAILED, -1, 0, null, null, List.of()));
      }
    }
  }

  private void reportMissingWorkers(Task task) {
    if (!selector.hasEligibleWorker(task)) {
      List<String> ids =
          task.getRequiredWorkers().stream().map(worker -> worker.info.id()).toList();
      context.reportWait(
          ErrorCode.INSUFFICIENT_WORKERS,
          ids.isEmpty()
              ? "a worker that is up and has %d bytes of task memory"
                  .formatted(task.getResources().memoryBytes())
              : "one of the workers " + ids + ", whose local input parts no other worker can read");
    }
  }

  /** Returns the task's newest attempt on a responsive worker, and abandons those on lost ones. */
  private @Nullable TaskAttempt findResponsiveAttempt(Task task) {
    TaskAttempt responsive = null;
    for (int index = task.attempts.size() - 1; index >= 0; index--) {
      TaskAttempt attempt = task.attempts.get(index);
      if (attempt.worker.isDown() || attempt.worker.unreachable) {
        cancelAttempt(attempt);
      } else if (responsive == null && attempt.worker.isResponsive()) {
        responsive = attempt;
      }
    }
    return responsive;
  }

  private void moveOrDuplicateAttempt(TaskAttempt attempt, long now) {
    Task task = attempt.task;
    boolean suspect = selector.isSuspect(attempt.worker, task.getWorkBytes());
    if (attempt.state == AttemptStatus.State.QUEUED) {
      moveAttempt(attempt, now);
    } else if (now >= nextSpeculationMillis
        && task.attempts.size() < (suspect ? MAX_CONCURRENT_ATTEMPTS : 2)
        && (suspect || task.critical || task.stage.times.isStraggler(attempt, now))
        && launchAttempt(
            task,
            suspect ? selector.findFreeWorkers(task, false) : selector.findIdleWorkers(task))) {
      context.rerunTaskCount++;
      context.speculativeTaskCount++;
      task.critical = false;
    }
  }

  /**
   * Moves a queued attempt. A healthy worker must first confirm that it has dequeued the attempt,
   * which may have started since its last status. A suspect worker is not waited for.
   */
  private void moveAttempt(TaskAttempt attempt, long now) {
    Task task = attempt.task;
    if (task.moveCount >= MAX_MOVES) {
      return;
    }
    long queuedMillis = attempt.statusMillis - attempt.launchMillis - MIN_QUEUE_MILLIS;
    if (selector.isSuspect(attempt.worker, task.getWorkBytes())) {
      if (launchAttempt(task, selector.findFreeWorkers(task, false))) {
        task.moveCount++;
        cancelAttempt(attempt);
      }
    } else if (attempt.moveTarget == null && queuedMillis > 0) {
      List<WorkerState> candidates = selector.findIdleWorkers(task);
      if (!candidates.isEmpty()
          && queuedMillis > estimateTransferMillis(attempt, candidates)
          && task.prepareInputs()) {
        attempt.moveTarget = selector.chooseWorker(task, candidates);
        attempt.moveTarget.reservedUntilMillis = now + MOVE_RESERVATION_MILLIS;
        attempt.worker.updateRequired = true;
      }
    }
  }

  /** Launches a dequeued task on {@code target}, or else leaves it to the next pass. */
  private void finishMove(Task task, WorkerState target) {
    task.moveCount++;
    selector.startPass();
    if (!selector.canLaunch(task, task.getResources().bufferedRecords(), target)
        || !launchAttempt(task, List.of(target))) {
      // The next launch repeats no work, so it is not a rerun.
      task.launched = !task.attempts.isEmpty();
    }
  }

  /**
   * Returns the time that the best of {@code candidates} needs to fetch what is local to {@code
   * attempt}.
   */
  private static long estimateTransferMillis(TaskAttempt attempt, List<WorkerState> candidates) {
    Map<WorkerState, Long> localBytes = attempt.task.getLocalBytes();
    long candidateBytes = 0;
    for (WorkerState candidate : candidates) {
      candidateBytes = Math.max(candidateBytes, localBytes.getOrDefault(candidate, 0L));
    }
    return attempt.worker.estimateTransferMillis(
        localBytes.getOrDefault(attempt.worker, 0L) - candidateBytes);
  }

  private boolean launchAttempt(Task task, List<WorkerState> candidates) {
    long now = context.getTimeMillis();
    if (candidates.isEmpty()) {
      return false;
    }
    if (!task.prepareInputs()) {
      task.nextLaunchMillis = now + JobDriver.TICK_MILLIS;
      return false;
    }
    WorkerState worker = selector.chooseWorker(task, candidates);
    TaskAttempt attempt = new TaskAttempt(context.createId(), task, worker, now);
    attempts.put(attempt.id, attempt);
    task.attempts.add(attempt);
    worker.attempts.add(attempt);
    worker.usedSlotCount += attempt.slotCount;
    worker.lastLaunchMillis = now;
    worker.idle = false;
    worker.updateRequired = true;
    worker.machine.bufferedRecords += attempt.resources.bufferedRecords();
    attempt.prefetchRecords = selector.getPrefetchRecords(task, worker);
    worker.machine.addReservedRecords(attempt.prefetchRecords);
    attempt.initialQuota = allocator.grantInitialQuota(attempt);
    context.recordHeldRecords(worker.machine);
    return true;
  }

  void cancelAttempt(TaskAttempt attempt) {
    attempt.cancelled = true;
    attempt.task.attempts.remove(attempt);
    attempt.worker.updateRequired = true;
    // An open quota stays reserved until its writer has stopped or is lost.
    if (attempt.worker.isResponsive()) {
      quotas.discardBlocks(attempt.output);
    } else {
      quotas.discardOutput(attempt.output);
    }
  }

  void applyNotification(DriverMessage.AttemptFinished notification) {
    TaskAttempt attempt = attempts.get(notification.status().attemptId());
    if (attempt != null && notification.workerIdle()) {
      attempt.worker.idleReportMillis = context.getTimeMillis();
    }
    applyStatus(notification.status());
  }

  /** Applies what a worker reported about an attempt. Late and repeated reports are ignored. */
  void applyStatus(AttemptStatus status) {
    TaskAttempt attempt = attempts.get(status.attemptId());
    if (attempt == null) {
      return;
    }
    WorkerState moveTarget = attempt.moveTarget;
    if (moveTarget != null && status.state() != AttemptStatus.State.QUEUED) {
      moveTarget.reservedUntilMillis = Long.MIN_VALUE;
      attempt.moveTarget = null;
    }
    if (status.state() == AttemptStatus.State.QUEUED
        || status.state() == AttemptStatus.State.RUNNING) {
      applyProgress(attempt, status);
      return;
    }
    attempts.remove(attempt.id);
    attempt.task.attempts.remove(attempt);
    attempt.worker.attempts.remove(attempt);
    attempt.worker.usedSlotCount -= attempt.slotCount;
    if (status.state() == AttemptStatus.State.SUCCEEDED && !attempt.cancelled) {
      // The peak of held records includes these blocks beside the attempt's buffers.
      registerStreams(attempt, requireNonNull(status.output()));
    } else if (status.runMillis() < 0 && status.failure() != null) {
      quotas.closeQuotas(attempt.output);
    }
    attempt.worker.machine.bufferedRecords -= attempt.getBufferedRecords();
    attempt.worker.machine.addReservedRecords(-attempt.prefetchRecords);
    List<WorkerState> unreachableSources =
        blocks.applyReplicaFailures(status.replicaFailures(), attempt.id);
    if (status.state() == AttemptStatus.State.SUCCEEDED && !attempt.cancelled) {
      finishTask(attempt, Objects.requireNonNull(status.output()), status.runMillis());
      return;
    }
    if (!attempt.cancelled && moveTarget != null && status.runMillis() < 0) {
      finishMove(attempt.task, moveTarget);
    } else if (!attempt.cancelled) {
      unreachableSources.forEach(workers::markUnreadable);
      recordFailure(
          attempt,
          Objects.requireNonNullElse(
              status.failure(), new Reason(ErrorCode.TASK_FAILED, "The worker restarted")),
          status.replicaFailures());
    }
    quotas.discardOutput(attempt.output);
  }

  private void applyProgress(TaskAttempt attempt, AttemptStatus status) {
    long now = context.getTimeMillis();
    if (attempt.state != AttemptStatus.State.RUNNING || status.progress() != attempt.progress) {
      attempt.progressMillis = now;
    }
    // A late reply to a start does not show that the attempt has been queued for long.
    attempt.statusMillis =
        attempt.state == AttemptStatus.State.UNKNOWN && status.state() == AttemptStatus.State.QUEUED
            ? attempt.launchMillis
            : now;
    attempt.state = status.state();
    attempt.runMillis = status.runMillis();
    attempt.progress = status.progress();
    if (!attempt.cancelled && now - attempt.progressMillis > context.settings.waitTimeoutMillis()) {
      cancelAttempt(attempt);
      recordFailure(
          attempt,
          new Reason(
              ErrorCode.TASK_FAILED, "No progress for " + (now - attempt.progressMillis) + " ms"),
          List.of());
    }
  }

  private void registerStreams(TaskAttempt attempt, TaskOutput output) {
    for (TaskOutput.Stream stream : output.streams()) {
      for (BlockInfo info : stream.blocks()) {
        quotas.registerBlock(attempt.output, new DriverMessage.WrittenBlock(stream.kind(), info));
      }
    }
    quotas.closeQuotas(attempt.output);
  }

  private void finishTask(TaskAttempt attempt, TaskOutput output, long runMillis) {
    Task task = attempt.task;
    if (task.output == null) {
      task.localityGroup = attempt.worker.index;
      task.stage.roundRecordCount += attempt.output.roundRecordCount;
      task.stage.roundByteCount += attempt.output.roundByteCount;
      task.stage.times.recordSuccess(
          attempt, runMillis, context.getTimeMillis(), task.isTimeRepresentative(output));
    }
    context.logAttempt(attempt, runMillis);
    task.output = task.acceptOutput(output);
    for (List<Block> stream : task.streams.values()) {
      stream.forEach(block -> block.targetReplicaCount = 1);
      supersededBlocks.addAll(stream);
    }
    task.streams.clear();
    for (TaskOutput.Stream stream : output.streams()) {
      task.streams.put(
          stream.kind(),
          stream.blocks().stream()
              .map(info -> requireNonNull(attempt.output.blocksById.get(info.blockId())))
              .toList());
    }
    withdrawTask(task);
    context.recordProgress();
  }

  private void recordFailure(
      TaskAttempt attempt, Reason reason, List<ReplicaFailure> replicaFailures) {
    Task task = attempt.task;
    long now = context.getTimeMillis();
    context.logEvent(
        "%s failed on %s with %s"
            .formatted(task.getLabel(), attempt.worker.info.id(), reason.code()));
    recordWriteFailures(attempt, reason.code(), replicaFailures);
    int weight = RetryPolicy.getFailureWeight(reason.code());
    if (reason.code() == ErrorCode.INPUT_THROTTLED) {
      task.firstThrottledMillis = Math.min(task.firstThrottledMillis, now);
      boolean expired = now - task.firstThrottledMillis >= context.settings.waitTimeoutMillis();
      task.failureWeight += expired ? RetryPolicy.FAILURE_BUDGET : 0;
    }
    task.failedWorkers.add(attempt.worker);
    if (task.tryOtherWorker(attempt.worker, reason.code())) {
      return;
    }
    task.failureWeight += weight;
    task.nextLaunchMillis = now + RetryPolicy.getBackoffMillis(task.failedWorkers.size());
    if (task.failureWeight >= RetryPolicy.FAILURE_BUDGET) {
      task.failure =
          weight == RetryPolicy.FAILURE_BUDGET
              ? SourceAccess.addWorkerIds(reason, task.failedWorkers)
              : new Reason(
                  reason.code(),
                  "%s failed %d times, last on %s: %s"
                      .formatted(
                          task.getLabel(),
                          task.failedWorkers.size(),
                          attempt.worker.info.id(),
                          reason.message()));
      if (task.output != null) {
        throw new WinnowException(task.failure);
      }
      task.stage.tasks.subList(task.index, task.stage.tasks.size()).forEach(this::withdrawTask);
    }
  }

  /**
   * Marks the workers of the remote blocks that {@code attempt} failed to write, or else its own.
   */
  private void recordWriteFailures(
      TaskAttempt attempt, ErrorCode code, List<ReplicaFailure> failures) {
    List<WorkerState> targets =
        failures.stream()
            .map(failure -> attempt.output.findQuota(failure.blockId()))
            .filter(Objects::nonNull)
            .map(quota -> quota.target.worker)
            .toList();
    if (code == ErrorCode.INSUFFICIENT_DISK) {
      (targets.isEmpty() ? List.of(attempt.worker) : targets).forEach(context::recordDiskFailure);
    } else {
      targets.forEach(target -> target.recordWriteFailure(context.getTimeMillis()));
    }
  }

  /** Cancels the attempts and retires the output of the active stages after {@code stageIndex}. */
  void discardTasksAfter(int stageIndex) {
    for (Stage stage : activeTasks.stream().map(task -> task.stage).distinct().toList()) {
      if (stage.index > stageIndex) {
        stage.tasks.forEach(task -> List.copyOf(task.attempts).forEach(this::cancelAttempt));
        stage.getBlocks(OutputKind::isCapped).forEach(blocks::retireBlock);
      }
    }
  }

  /**
   * Frees the capacity that the plan does not count: duplicate attempts, unused quotas and damaged
   * outputs.
   */
  void releaseUnplannedCapacity() {
    nextSpeculationMillis = context.getTimeMillis() + SPECULATION_BACKOFF_MILLIS;
    supersededBlocks.forEach(blocks::retireBlock);
    supersededBlocks.clear();
    allocator.reportShortage();
    for (Task task : activeTasks) {
      TaskAttempt kept = findResponsiveAttempt(task);
      if (kept != null
          && kept.initialQuota != null
          && kept.state == AttemptStatus.State.QUEUED
          && kept.moveTarget == null) {
        // It is dequeued and launched again without a quota.
        kept.moveTarget = kept.worker;
        kept.worker.updateRequired = true;
      }
      for (TaskAttempt attempt : List.copyOf(task.attempts)) {
        if (kept != null && !attempt.equals(kept)) {
          cancelAttempt(attempt);
        }
      }
      task.streams.values().forEach(stream -> stream.forEach(blocks::retireBlock));
    }
  }
}
