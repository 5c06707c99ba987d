package com.bilwater.winnow.server.coordinator.progress;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Estimates when a job will finish. The reference is its previous run: the last job with the same
 * name and type that had succeeded when it was submitted. Without one, a {@link BatchExtrapolator}
 * gives the estimate. See journal/finish-estimate.md.
 */
final class FinishEstimator {
  private static final double LATE_FACTOR = 1.5;
  private static final long LATE_MARGIN_MILLIS = 5000;

  /**
   * A job's times since its submission, or since the end of its wait for input.
   *
   * @param milestones 0, then the acceptance and each round's commit that have occurred
   * @param inputBytes 0 until the job is accepted
   * @param waitMillis the duration of the wait for input, which the other times exclude
   */
  record Timeline(List<Long> milestones, long elapsedMillis, long inputBytes, long waitMillis) {
    static Timeline create(JobEntry job, long nowMillis) {
      JobEntry.Submission submission = job.submission();
      long endMillis = job.outcome() == null ? nowMillis : job.outcome().time().wallMillis();
      long startMillis =
          submission.isMarkerMissing() ? endMillis : submission.getStartTime().wallMillis();
      List<Long> milestones = new ArrayList<>(List.of(0L));
      for (JobEvent event : job.events()) {
        if (event.type().equals("ACCEPTED") || event.type().equals("ROUND_COMMITTED")) {
          milestones.add(event.timeMillis() - startMillis);
        }
      }
      JobEntry.Acceptance acceptance = job.execution().acceptance();
      return new Timeline(
          milestones,
          endMillis - startMillis,
          acceptance == null ? 0 : acceptance.input().byteCount(),
          Math.max(0, startMillis - submission.time().wallMillis()));
    }

    /** Returns the time from a milestone to the end, or 0 if the job had no such milestone. */
    long getMillisAfter(int milestoneIndex) {
      return milestoneIndex < milestones.size()
          ? elapsedMillis - milestones.get(milestoneIndex)
          : 0;
    }
  }

  private final Catalog catalog;
  private final Map<Long, Optional<Timeline>> previousRunsByJobId = new HashMap<>();

  FinishEstimator(Catalog catalog) {
    this.catalog = catalog;
  }

  @Nullable Timeline findPreviousRun(JobEntry job) {
    if (previousRunsByJobId.size() > 2 * catalog.getJobs().size()) {
      previousRunsByJobId.keySet().removeIf(id -> catalog.findJob(id) == null);
    }
    return previousRunsByJobId
        .computeIfAbsent(
            job.id(),
            _ ->
                catalog.getJobs().stream()
                    .filter(other -> isEarlierRun(other, job))
                    .max(Comparator.comparingLong(JobEntry::id))
                    .map(other -> Timeline.create(other, 0)))
        .orElse(null);
  }

  private static boolean isEarlierRun(JobEntry other, JobEntry job) {
    JobEntry.Outcome outcome = other.outcome();
    JobSpec spec = job.submission().spec();
    return outcome != null
        && outcome.state() == JobState.SUCCEEDED
        && outcome.time().clusterMillis() <= job.submission().time().clusterMillis()
        && other.id() < job.id()
        && other.submission().spec().name().equals(spec.name())
        && other.submission().spec().type().equals(spec.type());
  }

  /** A job is late by its own time, or by its time together with its wait for input. */
  static boolean isLate(Timeline current, @Nullable Timeline previous) {
    return previous != null
        && (isMuchLonger(current.elapsedMillis(), previous.elapsedMillis())
            || isMuchLonger(
                current.waitMillis() + current.elapsedMillis(),
                previous.waitMillis() + previous.elapsedMillis()));
  }

  private static boolean isMuchLonger(long millis, long previousMillis) {
    return millis > LATE_FACTOR * (double) previousMillis + LATE_MARGIN_MILLIS;
  }

  /**
   * Returns the estimated time from the start to the publication.
   *
   * @param loadedShare the finished share of the load tasks, while the job is not accepted
   */
  static long estimateTotalMillis(Timeline current, Timeline previous, double loadedShare) {
    int index = current.milestones().size() - 1;
    double elapsedMillis = (double) current.elapsedMillis();
    double scale =
        index == 0 ? 1 : (double) (current.inputBytes() + 1) / (double) (previous.inputBytes() + 1);
    double nextMillis =
        (double) current.milestones().getLast()
            + scale
                * (double) (previous.getMillisAfter(index) - previous.getMillisAfter(index + 1));
    if (index == 0 && loadedShare > 0) {
      // The load's own rate replaces the previous run's as it advances.
      nextMillis = elapsedMillis + (1 - loadedShare) * nextMillis;
    }
    return Math.round(
        Math.max(nextMillis, elapsedMillis) + scale * (double) previous.getMillisAfter(index + 1));
  }
}
