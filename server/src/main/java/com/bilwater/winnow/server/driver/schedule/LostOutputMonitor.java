package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.Block;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Reruns the finished tasks of a running stage when their holder falls silent. Only the next stage
 * would otherwise notice the loss, and wait for a further wave of tasks.
 */
final class LostOutputMonitor {
  private final WorkerTable workers;
  private final BiConsumer<Task, Block> rerunAction;
  private int checkedDegradationCount;

  LostOutputMonitor(WorkerTable workers, BiConsumer<Task, Block> rerunAction) {
    this.workers = workers;
    this.rerunAction = rerunAction;
  }

  void checkOutputs(Collection<Task> activeTasks) {
    if (checkedDegradationCount == workers.getDegradationCount()) {
      return;
    }
    checkedDegradationCount = workers.getDegradationCount();
    List<Stage> runningStages =
        activeTasks.stream()
            .map(task -> task.stage)
            .filter(stage -> stage.index == Stage.UNFINISHED_INDEX)
            .distinct()
            .toList();
    for (Stage stage : runningStages) {
      for (Task task : stage.tasks) {
        task.getStreams().values().stream()
            .flatMap(List::stream)
            .filter(block -> task.failure == null && !block.isRetired() && !block.isAvailable())
            .forEach(block -> rerunAction.accept(task, block));
      }
    }
  }
}
