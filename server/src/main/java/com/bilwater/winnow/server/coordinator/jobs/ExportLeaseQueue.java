package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.ExportLeaseTable;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import com.bilwater.winnow.server.migration.LegacyExports;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Grants export leases. A driver whose key is leased asks again, which adds no log entry. */
public final class ExportLeaseQueue {
  private final Catalog catalog;
  private final RecordAppender appender;
  private final DriverSupervisor supervisor;
  private final ExportCleaner cleaner;

  public ExportLeaseQueue(
      Catalog catalog,
      RecordAppender appender,
      DriverSupervisor supervisor,
      ExportCleaner cleaner) {
    this.catalog = catalog;
    this.appender = appender;
    this.supervisor = supervisor;
    this.cleaner = cleaner;
  }

  public void acquireLease(CatalogMessage.AcquireExportLease request, Consumer<Message> onReply) {
    JobEntry job = catalog.findJob(request.lease().jobId());
    if (job == null || job.export() == null || catalog.isRevoked(request.lease())) {
      throw new WinnowException(
          ErrorCode.STALE_EPOCH, request.lease() + " is not the lease of an EXPORTING job");
    }
    ExportLeaseTable leases = catalog.getExportLeases();
    if (leases.findLease(job.id()).isEmpty()) {
      ExportDescriptor export = ExportLeaseTable.describeExport(job, request.exportId());
      Optional<ExportLease> conflict =
          ExportLeaseTable.findConflict(leases.listLeases(), export)
              .or(() -> ExportLeaseTable.findConflict(LegacyExports.listLeases(catalog), export));
      if (conflict.isEmpty()) {
        conflict = findReplacedExport(job);
      }
      if (conflict.isPresent()) {
        onReply.accept(describeConflict(conflict.get()));
        return;
      }
    }
    appender.appendRecord(
        new CatalogRecord.ApplyDriverRequest(request),
        rejection ->
            onReply.accept(
                leases
                    .findLease(job.id())
                    .filter(_ -> rejection == null)
                    .<Message>map(CatalogMessage.ExportLeaseGranted::new)
                    .orElseGet(() -> RecordAppender.createReply(rejection))));
  }

  /** A replaced job that has yet to ask for its lease would otherwise overwrite its replacement. */
  private Optional<ExportLease> findReplacedExport(JobEntry job) {
    return catalog.getJobs().stream()
        .filter(
            other ->
                other.id() < job.id()
                    && other.export() != null
                    && other.submission().requestId().isEmpty()
                    && Objects.equals(
                        other.submission().spec().output(), job.submission().spec().output()))
        .findFirst()
        .map(
            other ->
                new ExportLease(
                    other.id(), ExportLeaseTable.describeExport(other, "pending"), Map.of(), null));
  }

  private Message describeConflict(ExportLease lease) {
    cleaner.shortenBackoff(lease.jobId());
    JobEntry holder = catalog.findJob(lease.jobId());
    return new CatalogMessage.ExportLeaseHeld(
        lease.jobId(),
        !lease.export().exportId().isEmpty()
            && holder != null
            && !holder.isFinished()
            && supervisor.hasDriver(holder),
        cleaner.findFailure(lease.jobId()));
  }
}
