package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import com.bilwater.winnow.server.migration.LegacyExports;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a worker clean up each failed export, because its driver may have been ended first or found
 * S3 unreachable. It retries until that succeeds, and only then releases the export lease.
 */
public final class ExportCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(ExportCleaner.class);
  private static final int MAX_CONCURRENT_CALLS = 8;
  private static final long CALL_TIMEOUT_MILLIS = 120_000;
  private static final long MIN_BACKOFF_MILLIS = 1_000;
  private static final long AWAITED_BACKOFF_MILLIS = 5_000;
  private static final long MAX_BACKOFF_MILLIS = 300_000;

  private static final class RetryState {
    int attemptCount;
    long backoffMillis = MIN_BACKOFF_MILLIS;
    long nextAttemptMillis = Long.MIN_VALUE;
    @Nullable Reason failure;
  }

  private final Catalog catalog;
  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final Map<Long, RetryState> statesByJobId = new HashMap<>();
  private int pendingCallCount;

  public ExportCleaner(Catalog catalog, LeaderEnvironment environment, RecordAppender appender) {
    this.catalog = catalog;
    this.environment = environment;
    this.appender = appender;
  }

  public void checkJobs() {
    LegacyExports.listRetentions(catalog).forEach(appender::proposeRecord);
    Map<Long, ExportLease> leasesByJobId = new TreeMap<>();
    LegacyExports.listLeases(catalog).forEach(lease -> leasesByJobId.put(lease.jobId(), lease));
    for (ExportLease lease : catalog.getExportLeases().listLeases()) {
      JobEntry job = catalog.findJob(lease.jobId());
      if (job == null || job.isFinished()) {
        leasesByJobId.put(lease.jobId(), lease);
      }
    }
    statesByJobId.keySet().retainAll(leasesByJobId.keySet());
    for (ExportLease lease : leasesByJobId.values()) {
      RetryState state = statesByJobId.computeIfAbsent(lease.jobId(), _ -> new RetryState());
      if (lease.uploadsByLocation().isEmpty()) {
        releaseLease(lease);
      } else if (pendingCallCount < MAX_CONCURRENT_CALLS
          && environment.getTimeMillis() >= state.nextAttemptMillis) {
        startAttempt(lease, state);
      }
    }
  }

  /** Retries the cleanup of the job {@code jobId} sooner, because another job waits for it. */
  void shortenBackoff(long jobId) {
    RetryState state = statesByJobId.get(jobId);
    if (state != null && state.nextAttemptMillis != Long.MAX_VALUE) {
      state.nextAttemptMillis =
          Math.min(state.nextAttemptMillis, environment.getTimeMillis() + AWAITED_BACKOFF_MILLIS);
    }
  }

  /** Returns the last failure that a worker has reported for the cleanup of {@code jobId}. */
  @Nullable Reason findFailure(long jobId) {
    RetryState state = statesByJobId.get(jobId);
    return state == null ? null : state.failure;
  }

  private void startAttempt(ExportLease lease, RetryState state) {
    List<WorkerInfo> workers =
        catalog.getWorkers().getEntries().stream()
            .map(WorkerEntry::getInfo)
            .filter(WorkerEligibility::isInService)
            .toList();
    if (workers.isEmpty()) {
      state.nextAttemptMillis = environment.getTimeMillis() + MIN_BACKOFF_MILLIS;
      return;
    }
    state.nextAttemptMillis = Long.MAX_VALUE;
    pendingCallCount++;
    environment.callWorker(
        workers.get(Math.floorMod(lease.jobId() + state.attemptCount++, workers.size())),
        new TaskMessage.CleanUpExport(lease),
        CALL_TIMEOUT_MILLIS,
        reply -> {
          pendingCallCount--;
          state.nextAttemptMillis = environment.getTimeMillis() + state.backoffMillis;
          state.backoffMillis = Math.min(2 * state.backoffMillis, MAX_BACKOFF_MILLIS);
          if (reply instanceof Message.Ack) {
            releaseLease(lease);
          } else {
            if (reply instanceof Message.Failure(Reason reason)) {
              state.failure = reason;
            }
            LOG.warn(
                "job={} The cleanup of the failed export will be retried: {}",
                lease.jobId(),
                reply);
          }
        });
  }

  private void releaseLease(ExportLease lease) {
    String exportId = lease.export().exportId();
    appender.proposeRecord(
        exportId.isEmpty()
            ? new CatalogRecord.FinishExportCleanup(lease.jobId())
            : new CatalogRecord.ReleaseExportLease(exportId));
  }
}
