package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.TaskIdentity;
import com.bilwater.winnow.protocol.message.TaskKey;
import java.util.List;
import java.util.Objects;

/**
 * Derives the identity of a task from all that determines its output, so that a driver with another
 * plan can only miss. No address, block id or epoch enters a key.
 *
 * <p>A load task depends on the job and on its load plan. A later task depends on the job, on the
 * limits, which size its pages, and on the digests of all earlier stages. Manifests have those
 * digests, so keys survive a commit.
 */
public final class TaskKeys {
  record Job(long jobId, long submittedAtMillis, JobSpec spec, int algorithmVersion) {}

  record Limits(ClusterLimits limits, InputSchema schema, boolean resultRejected) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Digests(long[] digests) {}

  record Broadcast(List<Run> runs) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Arguments(byte[] bytes) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Inputs(byte[] packedRuns, Task.Resources resources) {}

  record Position(int taskIndex, TaskKey workKey) {}

  record StageTasks(List<TaskKey> taskKeys) {}

  private final TaskKey jobKey;
  private TaskKey historyKey;
  private long planId;
  private int finishedStageCount;

  TaskKeys(JobAssignment assignment, int algorithmVersion) {
    this(
        new Job(
            assignment.lease().jobId(),
            assignment.submittedAtMillis(),
            assignment.spec(),
            algorithmVersion));
  }

  TaskKeys(Job job) {
    jobKey = TaskKey.ROOT.deriveKey(Job.class, job);
    historyKey = jobKey;
  }

  /** Returns the key of the plan record that {@code name} identifies within the job. */
  <T extends Record> TaskKey derivePlanKey(Class<T> type, T name) {
    return jobKey.deriveKey(type, name);
  }

  /**
   * Sets what the rounds are planned for. It must precede the first {@link #addStage}. Keys change
   * with {@code resultRejected}, so that no output behind a rejected result is adopted.
   */
  void setLimits(ClusterLimits limits, InputSchema schema, boolean resultRejected) {
    historyKey = jobKey.deriveKey(Limits.class, new Limits(limits, schema, resultRejected));
  }

  /** Appends the digests of a finished stage's tasks, the load's first. */
  void addStage(long[] digests) {
    historyKey = historyKey.deriveKey(Digests.class, new Digests(digests));
    if (finishedStageCount++ == 0) {
      planId = historyKey.high();
    }
  }

  /** Returns the identity of a task of the next stage. */
  TaskIdentity createIdentity(int taskIndex, TaskKey workKey) {
    return new TaskIdentity(
        historyKey.deriveKey(Position.class, new Position(taskIndex, workKey)),
        planId,
        finishedStageCount);
  }

  /** Returns whether a task that this driver has yet to finish can have {@code identity}. */
  boolean isReachable(TaskIdentity identity) {
    return identity.stageIndex() >= finishedStageCount
        && (finishedStageCount == 0 || identity.planId() == planId);
  }

  int getFinishedStageCount() {
    return finishedStageCount;
  }

  /** Returns the part of the keys that the tasks of a round share. */
  public static TaskKey deriveBroadcastKey(List<Run> broadcast) {
    return TaskKey.ROOT.deriveKey(Broadcast.class, new Broadcast(broadcast));
  }

  /** Returns the key of what an algorithm's task does with its inputs. */
  public static TaskKey deriveOperationKey(TaskKey broadcastKey, byte[] arguments) {
    return broadcastKey.deriveKey(Arguments.class, new Arguments(arguments));
  }

  static TaskKey deriveWorkKey(TaskKey operationKey, PackedRuns inputs, Task.Resources resources) {
    return operationKey.deriveKey(Inputs.class, new Inputs(inputs.getBytes(), resources));
  }

  /** Returns a key that covers the work of all tasks of {@code stage}, which each have a key. */
  public static TaskKey deriveStageWorkKey(Stage stage) {
    return deriveStageKey(
        stage.tasks.stream().map(task -> Objects.requireNonNull(task.computeWorkKey())).toList());
  }

  /** Returns the key of the stage whose tasks have {@code taskKeys}. */
  static TaskKey deriveStageKey(List<TaskKey> taskKeys) {
    return TaskKey.ROOT.deriveKey(StageTasks.class, new StageTasks(taskKeys));
  }
}
