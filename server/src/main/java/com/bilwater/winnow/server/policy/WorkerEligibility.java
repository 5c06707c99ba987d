package com.bilwater.winnow.server.policy;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.message.WorkerInfo;

/**
 * Decides which workers may take each role. The leader and the drivers only observe: the first
 * passes a {@link LeaderVerdict}, and the others their {@link WorkerHealth}.
 */
public final class WorkerEligibility {
  /**
   * What the leader has observed of a worker.
   *
   * @param late whether its heartbeat is late
   * @param unreachable whether it has answered no request for about the worker timeout
   * @param suspect whether it is late or unreachable, or has measured stalls of its own process
   * @param faulty whether it is degraded, or at the end of a broken path that others avoid
   */
  public record LeaderVerdict(
      WorkerInfo.State state, boolean late, boolean unreachable, boolean suspect, boolean faulty) {}

  private WorkerEligibility() {}

  /** Returns whether {@code worker} is neither down, draining nor removed. */
  public static boolean isInService(WorkerInfo worker) {
    return worker.state() == WorkerInfo.State.UP;
  }

  /**
   * Returns whether {@code worker} may be a relay while healthy workers remain. A late heartbeat
   * excludes it, because it would delay others. A failing disk does not, because it stores nothing.
   */
  public static boolean canRelay(WorkerInfo worker, ClusterView view) {
    return isInService(worker)
        && !view.degradedWorkerIds().contains(worker.id())
        && !view.suspectWorkerIds().contains(worker.id());
  }

  /**
   * Returns whether {@code worker} has a drain that waits for a job, whatever that job stores
   * there. The plan of an earlier job may count the worker, and its input may have parts there. A
   * job that still waited for a shared input when the drain began has neither.
   *
   * @param startMillis the cluster time at which the job's wait for input ended, if it has
   */
  public static boolean isDrainWaitingFor(
      WorkerInfo worker, long jobId, JobSpec spec, long startMillis) {
    Long drainJobId = worker.drainJobId();
    return drainJobId != null
        && jobId <= drainJobId
        && (spec.waitForInputSeconds() == null
            || startMillis <= worker.drainMillis()
            || spec.listInputLocations().stream()
                .anyMatch(location -> location.startsWith(WorkerPartMode.SCHEME)));
  }

  /** Returns whether replicas on {@code worker} can count. A degraded worker's can. */
  public static boolean canStoreReplicas(WorkerInfo worker, boolean diskFailing) {
    return isInService(worker) && !diskFailing;
  }

  /** Returns whether a driver counts the replicas on {@code worker}, even if it is overdue. */
  public static boolean isRetainingReplicas(
      WorkerInfo worker, WorkerHealth health, boolean diskFailing) {
    return canStoreReplicas(worker, diskFailing) && !health.isLost();
  }

  /**
   * Returns whether a driver may give {@code worker} tasks and blocks, at least as a last choice.
   *
   * @param inventoried whether the driver knows which blocks of its job the worker has
   */
  public static boolean canTakeWork(WorkerInfo worker, WorkerHealth health, boolean inventoried) {
    return isInService(worker) && health.isResponsive() && inventoried;
  }

  /**
   * Returns whether {@code worker} can start a driver now. Whether it is too faulty for that
   * depends on the job.
   *
   * @param draining whether only draining workers are left for an accepted job
   */
  public static boolean canStartDriver(LeaderVerdict worker, boolean draining) {
    return worker.state() == (draining ? WorkerInfo.State.DRAINING : WorkerInfo.State.UP)
        && !worker.late()
        && !worker.unreachable();
  }

  /** Returns whether {@code worker} can host any driver, at the latest with its next heartbeat. */
  public static boolean canHostDrivers(LeaderVerdict worker) {
    return worker.state() == WorkerInfo.State.UP && !worker.unreachable() && !worker.faulty();
  }

  /** Returns whether {@code worker} is a first choice for downloads. A draining one is. */
  public static boolean isPreferredForDownloads(LeaderVerdict worker) {
    return !worker.suspect() && !worker.faulty();
  }
}
