package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps a long task for the workers that hold its input, unless another worker would finish it
 * sooner than they would finish their backlog. See journal/work-stealing.md.
 */
final class WorkStealing {
  /** The input of a smaller task moves in about the time of a scheduling decision. */
  static final long MIN_TASK_BYTES = 16 << 20;

  private final DriverContext context;
  private final WorkerTable workers;
  private final WorkerMap<WorkerLoad> loads;
  private final WorkerSelector selector;
  private final AttemptTable attempts;
  private final SpeculationPolicy speculation;

  /** Whether this pass has found that the job uses every core. */
  private boolean saturated;

  WorkStealing(
      DriverContext context,
      WorkerTable workers,
      WorkerMap<WorkerLoad> loads,
      WorkerSelector selector,
      AttemptTable attempts,
      SpeculationPolicy speculation) {
    this.context = context;
    this.workers = workers;
    this.loads = loads;
    this.selector = selector;
    this.attempts = attempts;
    this.speculation = speculation;
  }

  void startPass() {
    saturated = false;
  }

  /** Returns the workers in whose queue {@code task} waits; none if any free worker may take it. */
  List<WorkerState> listOwners(Task task) {
    if (!task.getRequiredWorkers().isEmpty()
        || task.readsShuffle
        || task.getWorkBytes() < MIN_TASK_BYTES
        || task.stage.tasks.size() <= workers.getRing().size()) {
      return task.getRequiredWorkers();
    }
    return selector.listInputHolders(task);
  }

  /** Returns the free holders of a long scan, or else the best free workers. */
  List<WorkerState> findFreeWorkers(Task task) {
    List<WorkerState> freeOwners =
        task.getRequiredWorkers().isEmpty() && !task.launched
            ? listOwners(task).stream()
                .filter(owner -> selector.canStartLocally(task, owner))
                .toList()
            : List.of();
    return freeOwners.isEmpty() ? selector.findFreeWorkers(task, true) : freeOwners;
  }

  /** Returns whether {@code task} can run on {@code owners}, but only after their other tasks. */
  boolean isBehindOwners(Task task, List<WorkerState> owners) {
    return !owners.isEmpty()
        && (task.getRequiredWorkers().isEmpty() || task.canReadRemotely())
        && owners.stream().anyMatch(owner -> selector.isFull(task, owner))
        && owners.stream().noneMatch(owner -> selector.canStartLocally(task, owner));
  }

  /**
   * Launches {@code task}, the first of {@code waitingCount} that are behind {@code allOwners}, on
   * another worker if that shortens the stage. Returns whether it did.
   */
  boolean stealTask(Task task, List<WorkerState> allOwners, int waitingCount) {
    List<WorkerState> partHolders = task.getRequiredWorkers();
    if (saturated
        || !workers.isFullPass()
        || (!partHolders.isEmpty() && !selector.getRemoteLoadWindow(partHolders).hasRoom())) {
      return false;
    }
    // Reading source text remotely costs more CPU time, so it takes only cores that no job uses.
    List<WorkerState> candidates =
        partHolders.isEmpty()
            ? selector.findWorkersWithFreeCore(task)
            : selector.findIdleRemoteReaders(task);
    if (candidates.isEmpty()) {
      saturated = true;
      return false;
    }
    List<WorkerState> owners =
        allOwners.stream().filter(owner -> selector.isFull(task, owner)).toList();
    long now = context.getTimeMillis();
    WorkerState source = Collections.min(owners, Comparator.comparingLong(this::getLinkFreeMillis));
    WorkerState thief = selector.chooseWorker(task, candidates);
    long transferMillis =
        workers.estimateTransferMillis(
            source, task.getWorkBytes() - task.getLocalBytes().getOrDefault(thief, 0L));
    long endMillis = transferMillis == 0 ? now : getLinkFreeMillis(source) + transferMillis;
    double ownerCount = owners.size();
    long breakEvenMillis = endMillis + task.estimateHolderCostMillis(transferMillis);
    if (owners.stream()
            .anyMatch(
                owner ->
                    now + estimateWaitMillis(task, owner, waitingCount / ownerCount)
                        < breakEvenMillis)
        || !attempts.launchAttempt(task, List.of(thief))) {
      return false;
    }
    loads.getValue(source).linkFreeMillis = Math.max(endMillis, getLinkFreeMillis(source));
    task.launched = true;
    return true;
  }

  /**
   * Returns a long load to its holder once the remote attempt has proven slow. Sending the rest
   * could cost that holder several times as much as parsing all of it.
   */
  void cancelSlowRemoteLoad(Task task) {
    if (!task.stage.copiesDeferrable) {
      return;
    }
    for (TaskAttempt attempt : List.copyOf(task.attempts)) {
      if (attempt.remoteLoadWindow != null
          && attempt.remoteLoadWindow.isProbeFailing(
              getSlowdown(attempt, attempt.estimateRunMillis(context.getTimeMillis())))) {
        attempts.cancelAttempt(attempt);
        task.launched = !task.attempts.isEmpty();
      }
    }
  }

  private double getSlowdown(TaskAttempt attempt, long runMillis) {
    return speculation.getTimes(attempt.task.stage).getSlowdown(attempt.task, runMillis);
  }

  /** Records the end of any attempt, which counts as slow unless it has succeeded. */
  void recordEnd(TaskAttempt attempt, AttemptStatus status) {
    if (attempt.remoteLoadWindow != null) {
      attempt.remoteLoadWindow.recordEnd(
          status.state() == AttemptStatus.State.SUCCEEDED
              ? getSlowdown(attempt, status.runMillis())
              : Double.POSITIVE_INFINITY);
    }
  }

  private long getLinkFreeMillis(WorkerState worker) {
    return Math.max(context.getTimeMillis(), loads.getValue(worker).linkFreeMillis);
  }

  /** Returns the time until {@code owner} would start the last of {@code waitingCount} tasks. */
  private double estimateWaitMillis(Task task, WorkerState owner, double waitingCount) {
    List<TaskAttempt> started = loads.getValue(owner).attempts;
    double taskMillis = speculation.getTimes(task.stage).estimateRunMillis(task, owner);
    for (TaskAttempt attempt : started) {
      taskMillis =
          Math.max(taskMillis, (double) attempt.estimateRunMillis(context.getTimeMillis()));
    }
    double concurrency =
        (double) owner.getInfo().slotCount() / Math.max(1, started.getLast().slotCount);
    return taskMillis * ((waitingCount + started.size()) / concurrency - 1);
  }
}
