package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.coordinator.health.FleetHealth;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The jobs whose input is complete on only one side of a network partition. Their drivers stay on
 * that side, even once it is the smaller one. It is soft state, which {@link #recordShortage}
 * recovers.
 */
final class InputPartitionTable {
  private final Catalog catalog;
  private final FailureDetector detector;
  private final FleetHealth health;
  private final Map<Long, WorkerInfo> loadHostsByJobId = new HashMap<>();
  private final Map<Long, Integer> moveCountsByJobId = new HashMap<>();

  InputPartitionTable(Catalog catalog, FailureDetector detector) {
    this.catalog = catalog;
    this.detector = detector;
    health = detector.getHealth();
  }

  void updateLoadHosts() {
    if (health.getUnusablePaths().isEmpty()) {
      loadHostsByJobId.clear();
      moveCountsByJobId.clear();
      return;
    }
    for (JobEntry job : catalog.getJobs()) {
      WorkerProcess host = job.getState() == JobState.LOADING ? job.driver().host() : null;
      WorkerEntry worker = host == null ? null : catalog.getWorkers().findLiveWorker(host);
      if (worker != null && health.findHostingProblem(worker.getInfo()) == null) {
        loadHostsByJobId.put(job.id(), worker.getInfo());
      }
    }
    loadHostsByJobId.keySet().removeIf(jobId -> catalog.findJob(jobId) == null);
    moveCountsByJobId.keySet().removeIf(jobId -> catalog.findJob(jobId) == null);
    loadHostsByJobId.values().removeIf(loadHost -> !hasReachableHost(loadHost));
  }

  /**
   * Lets a job whose driver on {@code host} lacks a block try the other side, once per partition.
   * It returns if it is about to time out there, as on too few workers.
   */
  void recordShortage(JobEntry job, WorkerProcess host, DriverProgress.Shortage shortage) {
    WorkerEntry hostEntry = catalog.getWorkers().findLiveWorker(host);
    int moveCount = moveCountsByJobId.getOrDefault(job.id(), 0);
    if (hostEntry == null
        || moveCount != (shortage == DriverProgress.Shortage.BLOCK ? 0 : 1)
        || findHostingProblem(job, hostEntry.getInfo()) != null) {
      return;
    }
    catalog.getWorkers().getEntries().stream()
        .filter(
            worker ->
                !isReachable(hostEntry.getInfo(), worker.getInfo()) && countBlocks(job, worker) > 0)
        .max(Comparator.comparingLong(worker -> countBlocks(job, worker)))
        .ifPresent(
            holder -> {
              loadHostsByJobId.put(job.id(), holder.getInfo());
              moveCountsByJobId.put(job.id(), moveCount + 1);
            });
  }

  private long countBlocks(JobEntry job, WorkerEntry worker) {
    return Stream.ofNullable(detector.findHeartbeat(worker))
        .flatMap(heartbeat -> heartbeat.heldJobs().stream())
        .filter(heldJob -> heldJob.jobId() == job.id())
        .mapToLong(MembershipMessage.HeldJob::blockCount)
        .sum();
  }

  private boolean hasReachableHost(WorkerInfo loadHost) {
    return catalog.getWorkers().getEntries().stream()
        .anyMatch(
            worker ->
                WorkerEligibility.isInService(worker.getInfo())
                    && !health.isDegraded(worker.getInfo())
                    && isReachable(loadHost, worker.getInfo()));
  }

  /** Returns why {@code worker} should not host the driver of {@code job}, or null. */
  @Nullable String findHostingProblem(JobEntry job, WorkerInfo worker) {
    WorkerInfo loadHost = loadHostsByJobId.get(job.id());
    if (loadHost == null || job.getState() == JobState.LOADING || health.isDegraded(worker)) {
      return health.findHostingProblem(worker);
    }
    return isReachable(loadHost, worker) ? null : worker.id() + " cannot reach the job's input";
  }

  private boolean isReachable(WorkerInfo worker, WorkerInfo other) {
    return BrokenPath.isReachable(health.getUnusablePaths(), worker, other);
  }
}
