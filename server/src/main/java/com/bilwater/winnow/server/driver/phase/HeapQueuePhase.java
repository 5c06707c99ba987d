package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobExplanation.Activity;
import com.bilwater.winnow.server.driver.cluster.DriverHeap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.commit.DiskRelease;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Waits for the host's {@link DriverHeap}, and then starts the load or the recovery again. A driver
 * that is too large for its host waits for the leader to move it. A job that has not been accepted
 * holds no listing budget and no disk space meanwhile, because the budget's holders may wait for
 * those.
 */
final class HeapQueuePhase implements Phase {
  /** A worker has at least one byte of driver capacity for this much task memory. */
  private static final long TASK_BYTES_PER_CAPACITY_BYTE = 96;

  /** With less than this multiple of the host's task memory, a worker has hardly more heap. */
  private static final double MIN_LARGER_HOST_FACTOR = 1.5;

  private final JobServices job;
  private final HeapDemand demand;
  private final Supplier<Phase> nextPhase;
  private final DiskRelease diskRelease;
  private final Stage stage = new Stage("starting", Stage.Output.NONE);

  /** {@code nextPhase} must not refer to the phase that is left, whose columns it would retain. */
  HeapQueuePhase(JobServices job, HeapDemand demand, Supplier<Phase> nextPhase) {
    this.job = job;
    this.demand = demand;
    this.nextPhase = nextPhase;
    diskRelease = new DiskRelease(job.context);
    if (!isAccepted(job)) {
      List.copyOf(job.scheduler.getActiveTasks()).forEach(job.scheduler::withdrawTask);
      job.storage.inventory.retainOnly(Set.of());
      job.context.environment.getListingBudget().releaseReservation(job.context.lease);
    }
  }

  static boolean tryReserve(JobServices job, HeapDemand demand) {
    DriverHeap heap = job.context.environment.getDriverHeap();
    if (requiresOtherHost(job, demand)) {
      heap.releaseReservation(job.context.lease);
      return false;
    }
    return heap.tryReserve(
        job.context.lease, demand.getReservedBytes(job.workers.getRing().size()), isAccepted(job));
  }

  static boolean requiresOtherHost(JobServices job, HeapDemand demand) {
    return exceedsHost(job, demand) || findLargerTaskMemoryBytes(job, demand) > 0;
  }

  private static boolean exceedsHost(JobServices job, HeapDemand demand) {
    return demand.getMinCapacityBytes()
        > job.context.environment.getDriverHeap().getCapacityBytes();
  }

  /** Returns the task memory of the workers that should host the driver instead, or 0. */
  private static long findLargerTaskMemoryBytes(JobServices job, HeapDemand demand) {
    long capacityBytes = demand.getPreferredCapacityBytes(job.workers.getRing().size());
    if (capacityBytes <= job.context.environment.getDriverHeap().getCapacityBytes()) {
      return 0;
    }
    long taskMemoryBytes = 0;
    for (WorkerState worker : job.workers.getRing()) {
      if (worker.isHealthy() && WorkerEligibility.isInService(worker.getInfo())) {
        taskMemoryBytes = Math.max(taskMemoryBytes, worker.getInfo().taskMemoryBytes());
      }
    }
    long hostBytes = job.context.environment.getHost().taskMemoryBytes();
    return taskMemoryBytes < MIN_LARGER_HOST_FACTOR * hostBytes
        ? 0
        : Math.min(
            taskMemoryBytes, Math.max(hostBytes + 1, TASK_BYTES_PER_CAPACITY_BYTE * capacityBytes));
  }

  @Override
  public long getMinHostTaskMemoryBytes() {
    return findLargerTaskMemoryBytes(job, demand);
  }

  private static boolean isAccepted(JobServices job) {
    return !job.context.assignment.manifests().isEmpty();
  }

  @Override
  public Phase advancePhase() {
    if (tryReserve(job, demand)) {
      return diskRelease.isPending() ? this : nextPhase.get();
    }
    if (!isAccepted(job)) {
      diskRelease.requestRelease();
    }
    boolean moving = getMinHostTaskMemoryBytes() > 0;
    boolean exceeded = exceedsHost(job, demand);
    if (!moving && !exceeded && isBlockedByDownloads()) {
      if (isAccepted(job)) {
        job.context.restartWaitTimeout();
      }
      job.context.reportWait(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          DriverHeap.DOWNLOAD_WAIT_FORMAT.formatted(job.context.environment.getHost().id()));
      return this;
    }
    if (moving || !exceeded) {
      // The jobs ahead have their own timeouts.
      job.context.recordProgress();
    }
    job.context.reportWait(
        ErrorCode.MEMORY_LIMIT_EXCEEDED,
        moving || exceeded
            ? "a worker with more --memory than %s to host its driver"
                .formatted(job.context.environment.getHost().id())
            : "other jobs with many columns, files or tasks to finish");
    return this;
  }

  private boolean isBlockedByDownloads() {
    DriverHeap heap = job.context.environment.getDriverHeap();
    return heap.isBlockedByDownloads(
        demand.getReservedBytes(job.workers.getRing().size()), isAccepted(job));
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
