package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The tasks that have never had an attempt, in launch order. Tasks that wait for the same workers
 * share a queue, so a pass looks at only the first blocked one.
 */
final class WaitingTasks {
  /** Receives the first of {@code waitingCount} tasks, and returns whether it leaves the queue. */
  interface Launcher {
    boolean offerTask(Task task, List<WorkerState> owners, int waitingCount);
  }

  private record QueueKey(Stage stage, List<WorkerState> owners) {}

  private final Map<QueueKey, Deque<Task>> queues = new LinkedHashMap<>();

  /** See {@link WorkStealing#listOwners}. */
  void addTask(Task task, List<WorkerState> owners) {
    queues.computeIfAbsent(new QueueKey(task.stage, owners), _ -> new ArrayDeque<>(1)).add(task);
  }

  int countQueues() {
    return queues.size();
  }

  boolean hasLongLoad() {
    return queues.keySet().stream().anyMatch(key -> key.stage().copiesDeferrable);
  }

  /**
   * Removes the first task of each queue in turn, for as long as {@code launcher} accepts them. A
   * worker that owns several queues then serves each of them.
   */
  void offerTasks(Launcher launcher) {
    Deque<Map.Entry<QueueKey, Deque<Task>>> turns = new ArrayDeque<>(queues.entrySet());
    while (!turns.isEmpty()) {
      Map.Entry<QueueKey, Deque<Task>> turn = turns.removeFirst();
      Deque<Task> queue = turn.getValue();
      if (launcher.offerTask(queue.getFirst(), turn.getKey().owners(), queue.size())) {
        queue.removeFirst();
        if (!queue.isEmpty() && turn.getKey().owners().isEmpty()) {
          turns.addFirst(turn);
        } else if (!queue.isEmpty()) {
          turns.addLast(turn);
        }
      }
    }
    queues.values().removeIf(Deque::isEmpty);
  }
}
