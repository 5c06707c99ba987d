package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.schedule.Lineage;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.List;

/**
 * Stops the driver if all known holders of a part are down before acceptance while one of {@code
 * unlistedWorkers} is healthy again. That worker may hold a copy, which the successor will list.
 */
record UnlistedWorkerMonitor(
    DriverContext context,
    TaskScheduler scheduler,
    Lineage lineage,
    List<WorkerState> unlistedWorkers) {
  private static final long CHECK_INTERVAL_MILLIS = 500;

  void scheduleCheck() {
    context.scheduleAction(CHECK_INTERVAL_MILLIS, this::checkWorkers);
  }

  private void checkWorkers() {
    if (isInputReplicated()) {
      return;
    }
    if (unlistedWorkers.stream().anyMatch(WorkerState::isHealthy)
        && scheduler.getActiveTasks().stream()
            .map(Task::getRequiredWorkers)
            .anyMatch(
                holders -> !holders.isEmpty() && holders.stream().allMatch(WorkerState::isDown))) {
      context.stopDriver("losing every listed holder of an input part");
    } else {
      scheduleCheck();
    }
  }

  private boolean isInputReplicated() {
    List<Stage> stages = lineage.getStages();
    return !stages.isEmpty() && stages.getFirst().tasks.stream().noneMatch(Task::isRerunnable);
  }
}
