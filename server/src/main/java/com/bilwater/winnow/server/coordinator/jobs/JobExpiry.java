package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.BatchEntry;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends jobs that exceed a time limit, and deletes finished jobs and batches after their retention
 * period.
 */
public final class JobExpiry {
  /** Jobs that ended without a result have a count limit of their own, so they evict no result. */
  public static final int MAX_UNSUCCESSFUL_JOBS = 1_000;

  /** The count limit of batches that have no retained job. */
  public static final int MAX_EMPTY_BATCHES = 32;

  /** How long an accepted job waits for a worker, or for most workers after a restart. */
  public static final long ACCEPTED_NO_WORKER_TIMEOUT_MILLIS = 3_600_000;

  private static final long BATCH_CHECK_INTERVAL_MILLIS = 5_000;
  private static final long MIN_CLOCK_RECORD_INTERVAL_MILLIS = 5_000;
  private static final long OUTAGE_CLOCK_RECORD_INTERVAL_MILLIS = 500;
  private static final long MAX_CLOCK_RECORD_INTERVAL_MILLIS = 60_000;
  private static final long LOADING_NO_WORKER_TIMEOUT_MILLIS = 120_000;

  /** The count limit deletes no job before its client has had this long to download the result. */
  private static final long MIN_RETENTION_MILLIS = 60_000;

  private final Catalog catalog;
  private final RecordAppender appender;
  private final DriverSupervisor supervisor;
  private final FailureDetector detector;
  private final long termStartMillis;
  private long workerAvailableMillis;
  private boolean allHostsProbed;
  private long nextBatchCheckMillis;

  public JobExpiry(
      Catalog catalog,
      RecordAppender appender,
      DriverSupervisor supervisor,
      FailureDetector detector) {
    this.detector = detector;
    this.supervisor = supervisor;
    this.catalog = catalog;
    this.appender = appender;
    termStartMillis = appender.getClusterMillis();
    workerAvailableMillis =
        Objects.requireNonNullElse(catalog.getWorkerOutageStartMillis(), termStartMillis);
  }

  public void checkJobs() {
    long nowMillis = appender.getClusterMillis();
    trackWorkerOutage(nowMillis);
    long surplusResultCount =
        catalog.getJobs().stream().filter(job -> job.getResult() != null).count()
            - catalog.getSettings().maxRetainedJobs();
    long surplusUnsuccessfulCount = countUnsuccessfulJobs(catalog) - MAX_UNSUCCESSFUL_JOBS;
    List<Long> expiredJobIds = new ArrayList<>();
    Comparator<JobEntry> finishOrder =
        Comparator.comparingLong(
            job -> job.outcome() == null ? nowMillis : job.outcome().time().clusterMillis());
    for (JobEntry job : catalog.getJobs().stream().sorted(finishOrder).toList()) {
      if (job.outcome() != null) {
        long ageMillis = nowMillis - job.outcome().time().clusterMillis();
        boolean succeeded = job.getResult() != null;
        boolean surplus = (succeeded ? surplusResultCount : surplusUnsuccessfulCount) > 0;
        if (ageMillis >= catalog.getSettings().retentionMillis()
            || (surplus && ageMillis >= MIN_RETENTION_MILLIS)) {
          surplusResultCount -= succeeded ? 1 : 0;
          surplusUnsuccessfulCount -= succeeded ? 0 : 1;
          expiredJobIds.add(job.id());
        }
      } else if (!job.isWaitingForInput()) {
        Reason reason = findExceededLimit(job, nowMillis);
        if (reason != null) {
          appender.proposeRecord(new CatalogRecord.EndJob(job.id(), reason));
        }
      }
    }
    if (!expiredJobIds.isEmpty()) {
      appender.proposeRecord(
          CatalogRecord.DeleteJobs.class, new CatalogRecord.DeleteJobs(expiredJobIds));
    } else if (!catalog.getJobs().isEmpty() && isClockRecordDue(nowMillis)) {
      appender.proposeRecord(new CatalogRecord.AdvanceClock());
    }
    expireBatches(nowMillis);
  }

