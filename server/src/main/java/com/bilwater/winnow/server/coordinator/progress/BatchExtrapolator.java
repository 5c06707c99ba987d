package com.bilwater.winnow.server.coordinator.progress;

import com.bilwater.winnow.protocol.api.WorkShares;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.jobs.DriverSupervisor;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the end of a job without a previous run from the work that its batch has done. A job's
 * own rate misleads, because it may have queued behind jobs that have since finished.
 */
final class BatchExtrapolator {
  /** Below this share of the work, the time is mostly listing and start-up. */
  private static final double MIN_DONE_SHARE = 0.1;

  private static final long REFRESH_INTERVAL_MILLIS = 250;

  /**
   * One job's work.
   *
   * @param endMillis the present time while it is unfinished
   * @param inputBytes its weight; 0 while unknown
   */
  record Work(long startMillis, long endMillis, long inputBytes, double doneShare) {}

  private final Catalog catalog;
  private final DriverSupervisor supervisor;
  private final Map<String, Optional<Long>> estimatesByBatchId = new HashMap<>();
  private long refreshMillis;

  BatchExtrapolator(Catalog catalog, DriverSupervisor supervisor) {
    this.catalog = catalog;
    this.supervisor = supervisor;
  }

  /** Returns when the batch of an unfinished job should end, or null if that is still unknown. */
  @Nullable Long estimateFinishMillis(JobEntry job, long nowMillis) {
    String batchId = job.submission().findBatchId();
    if (batchId == null) {
      return extrapolateWork(List.of(describeWork(job, nowMillis)));
    }
    if (Math.abs(nowMillis - refreshMillis) >= REFRESH_INTERVAL_MILLIS) {
      estimatesByBatchId.clear();
      refreshMillis = nowMillis;
    }
    return estimatesByBatchId
        .computeIfAbsent(
            batchId, _ -> Optional.ofNullable(extrapolateWork(listWork(batchId, nowMillis))))
        .map(millis -> Math.max(millis, nowMillis))
        .orElse(null);
  }

  private List<Work> listWork(String batchId, long nowMillis) {
    return catalog.getJobs().stream()
        .filter(job -> job.submission().requestId().startsWith(batchId))
        .filter(
            job ->
                batchId.equals(job.submission().findBatchId())
                    && !job.submission().isMarkerMissing())
        .map(job -> describeWork(job, nowMillis))
        .toList();
  }

  private Work describeWork(JobEntry job, long nowMillis) {
    JobEntry.Acceptance acceptance = job.execution().acceptance();
    DriverProgress progress = job.isFinished() ? null : supervisor.findProgress(job);
    long listedBytes = progress == null ? 0 : progress.inputBytes();
    double doneShare =
        acceptance == null
            ? WorkShares.computeShareBeforeAcceptance(getLoadedShare(progress))
            : WorkShares.computeShareAfterAcceptance(
                job.execution().rounds().size(), acceptance.plannedRounds());
    return new Work(
        job.submission().getStartTime().wallMillis(),
        job.outcome() == null ? nowMillis : job.outcome().time().wallMillis(),
        acceptance == null ? listedBytes : acceptance.input().byteCount(),
        job.isFinished() ? 1 : doneShare);
  }

  static double getLoadedShare(@Nullable DriverProgress progress) {
    return progress == null
        ? 0
        : WorkShares.computeLoadedShare(
            progress.phase(), progress.finishedTaskCount(), progress.stageTaskCount());
  }

  /** Only the jobs since the last idle time count, such as a wait for a late export. */
  static @Nullable Long extrapolateWork(List<Work> jobs) {
    long startMillis = 0;
    long endMillis = Long.MIN_VALUE;
    double totalBytes = 0;
    double doneBytes = 0;
    for (Work job : jobs.stream().sorted(Comparator.comparingLong(Work::startMillis)).toList()) {
      if (job.startMillis() > endMillis) {
        startMillis = job.startMillis();
        totalBytes = 0;
        doneBytes = 0;
      }
      endMillis = Math.max(endMillis, job.endMillis());
      totalBytes += (double) job.inputBytes();
      doneBytes += job.doneShare() * (double) job.inputBytes();
    }
    return doneBytes > MIN_DONE_SHARE * totalBytes
        ? startMillis + Math.round((double) (endMillis - startMillis) * totalBytes / doneBytes)
        : null;
  }
}
