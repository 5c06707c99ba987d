package com.bilwater.winnow.server.driver.schedule;

import java.util.List;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;

/**
 * Reruns the finished tasks of a running stage when their holder falls silent. Only the next stage
 * would otherwise notice the loss, and wait for a further wave of tasks.
 */
final class LostOutputMonitor {
  private final WorkerTable workers;
  private final TaskScheduler scheduler;
  private int checkedDegradationCount;

  LostOutputMonitor(WorkerTable workers, TaskScheduler scheduler) {
    this.workers = workers;
    this.scheduler = scheduler;
  }

  void checkOutputs() {
    if (checkedDegradationCount == workers.getDegradationCount()) {
      return;
    }
    checkedDegradationCount = workers.getDegradationCount();
    List<Stage> runningStages =
        scheduler.getActiveTasks().stream()
            .map(task -> task.stage)
            .filter(stage -> stage.index == Stage.UNFINISHED_INDEX)
            .distinct()
            .toList();
    for (Stage stage : runningStages) {
      for (Task task : stage.tasks) {
        task.getStreams().values().stream()
            .flatMap(List::stream)
            .filter(block -> task.failure == null && !block.isRetired() && !block.isAvailable())
            .forEach(block -> scheduler.rerunTask(task, block));
      }
    }
  }
}
