package com.bilwater.winnow.protocol.api;

/**
 * A job's reruns by cause. The counts add up to its {@code rerunTaskCount}.
 *
 * @param failedAttempt an attempt failed, or its worker was lost
 * @param lostOutput a finished task's blocks were lost, or are only on a degraded worker
 * @param straggler a duplicate of an attempt that was slow or critical
 * @param driverChange a successor driver discarded a finished task, because it has another plan or
 *     needs the space
 */
public record RerunCauses(long failedAttempt, long lostOutput, long straggler, long driverChange) {
  /** The cause of one rerun. */
  public enum Cause {
    FAILED_ATTEMPT,
    LOST_OUTPUT,
    STRAGGLER,
    DRIVER_CHANGE
  }
}
