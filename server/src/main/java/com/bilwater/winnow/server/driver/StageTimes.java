package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.protocol.message.AttemptStatus;
import java.util.ArrayList;
import java.util.List;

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

  private final List<Task> tasks;
  private final ArrayList<Sample> samples = new ArrayList<>();
  private int finishedCount;
  private int timedCount;
  private long maxRunMillis;
  private double totalRunMillis;
  private double totalWorkBytes;

  StageTimes(List<Task> tasks) {
    this.tasks = tasks;
  }

  long getMaxRunMillis() {
    return maxRunMillis;
  }

  /** Records the first successful attempt of a task, and how long its other attempts have run. */
  void recordSuccess(TaskAttempt attempt, long runMillis, long nowMillis, boolean representative) {
    long workBytes = attempt.task.getWorkBytes();
    finishedCount++;
    maxRunMillis = Math.max(maxRunMillis, runMillis);
    if (representative) {
      timedCount++;
      totalRunMillis += (double) runMillis;
      totalWorkBytes += (double) workBytes;
    }
    if (tasks.size() < MIN_WIDE_TASK_COUNT) {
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
    if (finishedCount == tasks.size()) {
      for (Sample sample : samples) {
        sample.worker().recordRunTime(sample.runMillis(), getExpectedMillis(sample.workBytes()));
      }
      samples.clear();
      samples.trimToSize();
    }
  }

  /** Returns whether the stage is wide and only its last tasks are unfinished. */
  private boolean isInTail() {
    return tasks.size() >= MIN_WIDE_TASK_COUNT
        && tasks.size() - finishedCount <= TAIL_SHARE * tasks.size();
  }

  /** Returns whether {@code attempt} takes much longer than the finished half or more. */
  boolean isStraggler(TaskAttempt attempt, long nowMillis) {
    if (2 * finishedCount < tasks.size() || timedCount == 0) {
      return false;
    }
    double expectedMillis = getExpectedMillis(attempt.task.getWorkBytes());
    long runMillis = attempt.estimateRunMillis(nowMillis);
    return isInTail()
        ? runMillis > MIN_TAIL_STRAGGLER_MILLIS + TAIL_STRAGGLER_FACTOR * expectedMillis
        : attempt.state == AttemptStatus.State.RUNNING
            && runMillis > MIN_STRAGGLER_MILLIS + STRAGGLER_FACTOR * expectedMillis;
  }

  private double getExpectedMillis(long workBytes) {
    return totalRunMillis * Math.max(1.0 / timedCount, workBytes / Math.max(1, totalWorkBytes));
  }
}
