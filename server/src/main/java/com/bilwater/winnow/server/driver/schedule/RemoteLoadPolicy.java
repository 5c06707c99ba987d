package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when other workers load a holder's parts over the network. The holder of a degraded
 * worker's copies has twice the usual share, and sending a part costs it about half as much as
 * loading it. Its link may be the slower way, so only a few tasks use it at a time, while its own
 * cores take from the same queue. See journal/degraded-workers.md.
 */
final class RemoteLoadPolicy {
  /** The small tasks of many jobs would take the link from the large ones. */
  private static final long MIN_TASK_BYTES = 4 << 20;

  private static final int MAX_REMOTE_ATTEMPTS_PER_HOLDER = 4;
  private static final double MIN_BACKLOG_RATIO = 1.5;
  private static final int MIN_EXCESS_TASKS = 2;

  private static final class Backlog {
    double taskCount;
    int remoteAttemptCount;
  }

  private final WorkerTable workers;
  private final WaitingTasks waitingTasks;
  private final Collection<Task> startedTasks;

  // Computed on demand, and valid for one pass.
  private @Nullable Map<WorkerState, Backlog> backlogs;
  private double meanTaskCount;

  RemoteLoadPolicy(WorkerTable workers, WaitingTasks waitingTasks, Collection<Task> startedTasks) {
    this.workers = workers;
    this.waitingTasks = waitingTasks;
    this.startedTasks = startedTasks;
  }

  void startPass() {
    backlogs = null;
  }

  /** Returns whether {@code task}, whose holders have no free core, should run elsewhere. */
  boolean isRemoteLoadDue(Task task) {
    if (!task.allowsRemoteReads()
        || task.getWorkBytes() < MIN_TASK_BYTES
        || !task.getFailedWorkers().isEmpty()) {
      return false;
    }
    List<Backlog> holders = listBacklogs(task);
    return !holders.isEmpty()
        && holders.getFirst().remoteAttemptCount < MAX_REMOTE_ATTEMPTS_PER_HOLDER
        && holders.stream()
            .allMatch(
                holder -> holder.taskCount >= MIN_BACKLOG_RATIO * meanTaskCount + MIN_EXCESS_TASKS);
  }

  /** Records that {@code task} has been launched on a worker that is not its holder. */
  void recordRemoteLoad(Task task) {
    addTasks(task, -1);
    countRemoteAttempt(task);
  }

  private void countRemoteAttempt(Task task) {
    listBacklogs(task).stream().limit(1).forEach(source -> source.remoteAttemptCount++);
  }

  private void addTasks(Task task, int count) {
    if (task.allowsRemoteReads()) {
      List<Backlog> holders = listBacklogs(task);
      holders.forEach(holder -> holder.taskCount += (double) count / holders.size());
      meanTaskCount += (double) count / workers.getRing().size();
    }
  }

  /** Returns the backlog of each healthy holder. Remote attempts read from the first. */
  private List<Backlog> listBacklogs(Task task) {
    Map<WorkerState, Backlog> current = getBacklogs();
    return task.getRequiredWorkers().stream()
        .filter(WorkerState::isHealthy)
        .map(holder -> current.computeIfAbsent(holder, _ -> new Backlog()))
        .toList();
  }

  private Map<WorkerState, Backlog> getBacklogs() {
    if (backlogs != null) {
      return backlogs;
    }
    Map<WorkerState, Backlog> newBacklogs = new HashMap<>();
    backlogs = newBacklogs;
    meanTaskCount = 0;
    waitingTasks.forEachQueue(this::addTasks);
    for (Task task : startedTasks) {
      if (task.attempts.isEmpty()) {
        addTasks(task, 1);
      } else if (task.allowsRemoteReads()
          && !task.getRequiredWorkers().contains(task.attempts.getFirst().worker)) {
        countRemoteAttempt(task);
      }
    }
    return newBacklogs;
  }
}
