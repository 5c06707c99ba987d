package com.bilwater.winnow.protocol.api;

import java.util.Collection;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The totals of one batch. {@code jobCount} is the sum of the active, succeeded, failed, lost,
 * unsubmitted and removed jobs.
 *
 * @param endMillis when its last job finished, or the time of this status while one is active
 * @param estimatedFinishMillis the latest estimate of an active job; null if none has one
 * @param progress from 0 to 1: the elapsed share of the estimated makespan, but at most the
 *     finished share of the work; it does not rise while a job waits for input or no active job has
 *     an estimate
 * @param failedCount the jobs that were refused, failed or were cancelled
 * @param waitingCount the active jobs that wait for their input, which make the estimate a guess
 * @param lostCount the jobs that succeeded, but whose result is unavailable
 * @param unsubmittedCount the jobs that a {@link BatchRun} declared and no client has submitted
 * @param removedCount the jobs that expired, or were deleted or detached, and were not replaced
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
    int waitingCount,
    int lostCount,
    int unsubmittedCount,
    int removedCount) {
  /** Returns the totals of a batch that has no retained job. */
  public static BatchStatus createWithoutJobs(
      String id, long timeMillis, int unsubmittedCount, int removedCount) {
    return new BatchStatus(
        id,
        timeMillis,
        timeMillis,
        null,
        0,
        unsubmittedCount + removedCount,
        0,
        0,
        0,
        0,
        0,
        0,
        unsubmittedCount,
        removedCount);
  }

  /** Returns the totals of a batch that consists of {@code jobs}, which must not be empty. */
  public static BatchStatus summarizeJobs(String id, Collection<JobStatus> jobs) {
    return summarizeJobs(id, jobs, 0, 0);
  }

  /** Returns the totals of a batch whose retained {@code jobs} must not be empty. */
  public static BatchStatus summarizeJobs(
      String id, Collection<JobStatus> jobs, int unsubmittedCount, int removedCount) {
    long startMillis = jobs.stream().mapToLong(JobStatus::submittedAtMillis).min().orElseThrow();
    long endMillis = jobs.stream().mapToLong(JobStatus::getEndMillis).max().orElseThrow();
    Long finishMillis =
        jobs.stream()
            .flatMap(job -> Stream.ofNullable(job.estimatedFinishMillis()))
            .map(millis -> Math.max(millis, endMillis + 1))
            .max(Long::compare)
            .orElse(null);
    int jobCount = jobs.size() + unsubmittedCount + removedCount;
    int activeCount = countJobs(jobs, job -> !job.state().isTerminal());
    int waitingCount = countJobs(jobs, JobStatus::isWaitingForInput);
    int publishedCount = countJobs(jobs, job -> job.state() == JobState.SUCCEEDED);
    int succeededCount = countJobs(jobs, JobStatus::isResultAvailable);
    double timeShare =
        finishMillis != null && waitingCount == 0
            ? (double) (endMillis - startMillis) / (double) (finishMillis - startMillis)
            : activeCount == 0 ? 1 : 0;
    double workShare =
        (removedCount + jobs.stream().mapToDouble(WorkShares::computeDoneShare).sum()) / jobCount;
    return new BatchStatus(
        id,
        startMillis,
        endMillis,
        finishMillis,
        Math.min(timeShare, workShare),
        jobCount,
        activeCount,
        succeededCount,
        jobs.size() - activeCount - publishedCount,
        countJobs(jobs, JobStatus::late),
        waitingCount,
        publishedCount - succeededCount,
        unsubmittedCount,
        removedCount);
  }

  public BatchStatus withProgress(double newProgress) {
    return new BatchStatus(
        id,
        startMillis,
        endMillis,
        estimatedFinishMillis,
        newProgress,
        jobCount,
        activeCount,
        succeededCount,
        failedCount,
        lateCount,
        waitingCount,
        lostCount,
        unsubmittedCount,
        removedCount);
  }

  private static int countJobs(Collection<JobStatus> jobs, Predicate<JobStatus> condition) {
    return (int) jobs.stream().filter(condition).count();
  }
}
