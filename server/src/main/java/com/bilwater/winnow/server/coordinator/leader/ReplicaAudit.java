package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The progress of {@code winnow cluster check}, for which repairs read every replica. It is not
 * logged: a client that finds another check id after a failover starts again.
 */
public final class ReplicaAudit {
  private final Catalog catalog;
  private final ReplicaCensus census;
  private final LeaderEnvironment environment;
  private final Set<Long> jobIds = new TreeSet<>();
  private final Set<Long> pendingJobIds = new HashSet<>();
  private long checkId;
  private long verifiedReplicaCount;
  private long damagedReplicaCount;

  ReplicaAudit(Catalog catalog, ReplicaCensus census, LeaderEnvironment environment) {
    this.catalog = catalog;
    this.census = census;
    this.environment = environment;
  }

  /** Starts a check of every retained result. A check in progress keeps its id and its counts. */
  public ReplicaCheck startCheck() {
    if (getProgress().pendingResultCount() == 0) {
      checkId = Math.max(checkId + 1, environment.getWallClockMillis());
      verifiedReplicaCount = 0;
      damagedReplicaCount = 0;
    }
    catalog.getJobs().stream()
        .filter(job -> job.getResult() != null)
        .forEach(job -> jobIds.add(job.id()));
    pendingJobIds.addAll(jobIds);
    return getProgress();
  }

  /** Returns the state of the latest check, which has id 0 if this leader has started none. */
  public ReplicaCheck getProgress() {
    jobIds.removeIf(jobId -> catalog.findJob(jobId) == null);
    pendingJobIds.retainAll(jobIds);
    List<String> underReplicatedJobIds = new ArrayList<>();
    List<String> lostJobIds = new ArrayList<>();
    for (long jobId : jobIds) {
      JobEntry job = catalog.getJob(jobId);
      if (!isPending(jobId) && census.countUnderReplicatedBlocks(job) > 0) {
        (job.getLoss() == null ? underReplicatedJobIds : lostJobIds).add(Long.toString(jobId));
      }
    }
    return new ReplicaCheck(
        checkId,
        jobIds.size(),
        pendingJobIds.size(),
        verifiedReplicaCount,
        damagedReplicaCount,
        underReplicatedJobIds,
        lostJobIds);
  }

  boolean isPending(long jobId) {
    return pendingJobIds.contains(jobId);
  }

  void recordOutcome(long jobId, ResultRepair.Outcome outcome) {
    pendingJobIds.remove(jobId);
    verifiedReplicaCount += outcome.verifiedReplicaCount();
    damagedReplicaCount += outcome.damagedReplicaCount();
  }
}
