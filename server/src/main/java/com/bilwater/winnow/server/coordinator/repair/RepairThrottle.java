package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Selects the result repairs that may start. They read and copy blocks, so few run beside active
 * jobs. A result with a block on its last live replica is urgent: it goes first, and is not slowed
 * by active jobs.
 */
final class RepairThrottle {
  private static final int MAX_REPAIRS_BESIDE_JOBS = 4;
  private static final int MIN_CONCURRENT_REPAIRS = 16;
  private static final int WORKERS_PER_REPAIR = 32;

  /** Bounds the time for which one check holds up the leader. */
  private static final int MAX_DECODED_MANIFESTS = 8;

  private record Assessment(long membershipVersion, boolean urgent) {}

  private final Catalog catalog;
  private Map<Long, Assessment> assessmentsByJobId = Map.of();

  RepairThrottle(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns those of {@code waitingJobs} that may start beside {@code runningCount} repairs. */
  List<JobEntry> selectRepairs(List<JobEntry> waitingJobs, int runningCount, boolean jobsActive) {
    updateAssessments(waitingJobs);
    int maxCount =
        MIN_CONCURRENT_REPAIRS + catalog.getWorkers().getEntries().size() / WORKERS_PER_REPAIR;
    List<JobEntry> selected = new ArrayList<>();
    waitingJobs.stream()
        .filter(this::isUrgent)
        .limit(Math.max(0, maxCount - runningCount))
        .forEach(selected::add);
    int maxOrdinaryCount = jobsActive ? MAX_REPAIRS_BESIDE_JOBS : maxCount;
    waitingJobs.stream()
        .filter(job -> !isUrgent(job))
        .limit(Math.max(0, maxOrdinaryCount - runningCount - selected.size()))
        .forEach(selected::add);
    return selected;
  }

  private boolean isUrgent(JobEntry job) {
    return Objects.requireNonNull(assessmentsByJobId.get(job.id())).urgent();
  }

  private void updateAssessments(List<JobEntry> waitingJobs) {
    long version = catalog.getWorkers().getVersion();
    Map<Long, Assessment> assessments = new HashMap<>();
    int decodedCount = 0;
    for (JobEntry job : waitingJobs) {
      Assessment assessment = assessmentsByJobId.getOrDefault(job.id(), new Assessment(-1, false));
      if (assessment.membershipVersion() != version && decodedCount++ < MAX_DECODED_MANIFESTS) {
        assessment =
            new Assessment(version, hasLastReplica(Objects.requireNonNull(job.getResult())));
      }
      assessments.put(job.id(), assessment);
    }
    assessmentsByJobId = assessments;
  }

  private boolean hasLastReplica(StoredResult result) {
    return result.decodeManifest().blocks().stream()
        .anyMatch(block -> block.workerIds().stream().filter(this::isLive).count() == 1);
  }

  private boolean isLive(String workerId) {
    WorkerEntry worker = catalog.getWorkers().findWorker(workerId);
    return worker != null && !worker.down();
  }
}
