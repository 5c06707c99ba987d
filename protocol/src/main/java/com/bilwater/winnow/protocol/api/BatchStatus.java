package com.bilwater.winnow.protocol.api;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The totals of the retained jobs of one batch.
 *
 * @param endMillis when its last job finished, or the time of this status while one is active
 * @param estimatedFinishMillis the latest estimate of an active job; null if none has one
 * @param progress from 0 to 1: the elapsed share of the estimated makespan
 * @param failedCount the jobs that were refused, failed or were cancelled
 * @param waitingCount the active jobs that wait for their input, which make the estimate a guess
 */
public record BatchStatus(
    String id,
    long startMillis,
    long endMillis,
    @Nullable Long estimatedFinishMillis,
    double progress,
    int jobCount,
    int activeCount,
    int succeededCount,
    int failedCount,
    int lateCount,
    int waitingCount) {
  /** Groups {@code jobs} by their batch, and omits those without one. */
  public static List<BatchStatus> groupJobs(Collection<JobStatus> jobs) {
    Map<String, List<JobStatus>> jobsByBatch = new LinkedHashMap<>();
    for (JobStatus job : jobs) {
      if (job.batchId() != null) {
        jobsByBatch.computeIfAbsent(job.batchId(), _ -> new ArrayList<>()).add(job);
      }
    }
    return jobsByBatch.entrySet().stream()
        .map(entry -> summarizeJobs(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the totals of at least one job. */
  public static BatchStatus summarizeJobs(String id, Collection<JobStatus> jobs) {
    long startMillis = jobs.stream().mapToLong(JobStatus::submittedAtMillis).min().orElseThrow();
    long endMillis = jobs.stream().mapToLong(JobStatus::getEndMillis).max().orElseThrow();
    Long finishMillis =
        jobs.stream()
            .flatMap(job -> Stream.ofNullable(job.estimatedFinishMillis()))
            .map(millis -> Math.max(millis, endMillis + 1))
            .max(Long::compare)
            .orElse(null);
    int activeCount = countJobs(jobs, job -> !job.state().isTerminal());
    int succeededCount = countJobs(jobs, job -> job.state() == JobState.SUCCEEDED);
    double progress =
        finishMillis != null
            ? (double) (endMillis - startMillis) / (double) (finishMillis - startMillis)
            : activeCount == 0 ? 1 : 0;
    return new BatchStatus(
        id,
        startMillis,
        endMillis,
        finishMillis,
        progress,
        jobs.size(),
        activeCount,
        succeededCount,
        jobs.size() - activeCount - succeededCount,
        countJobs(jobs, JobStatus::late),
        countJobs(jobs, JobStatus::isWaitingForInput));
  }

  private static int countJobs(Collection<JobStatus> jobs, Predicate<JobStatus> condition) {
    return (int) jobs.stream().filter(condition).count();
  }
}
