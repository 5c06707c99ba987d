package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.ExportUpload;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The export leases, of which no two share a key. They are stored apart from the jobs, because the
 * deletion of a failed job does not end its uploads.
 */
public final class ExportLeaseTable {
  private final Map<Long, ExportLease> leasesByJobId = new TreeMap<>();

  public List<ExportLease> listLeases() {
    return List.copyOf(leasesByJobId.values());
  }

  public Optional<ExportLease> findLease(long jobId) {
    return Optional.ofNullable(leasesByJobId.get(jobId));
  }

  /** Returns the objects that {@code job}, which has a result and an output, writes. */
  public static ExportDescriptor describeExport(JobEntry job, String exportId) {
    return new ExportDescriptor(
        Objects.requireNonNull(job.submission().spec().output()),
        exportId,
        Objects.requireNonNull(job.getPublishedResult()).summary().tables().stream()
            .map(table -> new ExportDescriptor.Table(table.name(), table.digest()))
            .toList());
  }

  /** Returns the first of {@code leases} that has one of the keys of {@code export}. */
  public static Optional<ExportLease> findConflict(
      List<ExportLease> leases, ExportDescriptor export) {
    List<String> locations = export.listReusableLocations();
    return leases.stream()
        .filter(lease -> !Collections.disjoint(lease.export().listReusableLocations(), locations))
        .findFirst();
  }

  /** Applies a request that {@link JobTransitions} has accepted for {@code job}. */
  void applyRequest(JobEntry job, CatalogMessage.DriverRequest request) {
    switch (request) {
      case CatalogMessage.AcquireExportLease acquire -> acquireLease(job, acquire.exportId());
      case CatalogMessage.RecordExportUpload record ->
          leasesByJobId.computeIfPresent(job.id(), (_, lease) -> addUpload(lease, record));
      case CatalogMessage.AbandonExport abandon ->
          leasesByJobId.computeIfPresent(
              job.id(),
              (jobId, lease) ->
                  new ExportLease(
                      jobId, lease.export(), lease.uploadsByLocation(), abandon.reason()));
      case CatalogMessage.FinishExport _ -> leasesByJobId.remove(job.id());
      default -> {}
    }
  }

  private void acquireLease(JobEntry job, String exportId) {
    if (leasesByJobId.containsKey(job.id())) {
      return;
    }
    ExportDescriptor export = describeExport(job, exportId);
    Optional<ExportLease> conflict = findConflict(listLeases(), export);
    if (conflict.isPresent()) {
      throw new WinnowException(
          ErrorCode.OUTPUT_UNWRITABLE,
          "Job %d has the export lease of %s".formatted(conflict.get().jobId(), export.output()));
    }
    leasesByJobId.put(job.id(), new ExportLease(job.id(), export, Map.of(), null));
  }

  /** A delayed duplicate of a request does not displace a later upload. */
  private static ExportLease addUpload(
      ExportLease lease, CatalogMessage.RecordExportUpload record) {
    Map<String, ExportUpload> uploads = new HashMap<>(lease.uploadsByLocation());
    ExportUpload replaced = uploads.put(record.location(), record.upload());
    return lease.failure() == null && Objects.equals(replaced, record.endedUpload())
        ? new ExportLease(lease.jobId(), lease.export(), Map.copyOf(uploads), null)
        : lease;
  }

  void releaseLease(String exportId) {
    leasesByJobId.values().removeIf(lease -> lease.export().exportId().equals(exportId));
  }

  void restoreLeases(List<ExportLease> leases) {
    leasesByJobId.clear();
    leases.forEach(lease -> leasesByJobId.put(lease.jobId(), lease));
  }
}
