package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fails the last in queue order of the accepted jobs that wait for disk space, if its blocks and
 * its reservation may be what all other jobs wait for.
 *
 * <p>A job that is alone, or beside one that proceeds and will release its space, keeps waiting.
 * The timeout exceeds the workers' wait timeout, so the jobs that have one end first. It starts
 * again after each failure, with each leader, and while workers return from a restart.
 */
public final class DiskDeadlockResolver {
  private final Catalog catalog;
  private final RecordAppender appender;
  private final DriverSupervisor supervisor;

  /** A driver reports its wait only just after a failed write, so the choice outlasts a report. */
  private final Map<Long, Long> candidacyEndsByJobId = new HashMap<>();

  private long stallStartMillis;

  public DiskDeadlockResolver(
      Catalog catalog, RecordAppender appender, DriverSupervisor supervisor) {
    this.catalog = catalog;
    this.appender = appender;
    this.supervisor = supervisor;
    stallStartMillis = appender.getClusterMillis();
  }

  /**
   * Fails at most one job.
   *
   * @param restartAgeMillis the time since workers were last returning from a restart of the
   *     cluster
   */
  public void checkJobs(long restartAgeMillis) {
    long nowMillis = appender.getClusterMillis();
    List<JobEntry> jobs = catalog.getJobs().stream().filter(DriverSupervisor::isActive).toList();
    if (jobs.size() < 2 || jobs.stream().anyMatch(this::isProceeding)) {
      stallStartMillis = nowMillis;
      candidacyEndsByJobId.clear();
      return;
    }
    for (JobEntry job : jobs) {
      long timeoutMillis = getExpiredTimeoutMillis(job);
      if (timeoutMillis > 0) {
        candidacyEndsByJobId.put(job.id(), nowMillis + timeoutMillis / 2);
      }
    }
    JobEntry victim =
        jobs.stream()
            .filter(job -> candidacyEndsByJobId.getOrDefault(job.id(), nowMillis) > nowMillis)
            .max(JobEntry.QUEUE_ORDER)
            .orElse(null);
    if (victim == null) {
      return;
    }
    long timeoutMillis = getExpiredTimeoutMillis(victim);
    long stallMillis = Math.min(nowMillis - stallStartMillis, restartAgeMillis);
    if (timeoutMillis > 0 && stallMillis - timeoutMillis > timeoutMillis / 2) {
      stallStartMillis = nowMillis;
      String message =
          "Waited for workers with free disk space, and none of the %d active jobs could proceed for %d s; delete finished jobs, add disk space or workers, and submit the job again"
              .formatted(jobs.size(), stallMillis / 1000);
      appender.proposeRecord(
          new CatalogRecord.EndJob(victim.id(), new Reason(ErrorCode.INSUFFICIENT_DISK, message)));
    }
  }

  private boolean isProceeding(JobEntry job) {
    DriverProgress progress = supervisor.findProgress(job);
    return progress != null && progress.waitingFor() == null && supervisor.hasDriver(job);
  }

  private long getExpiredTimeoutMillis(JobEntry job) {
    DriverProgress progress = supervisor.findProgress(job);
    return progress == null ? 0 : progress.expiredDiskWaitMillis();
  }
}
