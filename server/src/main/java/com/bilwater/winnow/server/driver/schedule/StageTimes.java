package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/** The run times of a stage's tasks, which identify stragglers and slow workers. */
final class StageTimes {
  private static final long MIN_STRAGGLER_MILLIS = 300;
  private static final double STRAGGLER_FACTOR = 2.5;

  /**
   * The last tasks of a wide stage are duplicated sooner, because most workers are free by then.
   */
  private static final double TAIL_SHARE = 0.15;

  private static final long MIN_TAIL_STRAGGLER_MILLIS = 60;
  private static final double TAIL_STRAGGLER_FACTOR = 1.6;
  private static final int MIN_WIDE_TASK_COUNT = 32;

  private record Sample(WorkerState worker, long runMillis, long workBytes) {}

  private final WorkerMap<WorkerLoad> loads;
  private final ArrayList<Sample> samples = new ArrayList<>();
  private final Map<WorkerState, Long> latestRunMillisByWorker = new HashMap<>();
  private int taskCount;
  private int finishedCount;
  private int timedCount;

  private double totalRunMillis;
  private double totalWorkBytes;

  StageTimes(WorkerMap<WorkerLoad> loads) {
    this.loads = loads;
  }

  /** Records the first successful attempt of a task, and how long its other attempts have run. */
  void recordSuccess(TaskAttempt attempt, long runMillis, long nowMillis, boolean representative) {
    long workBytes = attempt.task.getWorkBytes();
    recordRunTime(attempt.task, runMillis, representative);
    if (representative) {
      latestRunMillisByWorker.put(attempt.worker, runMillis);
    }
    if (finishedCount == taskCount) {
      latestRunMillisByWorker.clear();
    }
    if (taskCount < MIN_WIDE_TASK_COUNT) {
      return;
    }
    if (representative) {
      samples.add(new Sample(attempt.worker, runMillis, workBytes));
    }
    for (TaskAttempt other : attempt.task.attempts) {
      long elapsedMillis = other.estimateRunMillis(nowMillis);
      if (representative && elapsedMillis > runMillis) {
        // The attempt is about to be cancelled, on average halfway through its work.
        samples.add(new Sample(other.worker, 2 * elapsedMillis, workBytes));
      }
    }
    if (finishedCount == taskCount) {
      for (Sample sample : samples) {
        loads
            .getValue(sample.worker())
            .recordRunTime(sample.runMillis(), getExpectedMillis(sample.workBytes()));
      }
      samples.clear();
      samples.trimToSize();
    }
  }

  /** Records the time of the first attempt of {@code task} that has succeeded under any driver. */
  void recordRunTime(Task task, long runMillis, boolean representative) {
    finishedCount++;
    taskCount = task.stage.tasks.size();
    if (representative) {
      timedCount++;
      totalRunMillis += (double) runMillis;
      totalWorkBytes += (double) task.getWorkBytes();
    }
  }

  /** Returns whether the stage is wide and only its last tasks are unfinished. */
  private boolean isInTail() {
    return taskCount >= MIN_WIDE_TASK_COUNT && taskCount - finishedCount <= TAIL_SHARE * taskCount;
  }

  /** Returns whether {@code attempt} takes much longer than the finished half or more. */
  boolean isStraggler(TaskAttempt attempt, long nowMillis) {
    long timeoutMillis = attempt.task.getStoreTimeoutMillis();
    if (timeoutMillis > 0) {
      boolean overdue =
          attempt.state == AttemptStatus.State.RUNNING
              && attempt.estimateRunMillis(nowMillis) > timeoutMillis;
      if (overdue || attempt.task.getWorkBytes() == 0) {
        return overdue;
      }
    }
    if (timedCount == 0 || 2 * finishedCount < taskCount) {
      return false;
    }
    double expectedMillis = getExpectedMillis(attempt.task.getWorkBytes());
    long runMillis = attempt.estimateRunMillis(nowMillis);
    return isInTail()
        ? runMillis > MIN_TAIL_STRAGGLER_MILLIS + TAIL_STRAGGLER_FACTOR * expectedMillis
        : attempt.state == AttemptStatus.State.RUNNING
            && runMillis > MIN_STRAGGLER_MILLIS + STRAGGLER_FACTOR * expectedMillis;
  }

  /** Returns the expected run time of {@code task} on {@code worker}, or 0 if it is unknown. */
  double estimateRunMillis(Task task, WorkerState worker) {
    return timedCount == 0
        ? 0
        : Math.max(
            getExpectedMillis(task.getWorkBytes()),
            (double) latestRunMillisByWorker.getOrDefault(worker, 0L));
  }

  /** Returns the ratio of {@code runMillis} to the stage's mean, or 1 if that is unknown. */
  double getSlowdown(Task task, long runMillis) {
    return timedCount == 0
        ? 1
        : (double) runMillis / Math.max(1, getExpectedMillis(task.getWorkBytes()));
  }

  private double getExpectedMillis(long workBytes) {
    return totalRunMillis * Math.max(1.0 / timedCount, workBytes / Math.max(1, totalWorkBytes));
  }
}
