package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.error.Reason;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Requests from a worker to the leading coordinator, and their replies. */
public sealed interface MembershipMessage extends Message {
  /** The reply of a coordinator that does not lead, to any request. */
  record NotLeader(@Nullable String leaderAddress) implements MembershipMessage {}

  /**
   * The leader's request that a worker store at least {@code version}, which a heartbeat's reply
   * supplies. The reply is {@link Message.Ack} after the fsync.
   */
  record StoreCatalogVersion(long version) implements MembershipMessage {}

  /** Asks a coordinator whether it leads. The reply is {@link Message.Ack} or {@link NotLeader}. */
  record FindLeader() implements MembershipMessage {}

  /** Asks the leader which credentials it accepts. */
  record GetCredentialsId() implements MembershipMessage {}

  /** The reply to {@link GetCredentialsId}: a public fingerprint. */
  record CredentialsId(String id) implements MembershipMessage {}

  /** Asks a follower to forward an encoded request to the leader, and to return its reply. */
  record Relay(byte[] request) implements MembershipMessage {}

  /**
   * Logs a worker's incarnation, and reassigns the drivers of its previous one.
   *
   * @param highestJobId the highest id of a job with blocks on the worker, or 0
   * @param catalogId the catalog that issued the ids of those jobs
   * @param catalogVersion the highest {@link HeartbeatReply#catalogVersion} from that catalog
   * @param directoryId distinguishes the data directories of one worker; 0 before release 3.0.0
   * @param reserved null; it keeps the component order of release 3.0.0
   * @param upgradeId the {@link HeartbeatReply#upgradeId} that came with {@code catalogVersion}
   * @param disks null before release 4.0.0
   */
  record RegisterWorker(
      WorkerInfo worker,
      String version,
      long memoryBytes,
      long pid,
      String dataDirectory,
      long highestJobId,
      long catalogId,
      long catalogVersion,
      long directoryId,
      @Nullable List<Long> reserved,
      long upgradeId,
      @Nullable DiskIdentity disks)
      implements MembershipMessage {
    public RegisterWorker(
        WorkerInfo worker,
        String version,
        long memoryBytes,
        long pid,
        String dataDirectory,
        long highestJobId,
        long catalogId,
        long catalogVersion) {
      this(
          worker,
          version,
          memoryBytes,
          pid,
          dataDirectory,
          highestJobId,
          catalogId,
          catalogVersion,
          0,
          null,
          0,
          null);
    }
  }

  /**
   * The reply to an accepted registration. A restarted worker has forgotten its fences, so it
   * changes no block before it has raised them to {@code currentLeases}.
   *
   * @param currentLeases the lease of each job that has had several epochs, and that is unfinished
   *     or may have blocks on the worker
   */
  record Registered(List<JobLease> currentLeases) implements MembershipMessage {}

  /**
   * The reply to a registration with another catalog id, if the worker has no blocks or an operator
   * has accepted their loss. The worker discards its jobs, stores the id and registers again.
   */
  record JoinCatalog(long catalogId) implements MembershipMessage {}

  /**
   * The reply to a registration of a process that was removed. It stores the version, because a
   * catalog from before the removal would count it.
   */
  record Removed(Reason reason, long catalogVersion, long upgradeId) implements MembershipMessage {}

  /**
   * Reports liveness and load. A failure reply makes the worker register again.
   *
   * @param membershipVersion the version of the worker's view, 0 for an empty one, or null if the
   *     worker requires no view
   * @param idle whether a core is free and no task is queued
   * @param slow whether the worker has measured long stalls of its own process recently
   * @param drivers the drivers that run here; the coordinator replaces one that is missing
   * @param damagedJobIds jobs with a block that was found corrupt, so that results get repaired
   * @param heldJobs some of the jobs that have blocks or tasks here
   */
  record Heartbeat(
      String workerId,
      long incarnation,
      @Nullable Long membershipVersion,
      boolean idle,
      boolean slow,
      WorkerUsage usage,
      List<DriverProgress> drivers,
      List<Long> damagedJobIds,
      List<HeldJob> heldJobs,
      HealthReport health)
      implements MembershipMessage {}

  /** A one-way message of an idle worker, whose last {@link Heartbeat} still holds. */
  record Keepalive(String workerId, long incarnation) implements MembershipMessage {}

  /** Tells the leader that the end of this process is no failure. */
  record AnnounceShutdown(String workerId, long incarnation) implements MembershipMessage {}

