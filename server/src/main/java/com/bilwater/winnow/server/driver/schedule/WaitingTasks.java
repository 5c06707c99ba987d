package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The tasks that have never had an attempt, in launch order. Tasks that can run on the same workers
 * share a queue, so a pass looks at only the first blocked one.
 */
final class WaitingTasks {
  private record QueueKey(Stage stage, List<WorkerState> requiredWorkers) {}

  private final Map<QueueKey, Deque<Task>> queues = new LinkedHashMap<>();

  void addTask(Task task) {
    queues
        .computeIfAbsent(
            new QueueKey(task.stage, task.getRequiredWorkers()), _ -> new ArrayDeque<>(1))
        .add(task);
  }

  int countQueues() {
    return queues.size();
  }

  /** Removes the first tasks of each queue for as long as {@code consumer} accepts them. */
  void offerTasks(Predicate<Task> consumer) {
    for (Deque<Task> queue : queues.values()) {
      while (!queue.isEmpty() && consumer.test(queue.getFirst())) {
        queue.removeFirst();
      }
    }
    queues.values().removeIf(Deque::isEmpty);
  }
}
