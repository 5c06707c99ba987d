package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Finds the workers that must load far more than the others, as the other holder of a degraded
 * worker's parts does. The job waits for them, so they are spared the replicas of other workers.
 */
public final class LoadBalance {
  private static final double MIN_OVERLOAD_RATIO = 1.6;

  private final WorkerTable workers;
  private final Stage loadStage;
  private int checkedDegradationCount;

  public LoadBalance(WorkerTable workers, Stage loadStage) {
    this.workers = workers;
    this.loadStage = loadStage;
  }

  /** Marks the overloaded workers, if a worker has become degraded since the last call. */
  public void markOverloadedWorkers() {
    if (checkedDegradationCount == workers.getDegradationCount()) {
      return;
    }
    checkedDegradationCount = workers.getDegradationCount();
    Map<WorkerState, Double> taskCounts = new HashMap<>();
    loadStage.tasks.stream()
        .collect(
            Collectors.groupingBy(
                Task::getRequiredWorkers, LinkedHashMap::new, Collectors.counting()))
        .forEach(
            (holders, taskCount) -> {
              List<WorkerState> loaders =
                  holders.stream()
                      .filter(holder -> !holder.isDegraded() && !holder.isDown())
                      .toList();
              loaders.forEach(
                  loader ->
                      taskCounts.merge(loader, (double) taskCount / loaders.size(), Double::sum));
            });
    double meanCount = (double) loadStage.tasks.size() / Math.max(1, taskCounts.size());
    for (WorkerState worker : workers.getRing()) {
      worker.setOverloaded(taskCounts.getOrDefault(worker, 0.0) >= MIN_OVERLOAD_RATIO * meanCount);
    }
  }
}
