package com.bilwater.winnow.server.worker.export;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportUpload;
import com.bilwater.winnow.stores.s3.S3ObjectWriter;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.StoredObject;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.StoredPart;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends an export: before its commit by aborting its uploads, and after it by completing them.
 *
 * <p>The only tables that it deletes are at the immutable keys of an export that can never be the
 * primary object again. So a request that arrives late removes no table of a later result.
 */
public final class ExportCleanup {
  private static final Logger LOG = LoggerFactory.getLogger(ExportCleanup.class);

  private final ExportDescriptor export;
  private final ExportObjects objects;

  public ExportCleanup(ExportDescriptor export, Function<String, S3ObjectWriter> objectOpener) {
    this.export = export;
    objects = new ExportObjects(export, objectOpener);
  }

  /**
   * Completes or aborts every upload. The catalog must accept no further upload of the export,
   * because a later commit would name the tables that this deletes.
   */
  public void endUploads(Map<String, ExportUpload> uploadsByLocation) {
    ExportUpload primaryUpload = uploadsByLocation.get(export.output());
    if (primaryUpload != null) {
      // The commit may be in flight. After the abort, the primary object shows its outcome.
      abortUpload(export.output(), primaryUpload);
    }
    boolean committed = objects.isCommitted();
    if (committed) {
      for (ExportDescriptor.Table table : export.tables().subList(1, export.tables().size())) {
        ExportUpload upload = uploadsByLocation.get(export.formatLocation(table.name()));
        if (upload != null) {
          completeCopy(table, upload);
        }
      }
    }
    uploadsByLocation.forEach(this::abortUpload);
    if (primaryUpload == null) {
      // No object is completed before all uploads are logged. If one exists, the catalog was
      // restored, and no abort has fenced the commit.
      return;
    }
    if (committed) {
      deleteReplacedObjects(primaryUpload);
    } else {
      deleteImmutableTables(export.exportId(), export.listExtraTableNames());
    }
  }

  /** A copy lacks parts only if another program has aborted its first upload. */
  private void completeCopy(ExportDescriptor.Table table, ExportUpload upload) {
    String location = export.formatLocation(table.name());
    S3ObjectWriter writer = objects.openObject(location);
    List<StoredPart> parts = writer.listParts(upload.uploadId()).orElse(List.of());
    try {
      if (parts.size() == upload.partCount()) {
        objects.completeUpload(
            location, upload, parts.stream().mapToLong(StoredPart::byteCount).toArray());
        return;
      }
    } catch (WinnowException e) {
      if (e.getCode() != ErrorCode.OUTPUT_CHANGED) {
        throw e;
      }
    }
    Optional<StoredObject> object = writer.findObject();
    if (object.filter(objects::isOwnObject).isEmpty()
        && !(object.stream().allMatch(stored -> objects.canReplace(upload, stored))
            && rewriteCopy(table, upload))) {
      LOG.warn(
          "{} is no table of {}, because another writer has replaced it, or it cannot be copied",
          location,
          export.output());
    }
  }

  /**
   * Copies the immutable table on the server, and returns whether that was possible. The completion
   * has the condition of the logged upload, so a late one replaces no later result.
   */
  private boolean rewriteCopy(ExportDescriptor.Table table, ExportUpload loggedUpload) {
    String location = export.formatLocation(table.name());
    S3ObjectWriter writer = objects.openObject(location);
    String uploadId = objects.createUpload(location, table.digest());
    try {
      Optional<long[]> partSizes =
          writer.copyParts(
              uploadId, objects.openObject(export.formatImmutableLocation(table.name())));
      partSizes.ifPresent(
          sizes ->
              writer.completeUpload(
                  uploadId,
                  sizes,
                  object -> objects.canReplace(loggedUpload, object) && objects.isCommitted()));
      return partSizes.isPresent();
    } catch (WinnowException e) {
      if (e.getCode() != ErrorCode.OUTPUT_CHANGED) {
        S3ObjectWriter.requireDeniedAccess(e);
      }
      return false;
    } finally {
      writer.abortUpload(uploadId);
    }
  }

  private void abortUpload(String location, ExportUpload upload) {
    objects.openObject(location).abortUpload(upload.uploadId());
  }

  /** Requires that {@code primaryUpload} has been completed. */
  void deleteReplacedObjects(ExportUpload primaryUpload) {
    // A batch may have written its manifest while the commit was in flight.
    ManifestInvalidation.deleteContradictingManifest(objects, primaryUpload, objects::isCommitted);
    deleteImmutableTables(primaryUpload.previousExportId(), primaryUpload.previousTableNames());
  }

  /** No primary object names these tables, so without the permission they only take up space. */
  private void deleteImmutableTables(String exportId, List<String> tableNames) {
    for (String tableName : exportId.isEmpty() ? List.<String>of() : tableNames) {
      String location = ResultTable.formatImmutableLocation(export.output(), exportId, tableName);
      try {
        objects.openObject(location).deleteObject();
      } catch (WinnowException e) {
        objects.requireDeniedKey(e);
        LOG.warn(
            "{} is obsolete; delete it, or allow s3:DeleteObject: {}", location, e.getMessage());
      }
    }
  }
}
