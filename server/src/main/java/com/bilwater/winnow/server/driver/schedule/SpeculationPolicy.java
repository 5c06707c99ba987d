package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.api.RerunCauses;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.policy.WorkerHealth;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Moves queued attempts to idle workers, and duplicates attempts that are slow, critical or on a
 * failing worker.
 */
final class SpeculationPolicy {
  private static final long MIN_QUEUE_MILLIS = 40;

  private static final long MOVE_RESERVATION_MILLIS = 100;

  private static final int MAX_MOVES = 4;

  private static final long SPECULATION_BACKOFF_MILLIS = 5000;

  private static final int MAX_CONCURRENT_ATTEMPTS = 3;
  private static final int RUN_TIME_PER_LATENESS = 2;
  private static final long INPUT_CHECK_MILLIS = 200;

  /** The rerun of a task that reads this much would delay its job by several seconds. */
  static final long MIN_CRITICAL_TASK_BYTES = 256 << 20;

  private static final int MAX_CRITICAL_TASKS = 2;

  private static final long MIN_LOCAL_SCAN_BYTES = 32 << 20;

  private static final double CRITICAL_TASK_FACTOR = 1.5;

  private final DriverContext context;
  private final WorkerTable workers;
  private final WorkerMap<WorkerLoad> loads;
  private final WorkerSelector selector;
  private final AttemptTable attempts;
  private final ShuffleReplication shuffleReplication;
  private final Map<Stage, StageTimes> timesByStage = new WeakHashMap<>();
  private long nextSpeculationMillis;
  private long nextInputCheckMillis;
  private int checkedDegradationCount;
  private boolean rerunStarted;

  SpeculationPolicy(
      DriverContext context,
      WorkerTable workers,
      WorkerMap<WorkerLoad> loads,
      WorkerSelector selector,
      AttemptTable attempts,
      ShuffleReplication shuffleReplication) {
    this.context = context;
    this.workers = workers;
    this.loads = loads;
    this.selector = selector;
    this.attempts = attempts;
    this.shuffleReplication = shuffleReplication;
  }

  /** Starts no duplicate for a while, because storage is short. */
  void suspendDuplicates() {
    nextSpeculationMillis = context.getTimeMillis() + SPECULATION_BACKOFF_MILLIS;
  }

  /** Returns whether storage was recently short, so that nothing unplanned may be started. */
  boolean isSuspended() {
    return context.getTimeMillis() < nextSpeculationMillis;
  }

  /** Records that an output is being replaced, which running attempts may be waiting for. */
  void recordRerun() {
    rerunStarted = true;
  }

  /**
   * Recomputes the inputs that attempts of {@code tasks} read from degraded or silent workers. Then
   * it has those attempts duplicated, unless they resume sooner.
   */
  void checkInputs(Collection<Task> tasks) {
    boolean checksAll = rerunStarted || checkedDegradationCount != workers.getDegradationCount();
    if (!checksAll && context.getTimeMillis() < nextInputCheckMillis) {
      return;
    }
    rerunStarted = false;
    checkedDegradationCount = workers.getDegradationCount();
    nextInputCheckMillis = context.getTimeMillis() + INPUT_CHECK_MILLIS;
    for (Task task : List.copyOf(tasks)) {
      TaskAttempt attempt = task.attempts.isEmpty() ? null : task.attempts.getLast();
      if (attempt == null || !(checksAll || attempt.readsFromDegradedWorker)) {
        continue;
      }
      boolean reliable = task.hasReliableInputs();
      attempt.inputsReplaced |=
          attempt.readsFromDegradedWorker
              && reliable
              && (workers.countDegradedWorkers() > 0 || isRestartFaster(attempt));
      attempt.readsFromDegradedWorker = !reliable;
      if (!reliable) {
        task.prepareInputs();
      }
    }
  }

  /** A reader of a silent worker resumes at the new location, but only after its timeout. */
  private boolean isRestartFaster(TaskAttempt attempt) {
    return attempt.estimateRunMillis(context.getTimeMillis()) < Timeouts.READ_MILLIS
        && attempt.task.hasReplacedInput();
  }

  StageTimes getTimes(Stage stage) {
    return timesByStage.computeIfAbsent(stage, _ -> new StageTimes(loads));
  }

  /** Marks those of {@code tasksBySize} that most workers will wait for. */
  void markCriticalTasks(List<Task> tasksBySize) {
    if (tasksBySize.isEmpty() || tasksBySize.getFirst().getWorkBytes() < MIN_CRITICAL_TASK_BYTES) {
      return;
    }
    if (workers.isNarrowStage(tasksBySize.size())) {
      // The planner balances these tasks by time, so the smallest input may take as long as the
      // largest.
      tasksBySize.forEach(task -> task.critical = true);
      return;
    }
    double meanBytes = tasksBySize.stream().mapToLong(Task::getWorkBytes).average().orElse(0);
    for (Task task : tasksBySize.subList(0, Math.min(MAX_CRITICAL_TASKS, tasksBySize.size()))) {
      task.critical =
          task.getWorkBytes()
              >= Math.max(MIN_CRITICAL_TASK_BYTES, CRITICAL_TASK_FACTOR * meanBytes);
    }
  }

