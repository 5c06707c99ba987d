package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.AttemptUpdate;
import com.bilwater.winnow.protocol.message.AttemptWait;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.BlockTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that wait for a run which they cannot read. Their producers are rerun, and they get
 * the new locations instead of starting again. See journal/read-streams.md.
 */
final class WaitingReaders {
  /** How long a rerun may find no room, while nothing else runs, before a reader gives way. */
  private static final long MAX_BLOCKED_MILLIS = 200;

  /**
   * The same for a rerun that is queued behind other jobs, whose readers may wait for this one's.
   */
  private static final long MAX_QUEUED_MILLIS = 5000;

  private static final class Reader {
    final Set<Run> awaitedRuns = new LinkedHashSet<>();

    /** The waits whose failures have been applied. */
    final Set<Integer> sequences = new HashSet<>();

    /** An id from the time of each answer. A failure says nothing about a later replica. */
    final Map<Run, Long> answerIdsByRun = new HashMap<>();

    final Map<Run, TaskWork.LocatedRun> answersByRun = new HashMap<>();
    final List<TaskWork.LocatedRun> unsentRuns = new ArrayList<>();
  }

  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final WorkerMap<WorkerLoad> loads;
  private final Map<TaskAttempt, Reader> readers = new LinkedHashMap<>();
  private long blockedSinceMillis = Long.MAX_VALUE;

  WaitingReaders(
      DriverContext context, WorkerTable workers, BlockTable blocks, WorkerMap<WorkerLoad> loads) {
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
    this.loads = loads;
  }

  /** Applies the waits of the newest status of {@code attempt}. */
  void applyWaits(TaskAttempt attempt, List<AttemptWait> waits) {
    if (attempt.cancelled || (waits.isEmpty() && !readers.containsKey(attempt))) {
      return;
    }
    if (attempt.task instanceof OrphanTask orphan) {
      // Its next status repeats the waits, and by then its task may be planned.
      orphan.recordBlockage(context.getTimeMillis());
      return;
    }
    Reader reader = readers.computeIfAbsent(attempt, _ -> new Reader());
    reader.awaitedRuns.clear();
    for (AttemptWait wait : waits) {
      if (wait instanceof AttemptWait.ForRun(Run run, int sequence, var failures)) {
        reader.awaitedRuns.add(run);
        if (reader.sequences.add(sequence)) {
          blocks
              .applyReplicaFailures(failures, reader.answerIdsByRun.getOrDefault(run, attempt.id))
              .forEach(workers::markUnreadable);
          // Its other lost inputs are recomputed at the same time.
          var _ = attempt.task.prepareInputs();
        }
      }
    }
  }

  boolean isWaiting(TaskAttempt attempt) {
    Reader reader = readers.get(attempt);
    return reader != null && !reader.awaitedRuns.isEmpty();
  }

  /** Answers the waits whose runs are readable, and requests the recovery of the others. */
  void answerWaits() {
    readers.keySet().removeIf(attempt -> !attempt.task.attempts.contains(attempt));
    for (Map.Entry<TaskAttempt, Reader> entry : readers.entrySet()) {
      TaskAttempt attempt = entry.getKey();
      Reader reader = entry.getValue();
      boolean answered = false;
      for (Run run : List.copyOf(reader.awaitedRuns)) {
        TaskWork.LocatedRun located = attempt.task.locateAvailableRun(run);
        if (located != null) {
          reader.awaitedRuns.remove(run);
          addAnswer(reader, located);
          answered = true;
        }
      }
      if (answered) {
        loads.getValue(attempt.worker).updateRequired = true;
        // Otherwise it would wait for one timeout per lost worker.
        attempt.task.locateRecomputedRuns().stream()
            .filter(located -> !reader.awaitedRuns.contains(located.run()))
            .filter(located -> !located.equals(reader.answersByRun.get(located.run())))
            .forEach(located -> addAnswer(reader, located));
      }
    }
  }

  private void addAnswer(Reader reader, TaskWork.LocatedRun located) {
    reader.answerIdsByRun.put(located.run(), context.createId());
    reader.answersByRun.put(located.run(), located);
    reader.unsentRuns.add(located);
  }

  /**
   * Returns the answers for {@code worker}. If they are lost, its next status repeats the waits.
   */
  List<AttemptUpdate> takeUpdates(WorkerState worker) {
    List<AttemptUpdate> updates = new ArrayList<>(0);
    for (TaskAttempt attempt : loads.getValue(worker).attempts) {
      Reader reader = readers.get(attempt);
      if (reader != null && !reader.unsentRuns.isEmpty()) {
        updates.add(new AttemptUpdate(attempt.id, List.copyOf(reader.unsentRuns)));
        reader.unsentRuns.clear();
      }
    }
    return updates;
  }

  /**
   * Returns a reader to cancel, or null. A waiting reader keeps its core, memory and buffered
   * records, which a rerun may need.
   *
   * @param recoveryBlocked whether a task that restores a block has found only occupied workers
   */
  @Nullable TaskAttempt findObstacle(boolean recoveryBlocked, Collection<Task> startedTasks) {
    List<TaskAttempt> waiting = readers.keySet().stream().filter(this::isWaiting).toList();
    Set<WorkerState> queueingWorkers = new HashSet<>();
    boolean running = waiting.isEmpty();
    for (Task task : running ? List.<Task>of() : startedTasks) {
      for (TaskAttempt attempt : task.attempts) {
        if (attempt.state == AttemptStatus.State.QUEUED) {
          queueingWorkers.add(attempt.worker);
        } else {
          running |= !isWaiting(attempt);
        }
      }
    }
    long now = context.getTimeMillis();
    if (running || (!recoveryBlocked && queueingWorkers.isEmpty())) {
      blockedSinceMillis = Long.MAX_VALUE;
      return null;
    }
    TaskAttempt obstacle =
        Collections.max(
            waiting,
            Comparator.comparing((TaskAttempt attempt) -> queueingWorkers.contains(attempt.worker))
                .thenComparingLong(attempt -> attempt.launchMillis));
    boolean direct = recoveryBlocked || queueingWorkers.contains(obstacle.worker);
    blockedSinceMillis = Math.min(blockedSinceMillis, now);
    if (now - blockedSinceMillis < (direct ? MAX_BLOCKED_MILLIS : MAX_QUEUED_MILLIS)) {
      return null;
    }
    blockedSinceMillis = Long.MAX_VALUE;
    return obstacle;
  }
}
