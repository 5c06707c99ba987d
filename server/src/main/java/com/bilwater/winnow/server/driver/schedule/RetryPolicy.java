package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;

/**
 * Decides how often a task is retried. Each failure uses up a share of a fixed budget. Failures
 * with an external cause end a task only once they have also continued for the wait timeout.
 */
public final class RetryPolicy {
  /** A task waits for disk space after this many consecutive failures on full disks. */
  static final int MIN_DISK_FAILURES = 5;

  private static final int FAILURE_BUDGET = 120;

  private static final int MAX_EXTERNAL_WEIGHT = 1;

  private static final long MAX_BACKOFF_MILLIS = 2000;

  /** An attempt that has made progress for this long separates two periods of failures. */
  private static final long MIN_PRODUCTIVE_MILLIS = 5000;

  private RetryPolicy() {}

  /**
   * Delays the next attempt of the task of {@code attempt}, or sets the task's failure.
   *
   * @param runMillis for how long the attempt has run
   */
  static void recordFailure(
      DriverContext context, TaskAttempt attempt, Reason reason, long runMillis) {
    Task task = attempt.task;
    WorkerState worker = attempt.worker;
    long timeoutMillis = context.settings.waitTimeoutMillis();
    int weight = getFailureWeight(reason.code());
    boolean external = weight <= MAX_EXTERNAL_WEIGHT;
    task.inputTimeout = reason.code() == ErrorCode.INPUT_UNRESPONSIVE ? reason : null;
    task.externalFailure = external ? reason : null;
    boolean diskWait =
        reason.code() == ErrorCode.INSUFFICIENT_DISK && context.isDiskWaitUnlimited();
    if (external && !diskWait) {
      updateFailingTime(attempt, runMillis, context.getWaitClockMillis());
    }
    task.addFailedWorker(worker);
    task.diskFailureCount =
        reason.code() == ErrorCode.INSUFFICIENT_DISK ? task.diskFailureCount + 1 : 0;
    task.accessFailure = task.tryOtherWorker(worker, reason.code()) ? reason : null;
    if (task.accessFailure != null) {
      return;
    }
    task.nextLaunchMillis =
        context.getTimeMillis() + getBackoffMillis(task.getFailedWorkers().size());
    if (diskWait) {
      return;
    }
    task.failureWeight += external && context.isWaitClockPaused() ? 0 : weight;
    boolean budgetExhausted = weight == 0 || task.failureWeight >= FAILURE_BUDGET;
    if ((budgetExhausted && (!external || task.failingMillis >= timeoutMillis))
        || (task.diskFailureCount >= MIN_DISK_FAILURES
            && context.getDiskStallMillis() > timeoutMillis)) {
      task.failure =
          weight == FAILURE_BUDGET
              ? task.describeFailure(reason)
              : new Reason(
                  reason.code(),
                  "%s failed %d times, last on %s: %s"
                      .formatted(
                          task.getLabel(),
                          task.getFailedWorkers().size(),
                          worker.getInfo().id(),
                          reason.message()));
    }
  }

  /** Resets the history of {@code task}, so that a rerun has the whole budget and timeout. */
  static void recordSuccess(Task task) {
    task.inputTimeout = null;
    task.accessFailure = null;
    task.externalFailure = null;
    task.diskFailureCount = 0;
    task.failureWeight = 0;
    task.lastExternalFailureMillis = -1;
  }

  /**
   * Adds the failed attempt and its backoff to the task's failing time, but not a wait for a worker
   * in between. A new period uses up a share of the budget, so the task ends in any case.
   */
  private static void updateFailingTime(TaskAttempt attempt, long runMillis, long waitClockMillis) {
    Task task = attempt.task;
    if (task.lastExternalFailureMillis < 0) {
      task.failingMillis = 0;
    } else if (attempt.getProductiveMillis() >= MIN_PRODUCTIVE_MILLIS
        && task.failureWeight < FAILURE_BUDGET) {
      task.failingMillis = 0;
      task.failureWeight++;
    } else {
      task.failingMillis +=
          Math.min(
              waitClockMillis - task.lastExternalFailureMillis,
              Math.max(0, runMillis) + 2 * MAX_BACKOFF_MILLIS);
    }
    task.lastExternalFailureMillis = waitClockMillis;
  }

  /** Returns how many failures with {@code code} use up the budget. */
  public static int getMaxFailureCount(ErrorCode code) {
    int weight = getFailureWeight(code);
    return weight == 0 ? Integer.MAX_VALUE : FAILURE_BUDGET / weight;
  }

  /** Returns the share of {@link #FAILURE_BUDGET} that a failure with {@code code} uses. */
  private static int getFailureWeight(ErrorCode code) {
    return switch (code) {
      // Another node or a full disk is at fault, not the task.
      case BLOCK_UNAVAILABLE,
          INSUFFICIENT_DISK,
          CLUSTER_UNAVAILABLE,
          CANCELLED,
          STALE_EPOCH,
          DRIVER_FAILED ->
          1;
      // Retried until the wait timeout.
      case INPUT_THROTTLED, INPUT_UNRESPONSIVE, OUTPUT_UNWRITABLE, CREDENTIALS_EXPIRED -> 0;
      case TASK_FAILED, INCOMPATIBLE_VERSION -> FAILURE_BUDGET / 10;
      case INTERNAL_ERROR, INPUT_UNREADABLE -> FAILURE_BUDGET / 4;
      default -> FAILURE_BUDGET;
    };
  }

  public static long getBackoffMillis(int failureCount) {
    return Math.min(MAX_BACKOFF_MILLIS, 25L * (failureCount - 1) * (failureCount - 1));
  }
}