  /**
   * Duplicates a remote scan, once, on the writer of its input. A local scan that starts later, or
   * on a worker with a slow link, often ends before the remote one.
   */
  void duplicateOnWriter(Task task) {
    if (task.duplicatedOnWriter
        || task.background
        || task.attempts.size() >= MAX_CONCURRENT_ATTEMPTS
        || task.getWorkBytes() < MIN_LOCAL_SCAN_BYTES
        || isSuspended()) {
      return;
    }
    WorkerState writer = selector.findFreeWriter(task);
    if (writer != null && attempts.launchAttempt(task, List.of(writer))) {
      task.duplicatedOnWriter = true;
      // Duplicates and moves are decided by the last attempt, which remains the one on a healthy
      // worker.
      task.attempts.addFirst(task.attempts.removeLast());
      task.attempts.getFirst().optional = true;
      context.countReruns(RerunCauses.Cause.STRAGGLER, 1);
      if (writer.isDegraded()) {
        context.recordRerunCause(task.stage.name, writer, "its input is on a degraded worker");
      }
    }
  }

  void moveOrDuplicateAttempt(TaskAttempt attempt, long now) {
    Task task = attempt.task;
    boolean suspect =
        attempt.inputsReplaced
            || (selector.isSuspect(attempt.worker, task.getWorkBytes())
                && !isBrieflyLate(attempt, now));
    // A second remote reader of a degraded worker would only take link capacity from its local
    // attempt.
    boolean ignoresOptional = task.attempts.getFirst().optional && !attempt.readsFromDegradedWorker;
    if (attempt.state == AttemptStatus.State.QUEUED) {
      moveAttempt(attempt, now);
      return;
    }
    if (now >= nextSpeculationMillis
        && task.attempts.size() < (suspect || ignoresOptional ? MAX_CONCURRENT_ATTEMPTS : 2)
        && (suspect
            || ((task.critical || workers.isChurning()) && !shuffleReplication.isCopying())
            || isColdScan(attempt)
            || (getTimes(task.stage).isStraggler(attempt, now)
                && !selector.isInputAwaitingCopies(task)))
        && attempts.launchAttempt(
            task,
            suspect ? selector.findFreeWorkers(task, false) : selector.findIdleWorkers(task))) {
      context.countReruns(RerunCauses.Cause.STRAGGLER, 1);
      if (!task.critical && !attempt.inputsReplaced) {
        context.recordRerunCause(task.stage.name, attempt.worker, "its attempt was slow");
      }
      task.critical = false;
    }
    duplicateOnWriter(task);
  }

  /**
   * Returns whether {@code attempt} is a long scan on a restarted worker, which a duplicate would
   * read mostly from other holders.
   */
  private static boolean isColdScan(TaskAttempt attempt) {
    return attempt.worker.isCold()
        && attempt.task.getWorkBytes() >= MIN_LOCAL_SCAN_BYTES
        && attempt.task.hasMostBlocksElsewhere(attempt.worker);
  }

  /**
   * A duplicate repeats all that {@code attempt} has done, so a worker that still answers may be
   * late for a part of that time.
   */
  private static boolean isBrieflyLate(TaskAttempt attempt, long now) {
    return attempt.worker.getHealth() == WorkerHealth.LATE
        && now - attempt.worker.getLastHealthyMillis()
            < (attempt.worker.getLastHealthyMillis() - attempt.launchMillis)
                / RUN_TIME_PER_LATENESS;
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
    long queuedMillis = now - attempt.launchMillis - MIN_QUEUE_MILLIS;
    if (selector.isSuspect(attempt.worker, task.getWorkBytes())) {
      if (attempts.launchAttempt(task, selector.findFreeWorkers(task, false))) {
        task.moveCount++;
        attempts.cancelAttempt(attempt);
      }
    } else if (attempt.moveTarget == null && queuedMillis > 0 && !keepsLoadBalanced(attempt)) {
      List<WorkerState> candidates = selector.findIdleWorkers(task);
      if (!candidates.isEmpty()
          && queuedMillis > estimateTransferMillis(attempt, candidates)
          && task.prepareInputs()) {
        attempt.moveTarget = selector.chooseWorker(task, candidates);
        loads.getValue(attempt.moveTarget).reservedUntilMillis = now + MOVE_RESERVATION_MILLIS;
        loads.getValue(attempt.worker).updateRequired = true;
      }
    }
  }

  /** Each round would read a wide load's surplus on one worker from another. */
  private boolean keepsLoadBalanced(TaskAttempt attempt) {
    return attempt.task.stage.durable
        && selector.isWideStage(attempt.task)
        && workers.isContended(attempt.worker);
  }

  /** Launches a dequeued task on {@code target}, or else leaves it to the next pass. */
  void finishMove(Task task, WorkerState target) {
    task.moveCount++;
    selector.startPass();
    if (!selector.canLaunch(task, target) || !attempts.launchAttempt(task, List.of(target))) {
      // The next launch repeats no work, so it is not a rerun.
      task.launched = !task.attempts.isEmpty();
    }
  }

  /**
   * Returns the time that the best of {@code candidates} needs to fetch what is local to {@code
   * attempt}.
   */
  private long estimateTransferMillis(TaskAttempt attempt, List<WorkerState> candidates) {
    Map<WorkerState, Long> localBytes = attempt.task.getLocalBytes();
    long candidateBytes = 0;
    for (WorkerState candidate : candidates) {
      candidateBytes = Math.max(candidateBytes, localBytes.getOrDefault(candidate, 0L));
    }
    long transferMillis =
        workers.estimateTransferMillis(
            attempt.worker, localBytes.getOrDefault(attempt.worker, 0L) - candidateBytes);
    return transferMillis + attempt.task.estimateHolderCostMillis(transferMillis);
  }
}
