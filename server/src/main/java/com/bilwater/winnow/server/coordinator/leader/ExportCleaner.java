package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a worker clean up each failed export, because its driver may have been ended first or found
 * S3 unreachable. It retries until that succeeds or the job is deleted.
 */
final class ExportCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(ExportCleaner.class);
  private static final int MAX_CONCURRENT_CALLS = 8;
  private static final long CALL_TIMEOUT_MILLIS = 120_000;
  private static final long MIN_BACKOFF_MILLIS = 1_000;
  private static final long MAX_BACKOFF_MILLIS = 300_000;

  private static final class RetryState {
    int attemptCount;
    long backoffMillis = MIN_BACKOFF_MILLIS;
    long nextAttemptMillis = Long.MIN_VALUE;
  }

  private final Catalog catalog;
  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final Map<Long, RetryState> statesByJobId = new HashMap<>();
  private int pendingCallCount;

  ExportCleaner(Catalog catalog, LeaderEnvironment environment, RecordAppender appender) {
    this.catalog = catalog;
    this.environment = environment;
    this.appender = appender;
  }

  void checkJobs() {
    statesByJobId.keySet().removeIf(jobId -> catalog.findJob(jobId) == null);
    for (JobEntry job : catalog.getJobs()) {
      JobEntry.Export export = job.export();
      if (export != null && !export.retainedOnFailure() && !export.uploadsByTable().isEmpty()) {
        appender.proposeRecord(new CatalogRecord.RetainUploads(job.id()));
      }
      if (!job.getAbandonedUploads().isEmpty() && pendingCallCount < MAX_CONCURRENT_CALLS) {
        RetryState state = statesByJobId.computeIfAbsent(job.id(), _ -> new RetryState());
        if (environment.getTimeMillis() >= state.nextAttemptMillis) {
          startAttempt(job, state);
        }
      }
    }
  }

  private void startAttempt(JobEntry job, RetryState state) {
    List<WorkerInfo> workers =
        catalog.getWorkers().getEntries().stream()
            .filter(worker -> worker.getState() == WorkerInfo.State.UP)
            .map(WorkerEntry::getInfo)
            .toList();
    if (workers.isEmpty()) {
      state.nextAttemptMillis = environment.getTimeMillis() + MIN_BACKOFF_MILLIS;
      return;
    }
    state.nextAttemptMillis = Long.MAX_VALUE;
    pendingCallCount++;
    environment.callWorker(
        workers.get(Math.floorMod(job.id() + state.attemptCount++, workers.size())),
        createRequest(job),
        CALL_TIMEOUT_MILLIS,
        reply -> {
          pendingCallCount--;
          state.nextAttemptMillis = environment.getTimeMillis() + state.backoffMillis;
          state.backoffMillis = Math.min(2 * state.backoffMillis, MAX_BACKOFF_MILLIS);
          if (reply instanceof Message.Ack) {
            appender.proposeRecord(new CatalogRecord.FinishExportCleanup(job.id()));
          } else {
            LOG.warn(
                "job={} The cleanup of the failed export will be retried: {}", job.id(), reply);
          }
        });
  }

  private static Message createRequest(JobEntry job) {
    String output = Objects.requireNonNull(job.submission().spec().output());
    List<JobStatus.Table> tables = Objects.requireNonNull(job.getResult()).summary().tables();
    return new TaskMessage.CleanUpExport(
        output,
        job.getAbandonedUploads(),
        new ObjectOperation.DeleteExtraTables(
            tables.getFirst().digest(),
            tables.stream().map(JobStatus.Table::digest).collect(Collectors.joining(",")),
            tables.stream()
                .skip(1)
                .map(
                    table ->
                        new ObjectOperation.ExtraTable(
                            ResultTable.formatLocation(output, table.name()),
                            table.digest(),
                            false))
                .toList(),
            job.getAbandonedUploads().entrySet().stream()
                .collect(
                    Collectors.toMap(
                        entry -> ResultTable.formatLocation(output, entry.getKey()),
                        Map.Entry::getValue))));
  }
}
