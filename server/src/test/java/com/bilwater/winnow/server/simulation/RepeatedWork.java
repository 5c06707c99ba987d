package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Measures which tasks run again although a surviving worker had finished them. It identifies tasks
 * by their labels, so it does not depend on task keys.
 */
final class RepeatedWork {
  private final Map<String, Long> finishedBytesByLabel = new HashMap<>();

  /** The finished tasks with a block that no surviving worker has. */
  private final Set<String> lostLabels = new HashSet<>();

  private final Set<String> launchedLabels = new HashSet<>();

  /** Starts when the driver with {@code epoch} of the only job has just failed. */
  RepeatedWork(SimulatedCluster cluster, SimulatedJob job, int epoch) {
    List<SimulatedWorker> survivors =
        cluster.getWorkers().stream().filter(SimulatedWorker::isAlive).toList();
    for (SimulatedWorker worker : survivors) {
      for (SimulatedExecutor.Success success : worker.executor.successes) {
        if (isMeasured(success.workType())) {
          finishedBytesByLabel.put(success.label(), Math.max(1, success.workBytes()));
          if (!success.blockIds().stream()
              .map(job.blocks::get)
              .allMatch(block -> isHeldByAny(block, survivors))) {
            lostLabels.add(success.label());
          }
        }
      }
    }
    cluster.launchListener =
        cluster.launchListener.andThen(
            (lease, attempt) -> {
              if (lease.epoch() > epoch) {
                launchedLabels.add(attempt.label());
              }
            });
  }

  private static boolean isMeasured(Class<?> workType) {
    return workType == TaskWork.LoadInput.class || workType == TaskWork.Compute.class;
  }

  private static boolean isHeldByAny(SimulatedBlock block, List<SimulatedWorker> workers) {
    return workers.stream()
        .map(worker -> block.replicas.get(worker.disk))
        .anyMatch(replica -> replica != null && replica.isIntact());
  }

  long getFinishedBytes() {
    return finishedBytesByLabel.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the repeated tasks, except those whose output was lost with a failed worker. */
  Set<String> listRepeatedLabels() {
    Set<String> labels = new TreeSet<>(launchedLabels);
    labels.retainAll(finishedBytesByLabel.keySet());
    labels.removeAll(lostLabels);
    return labels;
  }

  long getRepeatedBytes() {
    return listRepeatedLabels().stream().mapToLong(finishedBytesByLabel::get).sum();
  }
}
