package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.schedule.Task;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the workers that cannot read one input, such as those with a missing mount or a stale key,
 * so that its tasks run on the others.
 */
final class SourceAccess {
  /** A source that this many workers cannot read is itself at fault. */
  private static final int MAX_TRIED_WORKERS = 8;

  private static final long EXCLUSION_MILLIS = 10_000;

  private final DriverContext context;
  private final WorkerTable workers;
  private final Map<WorkerState, Long> exclusionEndsByWorker = new HashMap<>();

  SourceAccess(DriverContext context, WorkerTable workers) {
    this.context = context;
    this.workers = workers;
  }

  static boolean isAccessFailure(ErrorCode code) {
    return code == ErrorCode.INPUT_NOT_FOUND
        || code == ErrorCode.INPUT_NOT_READY
        || code == ErrorCode.INPUT_NOT_ALLOWED
        || code == ErrorCode.INPUT_UNRESPONSIVE
        || code == ErrorCode.INPUT_UNREADABLE;
  }

  /** Returns {@code reason}, with the workers that were tried if it may depend on them. */
  static Reason addWorkerIds(Reason reason, List<WorkerState> triedWorkers) {
    List<String> ids =
        triedWorkers.stream().map(worker -> worker.getInfo().id()).distinct().toList();
    return isAccessFailure(reason.code())
        ? new Reason(
            reason.code(), "%s (tried on %s)".formatted(reason.message(), String.join(", ", ids)))
        : reason;
  }

  /** Returns whether {@code worker} recently failed to read a file that all workers should see. */
  boolean isExcluded(WorkerState worker) {
    Long endMillis = exclusionEndsByWorker.get(worker);
    return endMillis != null && context.getTimeMillis() < endMillis;
  }

  /**
   * Returns whether each worker part in {@code ranges} can be read, and otherwise reports a wait.
   */
  boolean checkHolders(List<SourceSet.FileRange> ranges) {
    for (SourceSet.FileRange range : ranges) {
      List<WorkerState> holders = range.part().holders();
      if (!holders.isEmpty() && holders.stream().noneMatch(WorkerState::isResponsive)) {
        context.reportWait(
            ErrorCode.INSUFFICIENT_WORKERS,
            "one of the workers %s, which hold %s"
                .formatted(
                    holders.stream().map(holder -> holder.getInfo().id()).toList(),
                    range.part().file().location()));
        return false;
      }
    }
    return true;
  }

  /** Returns a usable worker in a rack where {@code task} has not failed, if it may run there. */
  @Nullable WorkerState findWorkerInOtherRack(Task task, Task.Resources resources) {
    return workers.getRing().stream()
        .filter(worker -> task.getRequiredWorkers().isEmpty() && worker.isUsable())
        .filter(worker -> resources.fitsWorker(worker.getInfo()) && !task.hasFailedInRack(worker))
        .findFirst()
        .orElse(null);
  }

  /**
   * Records that {@code task} failed on {@code worker}, and returns whether another worker remains
   * to be tried.
   */
  boolean recordFailure(Task task, WorkerState worker) {
    List<WorkerState> holders = task.getRequiredWorkers();
    if (!holders.isEmpty()) {
      return holders.stream()
          .anyMatch(holder -> !holder.isDown() && !task.getFailedWorkers().contains(holder));
    }
    exclusionEndsByWorker.put(worker, context.getTimeMillis() + EXCLUSION_MILLIS);
    if (workers.getRing().stream().allMatch(other -> !other.isUsable() || isExcluded(other))) {
      exclusionEndsByWorker.clear();
    }
    return task.getFailedWorkers().size() < MAX_TRIED_WORKERS
        && workers.getRing().stream()
            .anyMatch(other -> other.isUsable() && !task.getFailedWorkers().contains(other));
  }
}
