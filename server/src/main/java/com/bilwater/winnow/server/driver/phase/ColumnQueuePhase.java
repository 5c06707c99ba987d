package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobExplanation.Activity;
import com.bilwater.winnow.server.driver.cluster.ColumnBudget;
import com.bilwater.winnow.server.driver.commit.DiskRelease;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Waits for the host's {@link ColumnBudget}, and then starts the load or the recovery again. A job
 * that has not been accepted holds no listing budget and no disk space meanwhile, because the
 * budget's holders may wait for those.
 */
final class ColumnQueuePhase implements Phase {
  private final JobServices job;
  private final long byteCount;
  private final Supplier<Phase> nextPhase;
  private final DiskRelease diskRelease;
  private final Stage stage = new Stage("starting", Stage.Output.NONE);

  /** {@code nextPhase} must not refer to the phase that is left, whose columns it would retain. */
  ColumnQueuePhase(JobServices job, long byteCount, Supplier<Phase> nextPhase) {
    this.job = job;
    this.byteCount = byteCount;
    this.nextPhase = nextPhase;
    diskRelease = new DiskRelease(job.context);
    if (!isAccepted(job)) {
      List.copyOf(job.scheduler.getActiveTasks()).forEach(job.scheduler::withdrawTask);
      job.storage.inventory.retainOnly(Set.of());
      job.context.environment.getListingBudget().releaseReservation(job.context.lease);
    }
  }

  static boolean tryReserve(JobServices job, long byteCount) {
    return job.context
        .environment
        .getColumnBudget()
        .tryReserve(job.context.lease, byteCount, isAccepted(job));
  }

  private static boolean isAccepted(JobServices job) {
    return !job.context.assignment.manifests().isEmpty();
  }

  @Override
  public Phase advancePhase() {
    if (tryReserve(job, byteCount)) {
      return diskRelease.isPending() ? this : nextPhase.get();
    }
    if (!isAccepted(job)) {
      diskRelease.requestRelease();
    }
    // The jobs ahead have their own timeouts.
    job.context.recordProgress();
    job.context.reportWait(
        ErrorCode.MEMORY_LIMIT_EXCEEDED, "other jobs with many columns to finish");
    return this;
  }

  @Override
  public boolean hasReplicaTargets() {
    return false;
  }

  @Override
  public Activity getActivity() {
    return Activity.QUEUEING;
  }

  @Override
  public Stage getCurrentStage() {
    return stage;
  }
}
