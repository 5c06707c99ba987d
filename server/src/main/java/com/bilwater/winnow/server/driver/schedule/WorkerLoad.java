package com.bilwater.winnow.server.driver.schedule;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One job's attempts on one worker, and how fast the worker has run earlier ones. */
final class WorkerLoad {
  /**
   * The run time at average speed with which every worker starts, so that short tasks prove little.
   */
  private static final double PRIOR_RUN_MILLIS = 150;

  /** The weight that earlier run times keep with each new one. */
  private static final double RUN_TIME_DECAY = 0.75;

  /** How long after a launch the leader's idle sample is considered outdated. */
  private static final long IDLE_SAMPLE_DELAY_MILLIS = 150;

  /**
   * A worker's own report outlasts the wait for the leader's sample, which grows with the fleet.
   */
  private static final long IDLE_REPORT_MILLIS_PER_WORKER = 4;

  private static final long MAX_IDLE_REPORT_MILLIS = 1500;

  final List<TaskAttempt> attempts = new ArrayList<>();

  final RemoteLoadWindow remoteLoads = new RemoteLoadWindow();

  /** The cores that its attempts use. */
  int usedSlotCount;

  long lastLaunchMillis = Long.MIN_VALUE / 2;

  /** When it last reported a free core at the end of an attempt. */
  long idleReportMillis = Long.MIN_VALUE / 2;

  /** Until when it is reserved for an attempt that is being dequeued on another worker. */
  long reservedUntilMillis = Long.MIN_VALUE;

  /** Until when it gets no attempt, because it had no heap for one. */
  long busyUntilMillis = Long.MIN_VALUE;

  /** Until when its link is expected to send the input of tasks that other workers took. */
  long linkFreeMillis = Long.MIN_VALUE;

  /** Whether an attempt was launched or cancelled since the last attempt update. */
  boolean updateRequired;

  /** When the last attempt update was sent, or last was unnecessary. */
  long lastPollMillis;

  private double observedRunMillis;
  private double expectedRunMillis;

  /**
   * Returns whether the worker recently had a core without work of any job.
   *
   * @param sampledIdle whether it is in the leader's sample of idle workers
   */
  boolean isIdle(boolean sampledIdle, int workerCount, long nowMillis) {
    long reportLifetimeMillis =
        Math.min(MAX_IDLE_REPORT_MILLIS, IDLE_REPORT_MILLIS_PER_WORKER * workerCount);
    return (idleReportMillis > lastLaunchMillis
            && nowMillis - idleReportMillis < reportLifetimeMillis)
        || (sampledIdle && nowMillis - lastLaunchMillis > IDLE_SAMPLE_DELAY_MILLIS);
  }

  @Nullable TaskAttempt findAttempt(long attemptId) {
    for (TaskAttempt attempt : attempts) {
      if (attempt.id == attemptId) {
        return attempt;
      }
    }
    return null;
  }

  void recordRunTime(long runMillis, double expectedMillis) {
    observedRunMillis = RUN_TIME_DECAY * observedRunMillis + (double) runMillis;
    expectedRunMillis = RUN_TIME_DECAY * expectedRunMillis + expectedMillis;
  }

  /** Returns the ratio of its recent run times in this job to those of the average worker. */
  double getSlowdown() {
    return (PRIOR_RUN_MILLIS + observedRunMillis) / (PRIOR_RUN_MILLIS + expectedRunMillis);
  }
}
