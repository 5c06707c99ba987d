package com.bilwater.winnow.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET /v1/jobs/ID/explanation}: the job's critical path.
 *
 * @param steps consecutive, from the submission to the job's end or the present
 * @param reruns the first causes of repeated tasks
 */
public record JobExplanation(
    String id, String name, long submittedAtMillis, List<Step> steps, List<Rerun> reruns) {
  /** What a job waits for during a step. */
  public enum Activity {
    QUEUEING,
    LOADING,
    COMPUTING,
    REPLICATING,
    PUBLISHING,
    RECOVERING
  }

  /**
   * One stage, or the time between two.
   *
   * @param worker the first worker of the task that finished last, or the one whose block was
   *     replicated last, or the driver's host if that caused most of the step's delay
   * @param lastTaskSeconds the run time of that task; 0 for the driver's host
   * @param queueSeconds the time that this task spent in its worker's queue and in messages, or the
   *     delay of the driver's host
   */
  public record Step(
      String name,
      Activity activity,
      double seconds,
      @Nullable String worker,
      int taskCount,
      double meanTaskSeconds,
      double lastTaskSeconds,
      double queueSeconds) {
    /** Returns a step without tasks. */
    public static Step createWait(String name, Activity activity, double seconds) {
      return new Step(name, activity, seconds, null, 0, 0, 0, 0);
    }
  }

  /** The tasks of one stage that were repeated for one cause on one worker. */
  public record Rerun(String step, String worker, String cause, int taskCount) {}
}
