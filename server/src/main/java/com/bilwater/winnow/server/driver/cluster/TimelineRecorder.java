package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.protocol.api.JobExplanation;
import com.bilwater.winnow.protocol.message.JobTimeline;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides a driver's time into the steps of the job's critical path, and counts reruns by cause.
 */
public final class TimelineRecorder {
  /** A shorter step without a task counts towards the next one. */
  private static final long MIN_WAIT_MILLIS = 5;

  private static final int MAX_RERUN_CAUSES = 16;

  /** A healthy host's timers can be this late. */
  private static final long MIN_HOST_DELAY_MILLIS = 50;

  /** Bounds the timeouts and retries of a task that was waiting for the replaced driver's host. */
  private static final long MAX_RECOVERY_MILLIS = 5_000;

  private final String hostId;

  /** The host whose fault caused the replacement of the previous driver, or null. */
  private final @Nullable String replacedHostId;

  private JobTimeline.Contents finished;
  private final List<JobExplanation.Rerun> reruns;

  // The current step.
  private String name = "starting";
  private JobExplanation.Activity activity = JobExplanation.Activity.QUEUEING;
  private long startMillis;
  private @Nullable String worker;
  private int taskCount;
  private long totalRunMillis;
  private long lastRunMillis;
  private long lastQueueMillis;
  private long hostDelayMillis;
  private long longestDelayMillis;
  private long longestDelayEndMillis;

  /** The end of the latest recorded delay of the host. */
  private long hostDelayEndMillis;

  TimelineRecorder(@Nullable JobTimeline earlierTimeline, String hostId) {
    this.hostId = hostId;
    finished = JobTimeline.decodeTimeline(earlierTimeline);
    reruns = new ArrayList<>(finished.reruns());
    JobExplanation.Step lastStep = finished.steps().isEmpty() ? null : finished.steps().getLast();
    replacedHostId =
        lastStep != null && lastStep.activity() == JobExplanation.Activity.RECOVERING
            ? lastStep.worker()
            : null;
  }

  /** Starts a step at {@code nowMillis}, unless it is the current one. */
  public void enterStep(String stepName, JobExplanation.Activity stepActivity, long nowMillis) {
    if (stepName.equals(name)) {
      return;
    }
    if (taskCount > 0 || nowMillis - startMillis >= MIN_WAIT_MILLIS) {
      finished = finished.addStep(createStep(nowMillis));
      startMillis = nowMillis;
      hostDelayMillis = 0;
      longestDelayMillis = 0;
    }
    name = stepName;
    activity = stepActivity;
    worker = null;
    taskCount = 0;
    totalRunMillis = 0;
    lastRunMillis = 0;
    lastQueueMillis = 0;
  }

  /** Records the first success of a task, if its stage is the current step. */
  public void recordTask(
      String stageName, WorkerState taskWorker, long runMillis, long queueMillis) {
    if (stageName.equals(name)) {
      worker = taskWorker.getInfo().id();
      taskCount++;
      totalRunMillis += runMillis;
      lastRunMillis = runMillis;
      lastQueueMillis = Math.max(0, queueMillis);
    }
  }

  /** Records that the driver's timer for {@code dueMillis} had not run before {@code nowMillis}. */
  public void recordHostDelay(long dueMillis, long nowMillis) {
    long delayMillis = nowMillis - Math.max(dueMillis, hostDelayEndMillis);
    if (delayMillis > 0) {
      hostDelayMillis += delayMillis;
      hostDelayEndMillis = nowMillis;
    }
    if (delayMillis > longestDelayMillis) {
      longestDelayMillis = delayMillis;
      longestDelayEndMillis = nowMillis;
    }
  }

  /** Records that a commit waits for a copy of a block on {@code holder}. */
  public void recordAwaitedHolder(WorkerState holder) {
    if (activity == JobExplanation.Activity.REPLICATING) {
      worker = holder.getInfo().id();
    }
  }

  public void recordRerun(String stageName, WorkerState causeWorker, String cause) {
    String workerId = causeWorker.getInfo().id();
    for (int index = 0; index < reruns.size(); index++) {
      JobExplanation.Rerun rerun = reruns.get(index);
      if (rerun.step().equals(stageName)
          && rerun.worker().equals(workerId)
          && rerun.cause().equals(cause)) {
        reruns.set(
            index, new JobExplanation.Rerun(stageName, workerId, cause, rerun.taskCount() + 1));
        return;
      }
    }
    if (reruns.size() < MAX_RERUN_CAUSES) {
      reruns.add(new JobExplanation.Rerun(stageName, workerId, cause, 1));
    }
  }

  /** Returns the timeline with the current step up to {@code nowMillis}. */
  JobTimeline.Contents createTimeline(long nowMillis) {
    JobTimeline.Contents contents = new JobTimeline.Contents(finished.steps(), List.copyOf(reruns));
    return nowMillis == startMillis ? contents : contents.addStep(createStep(nowMillis));
  }

  private JobExplanation.Step createStep(long nowMillis) {
    long stepMillis = nowMillis - startMillis;
    long meanRunMillis = Math.floorDiv(totalRunMillis, Math.max(1, taskCount));
    // The clock starts with this driver, so such a task began under the replaced one.
    if (replacedHostId != null && lastRunMillis > nowMillis && nowMillis <= MAX_RECOVERY_MILLIS) {
      return createStep(stepMillis, replacedHostId, meanRunMillis, 0, stepMillis);
    }
    // A delay of the host costs nothing while the last task runs, unless that ends soon afterwards,
    // as one does that has waited for a grant.
    long delayMillis =
        Math.max(
            Math.min(hostDelayMillis, stepMillis - lastRunMillis),
            nowMillis - longestDelayEndMillis < longestDelayMillis ? longestDelayMillis : 0);
    // The host is named if its delay exceeds all else by which the step outlasts a mean task.
    return delayMillis >= Math.max(MIN_HOST_DELAY_MILLIS, stepMillis / 10)
            && delayMillis > stepMillis - delayMillis - Math.min(meanRunMillis, lastRunMillis)
        ? createStep(stepMillis, hostId, meanRunMillis, 0, delayMillis)
        : createStep(stepMillis, worker, meanRunMillis, lastRunMillis, lastQueueMillis);
  }

  private JobExplanation.Step createStep(
      long stepMillis,
      @Nullable String workerId,
      long meanRunMillis,
      long runMillis,
      long queueMillis) {
    return new JobExplanation.Step(
        name,
        activity,
        stepMillis / 1e3,
        workerId,
        taskCount,
        meanRunMillis / 1e3,
        runMillis / 1e3,
        queueMillis / 1e3);
  }
}
