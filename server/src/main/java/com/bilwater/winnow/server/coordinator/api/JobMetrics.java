package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.protocol.api.BatchStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.server.http.Metric;
import com.bilwater.winnow.server.http.MetricsPage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The metrics that say whether the night is on time. */
final class JobMetrics {
  /** Bounds the series of each metric, because job names are labels. */
  private static final int MAX_NAMED_JOBS = 200;

  private JobMetrics() {}

  /** Adds the metrics of {@code jobs}, which are in submission order. */
  static void addMetrics(MetricsPage page, List<JobStatus> jobs) {
    List<JobStatus> activeJobs = jobs.stream().filter(job -> !job.state().isTerminal()).toList();
    page.addSample(Metric.JOBS_LATE, (double) activeJobs.stream().filter(JobStatus::late).count());
    List<JobStatus> oldestJobs = activeJobs.stream().limit(MAX_NAMED_JOBS).toList();
    for (JobStatus job : oldestJobs) {
      page.addSample(
          Metric.JOB_AGE_SECONDS, job.loadSeconds() + job.computeSeconds(), job.id(), job.name());
    }
    for (JobStatus job : oldestJobs) {
      page.addSample(
          Metric.JOB_PROGRESS_RATIO,
          BatchStatus.summarizeJobs("", List.of(job)).progress(),
          job.id(),
          job.name());
    }
    if (!activeJobs.isEmpty()) {
      Long finishMillis = BatchStatus.summarizeJobs("", activeJobs).estimatedFinishMillis();
      if (finishMillis != null) {
        page.addSample(Metric.ESTIMATED_FINISH_TIMESTAMP_SECONDS, finishMillis / 1e3);
      }
    }
    Set<String> names = new HashSet<>();
    for (JobStatus job : jobs.reversed()) {
      if (job.state() == JobState.SUCCEEDED
          && names.size() < MAX_NAMED_JOBS
          && names.add(job.name())) {
        page.addSample(
            Metric.JOB_LAST_SUCCESS_TIMESTAMP_SECONDS, job.getEndMillis() / 1e3, job.name());
      }
    }
  }
}
