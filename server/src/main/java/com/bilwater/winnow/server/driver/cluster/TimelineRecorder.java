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

  TimelineRecorder(@Nullable JobTimeline earlierTimeline) {
    finished = JobTimeline.decodeTimeline(earlierTimeline);
    reruns = new ArrayList<>(finished.reruns());
  }

  /** Starts a step at {@code nowMillis}, unless it is the current one. */
  public void enterStep(String stepName, JobExplanation.Activity stepActivity, long nowMillis) {
    if (stepName.equals(name)) {
      return;
    }
    if (taskCount > 0 || nowMillis - startMillis >= MIN_WAIT_MILLIS) {
      finished = finished.addStep(createStep(nowMillis));
      startMillis = nowMillis;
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
    return new JobExplanation.Step(
        name,
        activity,
        (nowMillis - startMillis) / 1e3,
        worker,
        taskCount,
        Math.floorDiv(totalRunMillis, Math.max(1, taskCount)) / 1e3,
        lastRunMillis / 1e3,
        lastQueueMillis / 1e3);
  }
}
