package com.bilwater.winnow.server.coordinator.progress;

import com.bilwater.winnow.protocol.api.BatchStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.WorkShares;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.server.coordinator.catalog.BatchEntry;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.jobs.DriverSupervisor;
import com.bilwater.winnow.server.coordinator.jobs.InputMonitor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Combines a job's committed state with its driver's latest report. */
public final class JobReporter {
  private final Catalog catalog;
  private final DriverSupervisor supervisor;
  private final InputMonitor inputs;
  private final FinishEstimator estimator;
  private final BatchExtrapolator extrapolator;

  /**
   * The progress last reported for each active batch. It falls only if the batch gets a new job.
   */
  private final Map<String, Double> progressByLastJobId = new HashMap<>();

  /** An earlier leader may have reported the progress of the jobs up to this id. */
  private final long lastInheritedJobId;

  public JobReporter(Catalog catalog, DriverSupervisor supervisor, InputMonitor inputs) {
    this.catalog = catalog;
    this.inputs = inputs;
    this.supervisor = supervisor;
    lastInheritedJobId = catalog.getLastJobId();
    estimator = new FinishEstimator(catalog);
    extrapolator = new BatchExtrapolator(catalog, supervisor);
  }

  /** Returns the status of {@code job} at the wall-clock time {@code nowMillis}. */
  public JobStatus createStatus(JobEntry job, long nowMillis) {
    JobEntry.Submission submission = job.submission();
    JobEntry.Acceptance acceptance = job.execution().acceptance();
    DriverProgress progress = job.isFinished() ? null : supervisor.findProgress(job);
    JobCounters counters = job.execution().counters();
    if (progress != null && progress.counters().taskCount() >= counters.taskCount()) {
      counters = progress.counters();
    }
    long endMillis = job.outcome() == null ? nowMillis : job.outcome().time().wallMillis();
    long acceptedMillis = acceptance == null ? endMillis : acceptance.time().wallMillis();
    long recordCount = acceptance == null ? 0 : acceptance.input().recordCount();
    FinishEstimator.Timeline timeline = FinishEstimator.Timeline.create(job, nowMillis);
    FinishEstimator.Timeline previousRun = estimator.findPreviousRun(job);
    int plannedRounds = acceptance == null ? 0 : acceptance.plannedRounds();
    JobStatus.Progress activity = job.isFinished() ? null : createProgress(job, progress);
    // Only a wait for input has a reference duration, which is that of the previous run.
    boolean estimable = activity != null && (job.isWaitingForInput() || !activity.isBlocked());
    return new JobStatus(
        Long.toString(job.id()),
        submission.spec().name(),
        submission.spec().type(),
        job.getState(),
        job.getReason(),
        plannedRounds,
        job.execution().rounds().size(),
        counters.taskCount(),
        counters.rerunTaskCount(),
        counters.speculativeTaskCount(),
        counters.getRerunCauses(),
        counters.adoptedTaskCount(),
        Math.max(0, acceptedMillis - submission.time().wallMillis()) / 1e3,
        Math.max(0, endMillis - acceptedMillis) / 1e3,
        submission.maxInputFraction(),
        // The count includes buffer reservations, which can exceed a small input.
        recordCount == 0 ? 0 : Math.min(1, (double) counters.peakHeldRecords() / recordCount),
        counters.peakHeldRecords(),
        acceptance == null ? 0 : acceptance.taskMemoryBytes(),
        acceptance == null ? null : acceptance.input(),
        activity,
        job.execution().rounds(),
        summarizeResult(job),
        submission.time().wallMillis(),
        job.isPendingReplacement() ? "" : submission.requestId(),
        submission.findBatchId(),
        estimable ? estimateFinishMillis(job, timeline, previousRun, nowMillis) : null,
        FinishEstimator.isLate(timeline, previousRun),
        timeline.waitMillis() / 1e3,
        submission.spec().input(),
        submission.spec().sideInput(),
        submission.spec().getSideInputs(),
        submission.origin().history().listResults());
  }