  /**
   * Logs an outage that delays a job, so that the next leader continues its timeout. It starts with
   * a failed probe while no host of a driver answers. Once it has lasted for the timeout, one probe
   * of each worker confirms or ends it, so a short term suffices.
   */
  private void trackWorkerOutage(long nowMillis) {
    boolean available =
        supervisor.describeMissingHost() == null
            && (detector.hasReachableHost()
                || (catalog.getWorkerOutageStartMillis() == null
                    && !detector.hasFailedHostProbe()));
    if (available) {
      workerAvailableMillis = nowMillis;
      allHostsProbed = false;
    } else if (!allHostsProbed
        && catalog.getWorkerOutageStartMillis() != null
        && nowMillis - workerAvailableMillis >= LOADING_NO_WORKER_TIMEOUT_MILLIS) {
      allHostsProbed = true;
      detector.probeAllHosts();
    }
    Long startMillis =
        available || supervisor.getActiveJobCount() == 0 ? null : workerAvailableMillis;
    if (!Objects.equals(startMillis, catalog.getWorkerOutageStartMillis())) {
      appender.proposeRecord(new CatalogRecord.RecordWorkerOutage(startMillis));
    }
  }

  /**
   * While a timeout is running, the interval grows with the term, so that the timeout also advances
   * over many short terms.
   */
  private boolean isClockRecordDue(long nowMillis) {
    long recordedMillis = catalog.getClusterMillis();
    boolean outage = catalog.getWorkerOutageStartMillis() != null;
    boolean timeoutRunning =
        outage
            || catalog.getJobs().stream()
                .anyMatch(
                    job -> !job.isFinished() && job.submission().spec().timeoutSeconds() != null);
    return nowMillis - recordedMillis
        > Math.clamp(
            timeoutRunning ? recordedMillis - termStartMillis : Long.MAX_VALUE,
            outage ? OUTAGE_CLOCK_RECORD_INTERVAL_MILLIS : MIN_CLOCK_RECORD_INTERVAL_MILLIS,
            MAX_CLOCK_RECORD_INTERVAL_MILLIS);
  }

  /** An entry outlives its jobs, because a client of the batch may still be running. */
  private void expireBatches(long nowMillis) {
    if (nowMillis < nextBatchCheckMillis) {
      return;
    }
    nextBatchCheckMillis = nowMillis + BATCH_CHECK_INTERVAL_MILLIS;
    Set<String> retainedIds =
        catalog.getJobs().stream()
            .flatMap(job -> Stream.ofNullable(job.submission().findBatchId()))
            .collect(Collectors.toSet());
    List<BatchEntry> emptyBatches =
        catalog.getBatches().getEntries().stream()
            .filter(batch -> !retainedIds.contains(batch.id()))
            .sorted(Comparator.comparingLong(batch -> batch.time().clusterMillis()))
            .toList();
    Map<String, LogTime> expiredTimesByBatchId = new HashMap<>();
    for (BatchEntry batch : emptyBatches) {
      long ageMillis = nowMillis - batch.time().clusterMillis();
      boolean surplus = emptyBatches.size() - expiredTimesByBatchId.size() > MAX_EMPTY_BATCHES;
      if (ageMillis >= MIN_RETENTION_MILLIS
          && (surplus || ageMillis >= catalog.getSettings().retentionMillis())) {
        expiredTimesByBatchId.put(batch.id(), batch.time());
      }
    }
    if (!expiredTimesByBatchId.isEmpty()) {
      appender.proposeRecord(
          CatalogRecord.DeleteBatches.class,
          new CatalogRecord.DeleteBatches(expiredTimesByBatchId));
    }
  }

  static long countUnsuccessfulJobs(Catalog catalog) {
    return catalog.getJobs().stream()
        .filter(job -> job.isFinished() && job.getResult() == null)
        .count();
  }

  private @Nullable Reason findExceededLimit(JobEntry job, long nowMillis) {
    long ageMillis = nowMillis - job.submission().getStartTime().clusterMillis();
    Long timeoutSeconds = job.submission().spec().timeoutSeconds();
    if (timeoutSeconds != null && job.export() == null && ageMillis / 1_000 >= timeoutSeconds) {
      return new Reason(
          ErrorCode.JOB_TIMEOUT,
          "The job did not finish within its timeout of %d s; increase --timeout"
              .formatted(timeoutSeconds));
    }
    long limitMillis =
        job.getState() == JobState.LOADING
            ? LOADING_NO_WORKER_TIMEOUT_MILLIS
            : ACCEPTED_NO_WORKER_TIMEOUT_MILLIS;
    if (!supervisor.hasDriver(job)
        && Math.min(ageMillis, nowMillis - workerAvailableMillis) >= limitMillis
        && supervisor.describeMissingHost() != null) {
      return new Reason(
          ErrorCode.INSUFFICIENT_WORKERS,
          "Waited %d s for %s; start or undrain workers, check their ports, and submit the job again"
              .formatted(limitMillis / 1_000, supervisor.describeMissingHost()));
    }
    return null;
  }
}
