package com.bilwater.winnow.server.migration;

import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.ExportUpload;
import com.bilwater.winnow.protocol.message.ObjectUpload;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.ExportLeaseTable;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Presents the uploads that releases before 4.0.0 have logged as leases with an empty export id. So
 * they are aborted like those of a failed export, and until then no job writes their keys. An
 * EXPORTING job then starts its export again.
 */
public final class LegacyExports {
  private LegacyExports() {}

  public static List<ExportLease> listLeases(Catalog catalog) {
    List<ExportLease> leases = new ArrayList<>();
    for (JobEntry job : catalog.getJobs()) {
      Map<String, ObjectUpload> uploadsByTable =
          job.export() == null ? job.getAbandonedUploads() : job.export().uploadsByTable();
      if (!uploadsByTable.isEmpty()) {
        ExportDescriptor export = ExportLeaseTable.describeExport(job, "");
        Map<String, ExportUpload> uploadsByLocation = new HashMap<>();
        uploadsByTable.forEach(
            (tableName, upload) ->
                uploadsByLocation.put(
                    export.formatLocation(tableName),
                    new ExportUpload(upload.uploadId(), 0, "", "", List.of())));
        leases.add(new ExportLease(job.id(), export, uploadsByLocation, null));
      }
    }
    return leases;
  }

  /** Returns the records that make exports of release 2.0.0 keep their uploads if they fail. */
  public static List<CatalogRecord.RetainUploads> listRetentions(Catalog catalog) {
    return catalog.getJobs().stream()
        .filter(
            job ->
                job.export() != null
                    && !job.export().retainedOnFailure()
                    && !job.export().uploadsByTable().isEmpty())
        .map(job -> new CatalogRecord.RetainUploads(job.id()))
        .toList();
  }
}
