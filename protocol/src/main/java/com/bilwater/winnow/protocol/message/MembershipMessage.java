package com.bilwater.winnow.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests from a worker to the leading coordinator, and their replies. */
public sealed interface MembershipMessage extends Message {
  /** The reply of a coordinator that does not lead, to any request. */
  record NotLeader(@Nullable String leaderAddress) implements MembershipMessage {}

  /** Asks a follower to forward an encoded request to the leader, and to return its reply. */
  record Relay(byte[] request) implements MembershipMessage {}

  /** Logs a worker's incarnation, and reassigns the drivers of its previous one. */
  record RegisterWorker(
      WorkerInfo worker, String version, long memoryBytes, long pid, String dataDirectory)
      implements MembershipMessage {}

  /**
   * Reports liveness and load. A failure reply makes the worker register again.
   *
   * @param membershipVersion the version of the worker's view, or -1
   * @param idle whether a core is free and no task is queued
   * @param slow whether the worker has measured long stalls of its own process recently
   * @param drivers the drivers that run here; the coordinator replaces one that is missing
   * @param damagedJobIds jobs with a block that was found corrupt, so that results get repaired
   */
  record Heartbeat(
      String workerId,
      long incarnation,
      long membershipVersion,
      boolean idle,
      boolean slow,
      WorkerUsage usage,
      List<DriverProgress> drivers,
      List<Long> damagedJobIds)
      implements MembershipMessage {}

  /** What a worker currently uses. */
  record WorkerUsage(
      int runningTaskCount,
      int queuedTaskCount,
      long peakResidentBytes,
      long storedBytes,
      long freeDiskBytes) {}

  /**
   * Updates the worker's view.
   *
   * @param changedWorkers every worker that changed since the version in the heartbeat
   * @param suspectWorkerIds workers that are not down yet, but slow or late with a heartbeat
   * @param idleWorkerIds a sample of at most 32 idle workers
   * @param revokedLeases drivers in the heartbeat that must stop
   * @param retirementVersion changes when a job ends or is deleted; prompts a ResolveJobs request
   * @param intervalMillis the delay before the next heartbeat: about 100 in a small cluster
   */
  record HeartbeatReply(
      long membershipVersion,
      List<WorkerInfo> changedWorkers,
      List<String> suspectWorkerIds,
      List<String> idleWorkerIds,
      int activeJobCount,
      List<JobLease> revokedLeases,
      long retirementVersion,
      int intervalMillis)
      implements MembershipMessage {}

  /** Asks which of the jobs that have blocks or tasks on a worker have ended. */
  record ResolveJobs(List<Long> jobIds) implements MembershipMessage {}

  /** The jobs that a committed entry has ended or deleted, and that no driver is repairing. */
  record RetiredJobs(List<RetiredJob> jobs) implements MembershipMessage {}

  /**
   * The worker fences epochs up to {@code lastEpoch}, cancels their tasks, and deletes every block
   * of the job except {@code retainedBlockIds}, the blocks of its published result.
   */
  record RetiredJob(long jobId, int lastEpoch, List<Long> retainedBlockIds) {}
}
