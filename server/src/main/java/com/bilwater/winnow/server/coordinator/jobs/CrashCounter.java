package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Ends a job whose task or driver keeps making workers run out of memory. */
public final class CrashCounter {
  static final int MAX_CRASH_COUNT = 3;

  private static final Reason REASON =
      new Reason(
          ErrorCode.TASK_FAILED,
          ("Workers ran out of memory %d times while they ran the same task or the driver of this"
                  + " job; raise the workers' --memory")
              .formatted(MAX_CRASH_COUNT));

  private final Catalog catalog;
  private final RecordAppender appender;
  private final Map<CatalogMessage.JobWork, Set<Long>> reporterIdsByWork = new HashMap<>();
  private final Set<Long> culpritJobIds = new HashSet<>();

  public CrashCounter(Catalog catalog, RecordAppender appender) {
    this.catalog = catalog;
    this.appender = appender;
  }

  /**
   * Counts a crash against all work that was running. Other work may have been present at each
   * crash by chance, so only one job ends: one that is not yet accepted, or else the newest.
   */
  public void recordCrash(CatalogMessage.ReportCrash report) {
    // Reports arrive after a restart, so several may follow the one that has ended their cause.
    if (report.work().stream().anyMatch(work -> culpritJobIds.contains(work.jobId()))) {
      return;
    }
    for (CatalogMessage.JobWork work : report.work()) {
      reporterIdsByWork.computeIfAbsent(work, _ -> new HashSet<>()).add(report.incarnation());
    }
    reporterIdsByWork.keySet().removeIf(work -> !isActive(work.jobId()));
    report.work().stream()
        .filter(work -> reporterIdsByWork.getOrDefault(work, Set.of()).size() >= MAX_CRASH_COUNT)
        .max(
            Comparator.comparing((CatalogMessage.JobWork work) -> !isAccepted(work.jobId()))
                .thenComparingLong(CatalogMessage.JobWork::jobId))
        .ifPresent(
            work -> {
              culpritJobIds.add(work.jobId());
              Set<Long> explainedIds = Set.copyOf(reporterIdsByWork.getOrDefault(work, Set.of()));
              reporterIdsByWork.values().forEach(ids -> ids.removeAll(explainedIds));
            });
  }

  private boolean isActive(long jobId) {
    JobEntry job = catalog.findJob(jobId);
    return job != null && !job.isFinished();
  }

  private boolean isAccepted(long jobId) {
    return catalog.getJob(jobId).execution().acceptance() != null;
  }

  public void checkJobs() {
    culpritJobIds.removeIf(jobId -> catalog.findJob(jobId) == null);
    for (long jobId : culpritJobIds) {
      JobEntry job = catalog.getJob(jobId);
      if (job.isFinished()) {
        continue;
      }
      // Only the holder of its lease can end an export.
      if (job.export() == null) {
        appender.proposeRecord(new CatalogRecord.EndJob(jobId, REASON));
      } else if (job.driver().host() != null) {
        appender.proposeRecord(
            new CatalogRecord.ApplyDriverRequest(
                new CatalogMessage.FailJob(job.getLease(), REASON, job.execution().counters())));
      }
    }
  }
}
