package com.bilwater.winnow.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * A driver's soft state, which heartbeats carry and the log does not.
 *
 * @param phase such as "loading", "round 2: merge (reduce)" or "publishing"
 * @param waitingFor what the job waits for, if it cannot proceed
 * @param uploading whether the client must upload chunks
 * @param underReplicatedBlockCount blocks with too few replicas on workers that are up
 * @param inputBytes the size of the input once this driver has listed it, and otherwise 0
 * @param replicaReport null until the driver knows the blocks that the job cannot recompute
 * @param shortage what the job has been lacking, if anything
 * @param minHostTaskMemoryBytes unless 0, the driver waits to be moved to a worker with that much
 * @param expiredDiskWaitMillis unless 0, the wait timeout, for which full disks have failed the
 *     writes of the accepted job
 */
public record DriverProgress(
    JobLease lease,
    String phase,
    int finishedTaskCount,
    int stageTaskCount,
    @Nullable String waitingFor,
    boolean uploading,
    int underReplicatedBlockCount,
    JobCounters counters,
    long inputBytes,
    @Nullable ReplicaReport replicaReport,
    @Nullable Shortage shortage,
    long minHostTaskMemoryBytes,
    long expiredDiskWaitMillis) {
  /** Returns the progress of a driver that has not reported any. */
  public static DriverProgress createInitial(JobAssignment assignment) {
    return new DriverProgress(
        assignment.lease(),
        "starting",
        0,
        0,
        null,
        false,
        0,
        assignment.counters(),
        0,
        null,
        null,
        0,
        0);
  }

  /** What a driver may find on another side of a network partition. */
  public enum Shortage {
    /** A replica of a block that the job cannot recompute, for several seconds. */
    BLOCK,
    /** Anything, for three quarters of the wait timeout. */
    PROLONGED
  }

  /**
   * The replication of the job's committed input and manifests, or of its published result.
   *
   * @param fingerprint that of the {@link DiskView} under which the replicas were counted
   * @param minReplicaCount the fewest replicas of an under-replicated block, or 3 if there is none
   */
  public record ReplicaReport(
      long fingerprint, int underReplicatedBlockCount, int minReplicaCount) {}
}
