package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.server.driver.cluster.WorkerState;

/** Decides how often a task is retried. Each failure uses up a share of a fixed budget. */
public final class RetryPolicy {
  /** A task waits for disk space after this many consecutive failures on full disks. */
  static final int MIN_DISK_FAILURES = 5;

  private static final int FAILURE_BUDGET = 120;

  private static final long MAX_BACKOFF_MILLIS = 2000;

  private RetryPolicy() {}

  /** Delays the next attempt of {@code task}, or sets its failure once the budget is used up. */
  static void recordFailure(
      Task task,
      WorkerState worker,
      Reason reason,
      long now,
      long waitTimeoutMillis,
      long diskStallMillis) {
    int weight = getFailureWeight(reason.code());
    task.inputTimeout = reason.code() == ErrorCode.INPUT_UNRESPONSIVE ? reason : null;
    if (weight == 0) {
      task.firstThrottledMillis = Math.min(task.firstThrottledMillis, now);
      task.failureWeight +=
          now - task.firstThrottledMillis >= waitTimeoutMillis ? FAILURE_BUDGET : 0;
    }
    task.addFailedWorker(worker);
    task.diskFailureCount =
        reason.code() == ErrorCode.INSUFFICIENT_DISK ? task.diskFailureCount + 1 : 0;
    if (task.diskFailureCount >= MIN_DISK_FAILURES && diskStallMillis > waitTimeoutMillis) {
      task.failureWeight += FAILURE_BUDGET;
    }
    task.accessFailure = task.tryOtherWorker(worker, reason.code()) ? reason : null;
    if (task.accessFailure != null) {
      return;
    }
    task.failureWeight += weight;
    task.nextLaunchMillis = now + getBackoffMillis(task.getFailedWorkers().size());
    if (task.failureWeight >= FAILURE_BUDGET) {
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
