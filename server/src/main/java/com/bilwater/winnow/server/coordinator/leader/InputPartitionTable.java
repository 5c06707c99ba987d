package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.health.FleetHealth;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that loaded their input during a network partition, and so stored it on one side only.
 * Their drivers stay on that side, even once it is the smaller one. It is soft state.
 */
final class InputPartitionTable {
  private final Catalog catalog;
  private final FleetHealth health;
  private final Map<Long, WorkerInfo> loadHostsByJobId = new HashMap<>();

  InputPartitionTable(Catalog catalog, FleetHealth health) {
    this.catalog = catalog;
    this.health = health;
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