  /** Returns the batches that have retained or unsubmitted jobs, oldest first. */
  public List<BatchStatus> listBatches(long nowMillis) {
    Map<String, Map<String, JobStatus>> jobsByBatchId = new LinkedHashMap<>();
    for (JobEntry job : catalog.getJobs()) {
      String batchId = job.submission().findBatchId();
      if (batchId != null) {
        // A pending replacement has the greater id, so it counts instead of the replaced job.
        jobsByBatchId
            .computeIfAbsent(batchId, _ -> new LinkedHashMap<>())
            .put(job.submission().requestId(), createStatus(job, nowMillis));
      }
    }
    List<BatchStatus> batches = new ArrayList<>();
    Map<String, Double> earlierProgress = Map.copyOf(progressByLastJobId);
    progressByLastJobId.clear();
    jobsByBatchId.forEach(
        (batchId, jobsByRequestId) -> {
          Collection<JobStatus> jobs = jobsByRequestId.values();
          BatchEntry entry = catalog.getBatches().findEntry(batchId);
          BatchStatus batch =
              entry == null
                  ? BatchStatus.summarizeJobs(batchId, jobs)
                  : BatchStatus.summarizeJobs(
                      batchId, jobs, entry.unsubmittedNames().size(), entry.removedNames().size());
          JobStatus lastJob =
              Collections.max(jobs, Comparator.comparingLong(job -> Long.parseLong(job.id())));
          double progress =
              computeProgress(batch, jobs, lastJob, earlierProgress.get(lastJob.id()));
          batches.add(batch.withProgress(progress));
          if (batch.activeCount() > 0) {
            progressByLastJobId.put(lastJob.id(), progress);
          }
        });
    for (BatchEntry entry : catalog.getBatches().getEntries()) {
      if (!jobsByBatchId.containsKey(entry.id()) && !entry.unsubmittedNames().isEmpty()) {
        batches.add(
            BatchStatus.createWithoutJobs(
                entry.id(),
                entry.time().wallMillis(),
                entry.unsubmittedNames().size(),
                entry.removedNames().size()));
      }
    }
    batches.sort(Comparator.comparingLong(BatchStatus::startMillis));
    return batches;
  }

  /**
   * No leader reports more than the committed share of the work, and a new leader continues from
   * that share, so the progress survives a failover without a log entry. After a new job, it
   * continues from the share of the jobs that had ended.
   */
  private double computeProgress(
      BatchStatus batch,
      Collection<JobStatus> jobs,
      JobStatus lastJob,
      @Nullable Double reportedProgress) {
    double committedShare =
        (batch.removedCount() + jobs.stream().mapToDouble(WorkShares::computeCommittedShare).sum())
            / batch.jobCount();
    double progress = Math.min(batch.progress(), committedShare);
    if (reportedProgress != null) {
      return Math.max(progress, reportedProgress);
    }
    if (Long.parseLong(lastJob.id()) <= lastInheritedJobId) {
      return committedShare;
    }
    long endedCount =
        jobs.stream()
            .filter(job -> job.state().isTerminal())
            .filter(job -> job.getEndMillis() <= lastJob.submittedAtMillis())
            .count();
    return Math.max(progress, (double) (batch.removedCount() + endedCount) / batch.jobCount());
  }

  private static JobStatus.@Nullable Result summarizeResult(JobEntry job) {
    StoredResult result = job.getPublishedResult();
    if (result == null) {
      return null;
    }
    String output = job.submission().spec().output();
    return output == null || job.getState() != JobState.SUCCEEDED
        ? result.summary()
        : result.summary().withLocations(output, Objects.requireNonNull(job.outcome()).exportId());
  }

  private @Nullable Long estimateFinishMillis(
      JobEntry job,
      FinishEstimator.Timeline timeline,
      FinishEstimator.@Nullable Timeline previousRun,
      long nowMillis) {
    if (previousRun == null) {
      return job.isWaitingForInput() ? null : extrapolator.estimateFinishMillis(job, nowMillis);
    }
    // A missing export is expected as late as last time, or else at any moment.
    long waitMillis =
        Math.max(timeline.waitMillis(), job.isWaitingForInput() ? previousRun.waitMillis() : 0);
    double loadedShare = BatchExtrapolator.getLoadedShare(supervisor.findProgress(job));
    return job.submission().time().wallMillis()
        + waitMillis
        + FinishEstimator.estimateTotalMillis(timeline, previousRun, loadedShare);
  }

  private JobStatus.Progress createProgress(JobEntry job, @Nullable DriverProgress progress) {
    if (job.isWaitingForInput()) {
      return new JobStatus.Progress(
          JobStatus.Progress.AWAITING_INPUT, 0, 0, inputs.describeWait(job), false, null);
    }
    WorkerProcess host = job.driver().host();
    if (host == null || !supervisor.hasDriver(job)) {
      return new JobStatus.Progress(
          "queued",
          0,
          0,
          Objects.requireNonNullElse(
              supervisor.describeMissingHost(), JobStatus.Progress.FREE_DRIVER_SLOT),
          false,
          null);
    }
    if (progress == null) {
      return new JobStatus.Progress("starting", 0, 0, null, false, host.workerId());
    }
    return new JobStatus.Progress(
        progress.phase(),
        progress.finishedTaskCount(),
        progress.stageTaskCount(),
        progress.waitingFor(),
        progress.uploading() && job.getState() == JobState.LOADING,
        host.workerId());
  }
}