  /**
   * Asks whether a job has ended.
   *
   * @param collectedEpoch the {@link RetiredJob#lastEpoch} that the worker has applied, or -1
   * @param blockCount the job's replicas on the worker, which the leader compares with the result
   */
  record HeldJob(long jobId, int collectedEpoch, int blockCount) {}

  /**
   * What a worker currently uses.
   *
   * @param runningTaskCount the running attempts that are not cancelled
   * @param fileSystemId equal for the workers that share their free disk space, or 0
   * @param damageCount how often the replicas of this process have changed without a request
   */
  record WorkerUsage(
      int runningTaskCount,
      int queuedTaskCount,
      long peakResidentBytes,
      long storedBytes,
      long freeDiskBytes,
      long fileSystemId,
      String credentialsId,
      long damageCount) {}

  /**
   * The leader's reply. Without a view, its size does not grow with the fleet.
   *
   * @param view null if the heartbeat has no {@code membershipVersion}
   * @param suspectAddresses at most 256 addresses of workers that are suspect or down
   * @param unreachableAddresses at most 256 workers that a broken path separates from this one
   * @param relaysByAddress instead of those, if possible: the worker that forwards calls to each
   * @param degradedAddresses the workers that get no new work, and are read from last
   * @param revokedLeases drivers in the heartbeat that must stop
   * @param retiredJobs the {@code heldJobs} that a committed entry has ended or deleted after their
   *     {@code collectedEpoch}, and that no repair is using
   * @param intervalMillis the delay before the next heartbeat: about 100 in a small cluster
   * @param generationId changes whenever the catalog may have been replaced or rolled back
   * @param catalogVersion identifies the latest committed change of a job or setting
   * @param upgradeId distinguishes the catalogs that were upgraded to release 3.0.0, whose catalog
   *     ids are all 0. It is 0 for any other catalog.
   * @param requiredVersion a worker that has stored an older version stores {@code catalogVersion}
   *     at once
   */
  record HeartbeatReply(
      @Nullable ViewUpdate view,
      List<String> suspectAddresses,
      List<String> unreachableAddresses,
      Map<String, String> relaysByAddress,
      List<String> degradedAddresses,
      List<JobLease> revokedLeases,
      List<RetiredJob> retiredJobs,
      int intervalMillis,
      ProbePlan probePlan,
      long generationId,
      long catalogVersion,
      long upgradeId,
      long requiredVersion)
      implements MembershipMessage {
    /** Creates the reply of a catalog that was not upgraded, and requires no version. */
    public HeartbeatReply(
        @Nullable ViewUpdate view,
        List<String> suspectAddresses,
        List<String> unreachableAddresses,
        Map<String, String> relaysByAddress,
        List<String> degradedAddresses,
        List<JobLease> revokedLeases,
        List<RetiredJob> retiredJobs,
        int intervalMillis,
        ProbePlan probePlan,
        long generationId,
        long catalogVersion) {
      this(
          view,
          suspectAddresses,
          unreachableAddresses,
          relaysByAddress,
          degradedAddresses,
          revokedLeases,
          retiredJobs,
          intervalMillis,
          probePlan,
          generationId,
          catalogVersion,
          0,
          0);
    }
  }

  /**
   * Updates a worker's view of the cluster.
   *
   * @param changedWorkers every worker that changed since the version in the heartbeat
   * @param suspectWorkerIds workers that are not down yet, but slow or late with a heartbeat
   * @param idleWorkerIds a sample of at most 32 idle workers
   * @param busy whether most workers report a busy CPU
   * @param restartAgeMillis the time since workers were last returning from a restart of the
   *     cluster, or {@link Long#MAX_VALUE}
   */
  record ViewUpdate(
      long membershipVersion,
      List<WorkerInfo> changedWorkers,
      List<String> suspectWorkerIds,
      List<String> degradedWorkerIds,
      List<BrokenPath> brokenPaths,
      List<String> idleWorkerIds,
      boolean busy,
      int activeJobCount,
      DiskView disks,
      long restartAgeMillis) {}

  /**
   * The worker fences epochs up to {@code lastEpoch}, cancels their tasks, and deletes every block
   * of the job except {@code retainedBlockIds}, the blocks of its published result.
   */
  record RetiredJob(long jobId, int lastEpoch, BlockIdSet retainedBlockIds) {}
}
