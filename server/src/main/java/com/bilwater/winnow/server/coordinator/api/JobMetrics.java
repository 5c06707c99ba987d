package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.protocol.api.BatchStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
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
    page.addGauge(
        "winnow_jobs_late",
        "Unfinished jobs that take much longer than their previous run.",
        (double) activeJobs.stream().filter(JobStatus::late).count());
    List<JobStatus> oldestJobs = activeJobs.stream().limit(MAX_NAMED_JOBS).toList();
    for (JobStatus job : oldestJobs) {
      page.addGauge(
          "winnow_job_age_seconds",
          "Time since the submission of each unfinished job.",
          job.loadSeconds() + job.computeSeconds(),
          "id",
          job.id(),
          "name",
          job.name());
    }
    for (JobStatus job : oldestJobs) {
      page.addGauge(
          "winnow_job_progress_ratio",
          "Estimated progress of each unfinished job.",
          BatchStatus.summarizeJobs("", List.of(job)).progress(),
          "id",
          job.id(),
          "name",
          job.name());
    }
    if (!activeJobs.isEmpty()) {
      Long finishMillis = BatchStatus.summarizeJobs("", activeJobs).estimatedFinishMillis();
      if (finishMillis != null) {
        page.addGauge(
            "winnow_estimated_finish_timestamp_seconds",
            "When the last unfinished job is expected to finish.",
            finishMillis / 1e3);
      }
    }
    Set<String> names = new HashSet<>();
    for (JobStatus job : jobs.reversed()) {
      if (job.state() == JobState.SUCCEEDED
          && names.size() < MAX_NAMED_JOBS
          && names.add(job.name())) {
        page.addGauge(
            "winnow_job_last_success_timestamp_seconds",
            "When the latest successful job of each name finished.",
            job.getEndMillis() / 1e3,
            "name",
            job.name());
      }
    }
  }
}
