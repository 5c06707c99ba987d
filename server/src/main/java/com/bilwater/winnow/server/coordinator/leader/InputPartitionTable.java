package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.health.FleetHealth;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that loaded their input during a network partition, and so stored it on one side only.
 * Their drivers stay on that side, even once it is the smaller one. It is soft state, which {@link
 * #locateBlocks} recovers.
 */
final class InputPartitionTable {
  private final Catalog catalog;
  private final FailureDetector detector;
  private final FleetHealth health;
  private final Map<Long, WorkerInfo> loadHostsByJobId = new HashMap<>();

  InputPartitionTable(Catalog catalog, FailureDetector detector) {
    this.catalog = catalog;
    this.detector = detector;
    health = detector.getHealth();
  }

  void updateLoadHosts() {
    if (health.getUnusablePaths().isEmpty()) {
      loadHostsByJobId.clear();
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
    loadHostsByJobId.values().removeIf(loadHost -> !hasReachableHost(loadHost));
  }

  /**
   * Infers the side of a job whose driver on {@code host} reaches no replica of some block. A job
   * from before the partition has similar numbers of blocks on both sides, and stays where it is.
   */
  void locateBlocks(JobEntry job, WorkerProcess host) {
    WorkerEntry hostEntry = catalog.getWorkers().findLiveWorker(host);
    if (hostEntry == null || health.getUnusablePaths().isEmpty()) {
      return;
    }
    Map<Boolean, List<WorkerEntry>> workersByReachability =
        catalog.getWorkers().getEntries().stream()
            .collect(
                Collectors.partitioningBy(
                    worker -> isReachable(hostEntry.getInfo(), worker.getInfo())));
    List<WorkerEntry> reachableWorkers = workersByReachability.getOrDefault(true, List.of());
    List<WorkerEntry> separatedWorkers = workersByReachability.getOrDefault(false, List.of());
    ToLongFunction<WorkerEntry> blockCounter = worker -> countBlocks(job, worker);
    if (separatedWorkers.stream().mapToLong(blockCounter).sum()
        > 2 * reachableWorkers.stream().mapToLong(blockCounter).sum()) {
      loadHostsByJobId.put(
          job.id(),
          Collections.max(separatedWorkers, Comparator.comparingLong(blockCounter)).getInfo());
    }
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
                worker.getState() == WorkerInfo.State.UP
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
