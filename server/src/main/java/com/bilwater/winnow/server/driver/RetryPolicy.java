package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.error.ErrorCode;

/** Decides how often a task is retried. Each failure uses up a share of a fixed budget. */
final class RetryPolicy {
  static final int FAILURE_BUDGET = 120;

  private static final long MAX_BACKOFF_MILLIS = 2000;

  private RetryPolicy() {}

  /** Returns the share of {@link #FAILURE_BUDGET} that a failure with {@code code} uses. */
  static int getFailureWeight(ErrorCode code) {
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
      case INPUT_THROTTLED -> 0;
      case TASK_FAILED, INCOMPATIBLE_VERSION -> FAILURE_BUDGET / 10;
      case INTERNAL_ERROR, INPUT_UNREADABLE -> FAILURE_BUDGET / 4;
      default -> FAILURE_BUDGET;
    };
  }

  static long getBackoffMillis(int failureCount) {
    return Math.min(MAX_BACKOFF_MILLIS, 25L * (failureCount - 1) * (failureCount - 1));
  }
}
